/**
 * The records of a segment, format versions 1 to 3. Integers are big-endian; a string or a list
 * starts with its 32-bit length.
 *
 * <pre>
 * record    = version:8 kind:8 body crc32c:32        the CRC covers all that precedes it
 * header    = segmentId                              kind 1
 * group     = stamp list(batch) list(idRun)          kind 2; a heartbeat if both lists are empty
 * fragment  = stamp batch payloadOffset:32 payloadLength:32     kind 3
 * marker    = stamp segmentId logCluster writer      kind 4; describes the successor
 * copy      = list(offset:64 length:32 record)       kind 5; only in the copy of a segment
 *
 * segmentId = partition:32 epoch:32 nonce:64
 * stamp     = sequence:64 checksum:64 batchCount:64 logTimeMs:64 wallClockMs:64 recoveryStart
 * recoveryStart = epoch:32 offset:64
 * batch     = id:128 environmentId:32 isReplacement:1 eventCount:31 length:32 payload
 * idRun     = firstIndex:64 logTimeMs:64 list(id:128)
 * entry     = environmentId:32 batchCount:64 mapVersion:64 eventCount:64 byteCount:64
 * </pre>
 *
 * <p>A segment starts with one or more headers, and nothing follows a marker. The fragments of a
 * batch are consecutive, and the batch counts only at its last fragment. The ID runs of groups form
 * snapshots of the deduplication window: the records from a stamp's {@code recoveryStart} up to
 * that stamp hold every ID of the window, either in a run or in a batch.
 *
 * <p>In version 2, the body of a group or a fragment ends with a list of entries. The same records
 * hold the newest entry of every environment.
 *
 * <p>Version 3 also has that list. Each of its ID runs negates its length, and ends with one LEB128
 * integer for each ID: the sequence after that batch minus the previous known one in the run, or 0
 * if it is unknown.
 */
package dev.baton.log.format;
