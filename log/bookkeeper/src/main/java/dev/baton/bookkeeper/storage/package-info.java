/**
 * A bookie's entries. Each is written once, to a journal that all ledgers share, and read from
 * there. Integers are big-endian, and an envelope is a {@link dev.baton.common.StoredFormat}.
 *
 * <p>{@code NUMBER-GENERATION.journal} has at most 64 MiB: an empty envelope {@code BJNL} version
 * 1, and then frames at multiples of 4 bytes. A frame is a 32-bit length and an entry in
 * BookKeeper's format, which has its own CRC-32C. Zeros pad each write to a multiple of 4,096
 * bytes, so no write touches a block with acknowledged entries. A compaction or a repair copies a
 * file's live entries to the next generation of the same number.
 *
 * <p>{@code NUMBER-GENERATION.index} is written once its journal file is complete, and is rebuilt
 * if it is missing or damaged. It is an envelope {@code BJIX} version 1 around runs of consecutive
 * entries: a 64-bit ledger ID and first offset, a 32-bit count, and for each entry its 32-bit
 * position in the file and its 32-bit length.
 *
 * <p>Two files beside the directory record what was fsynced. {@code journal-manifest} ({@code BJMF}
 * version 1) has a 64-bit file number, and for each file below it the 64-bit number, 32-bit
 * generation and 32-bit entry count. {@code journal-tail} ({@code BJTL} version 1) has a 64-bit
 * file number, and the 32-bit entry counts of the 120 files from that number on.
 */
package dev.baton.bookkeeper.storage;
