package dev.baton.replica.file;

import dev.baton.block.Block;
import dev.baton.block.BlockHeader;
import dev.baton.block.BlockSubset;
import dev.baton.replica.RowAddresses;
import dev.baton.replica.StoredBlock;
import java.util.BitSet;

/**
 * Some rows of a block. They are encoded anew at each read, which is slow; only files that await
 * their rewrite have such blocks.
 */
final class PartialBlock extends EncodedBlock {
  private final StoredBlock source;
  private final BitSet rows;
  private final BlockHeader header;
  private final long endSequence;

  PartialBlock(StoredBlock source, RowAddresses sourceAddresses, BitSet rows) {
    this.source = source;
    this.rows = rows;
    BlockHeader bounds = source.header();
    this.header =
        new BlockHeader(
            rows.cardinality(), bounds.minTimeNs(), bounds.maxTimeNs(), bounds.decodedBytes());
    this.endSequence = sourceAddresses.getSequence(rows.length() - 1) + 1;
  }

  @Override
  public BlockHeader header() {
    return header;
  }

  @Override
  public long endSequence() {
    return endSequence;
  }

  @Override
  public Block openBlock() {
    return Block.open(readEncoded());
  }

  @Override
  byte[] readEncoded() {
    return BlockSubset.encodeRows(source.openBlock(), rows);
  }

  @Override
  BatchAddresses readBatchAddresses() {
    return BatchAddresses.ofRows(source.readAddresses(), rows);
  }
}
