/**
 * Turns client requests into batches of the log. {@code IngestEndpoint} takes each one through
 * these steps:
 *
 * <ol>
 *   <li>On a network thread, the key is checked, a {@code protocol} selects the decoder, and the
 *       body is buffered within the memory budget ({@code admission}).
 *   <li>On an encoder thread, {@code decode} decompresses the body, {@code otlp} or {@code events}
 *       parses it into one block, and the batch gets its ID.
 *   <li>The ID selects the partition, and the log's confirmation becomes the response.
 * </ol>
 */
package dev.baton.ingest;
