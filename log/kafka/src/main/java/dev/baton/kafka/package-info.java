/**
 * The log engine for unmodified Apache Kafka. A log cluster is one topic, and all segments of a
 * Baton partition share one Kafka partition, so a takeover creates nothing in Kafka. Offsets are
 * Kafka's.
 */
package dev.baton.kafka;
