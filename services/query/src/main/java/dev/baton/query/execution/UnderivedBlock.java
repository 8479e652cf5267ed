package dev.baton.query.execution;

import dev.baton.block.Block;
import dev.baton.block.BlockHeader;
import dev.baton.replica.RowAddresses;
import dev.baton.replica.StoredBlock;
import dev.baton.scan.aggregate.DerivedMetricException;

/**
 * A block at feature level 1, which ends the scan instead of deriving a field. Release 0.1.0
 * derives none, so the answer would have the values of only some partitions.
 */
record UnderivedBlock(StoredBlock stored) implements StoredBlock {
  @Override
  public BlockHeader header() {
    return stored.header();
  }

  @Override
  public long endSequence() {
    return stored.endSequence();
  }

  @Override
  public Block openBlock() {
    return stored
        .openBlock()
        .withDerivedFieldListener(name -> {
          // Every coordinator turns this exception into a 409.
          throw DerivedMetricException.ofDerivedField(name);
        });
  }

  @Override
  public RowAddresses readAddresses() {
    return stored.readAddresses();
  }
}
