/**
 * Mergeable aggregate functions. The serialized state of one cell, in version 1. Numbers without a
 * size are varints, and the others little-endian:
 *
 * <pre>
 * COUNT          = weight
 * SUM, AVG       = weight integerSum realSum
 * MIN, MAX       = typeFlags:1 [long] [double:8]
 * percentiles    = sampleCount (value:8 weight)*
 *                | -1 minimum:8 maximum:8 pageCount (pageNumber weight{64})*
 * COUNT_DISTINCT = hashCount hash:8* | -1 length UltraLogLog
 * </pre>
 *
 * <p>A rule's {@code Aggregate} appends the text of its refusal, if it has one.
 */
package dev.baton.scan.aggregate;
