/**
 * The files of one shard replica: immutable data files, and a manifest that lists them.
 *
 * <p>Each {@code name(...)} below is a checksummed {@link dev.baton.common.StoredFormat} envelope
 * with that magic. Integers are big-endian.
 *
 * <pre>
 * manifest    = BMAN(JSON of Manifest)
 * ID.data     = environment* BLBL(JSON of FileLabel) labelLength:4
 *               BDIR(directoryEntry*) directoryLength:4
 * environment = (block BADR(batch*))* marker? BIDX(indexEntry*)   blocks in sequence order
 * marker      = tag:16 BDIR(directoryEntry)                   from feature level 4
 * batch       = firstRow:4 firstSequence:8 epoch:4 offset:8
 * indexEntry  = blockOffset:8 blockLength:4 addressLength:4 endSequence:8
 *               rowCount:4 minTimeNs:8 maxTimeNs:8 decodedBytes:4
 * directoryEntry = environmentId:4 indexOffset:8 indexLength:4 minTimeNs:8 maxTimeNs:8
 * </pre>
 *
 * <p>A data file has all kept events of a contiguous sequence range, and the manifest has its
 * length and CRC-32C. A commit syncs the new files and the directory, renames the new manifest over
 * the old one, and syncs the directory again. A data file is named {@code ID.tmp} until it is
 * synced; only such files are known to be garbage.
 */
package dev.baton.replica.file;
