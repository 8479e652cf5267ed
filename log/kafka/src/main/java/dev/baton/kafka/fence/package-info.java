/**
 * A fence for a log that has none. It depends on neither Kafka nor a clock.
 *
 * <p>Several segments share one log. Each is a chain: an {@code OPEN} record, then {@code DATA}
 * records with consecutive indexes. The first record that names the segment and does not continue
 * its chain ends it for good. That is either a {@code CLAIM}, which anyone may append, or a
 * duplicate or reordered record. A claim is conditional: it affects only the segment that it names,
 * and only while that is open, so duplicated and delayed claims are harmless. The appender confirms
 * a record only after it has accounted for every offset since its previous one. Therefore every
 * record of a segment below a confirmed end is valid, and readers need no state.
 *
 * <p>The Kafka record's value is the payload, and Kafka's CRC-32C covers key and value. The key is
 * big-endian:
 *
 * <pre>
 * magic "BTNC" (4) | version 1 (1) | kind: 0 OPEN, 1 DATA, 2 CLAIM (1)
 * partition (4) | epoch (4) | nonce (8) | index (8) | confirmed offset (8)
 * </pre>
 */
package dev.baton.kafka.fence;
