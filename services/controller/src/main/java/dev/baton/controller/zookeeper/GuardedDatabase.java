package dev.baton.controller.zookeeper;

import java.io.IOException;
import org.apache.jute.Record;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;

/**
 * ZooKeeper's database on a {@link GuardedTree}. A replay leaves no gap in its cache of proposals,
 * from which a leader synchronizes its followers. Thread-safe.
 */
final class GuardedDatabase extends ZKDatabase {
  private final Object replayLock = new Object();
  private @Nullable Request lastRequest;

  GuardedDatabase(DurableSnapshotLog storage) {
    super(storage);
  }

  @Override
  public DataTree createDataTree() {
    return new GuardedTree();
  }

  @Override
  public DataTree.ProcessTxnResult processTxn(
      TxnHeader header, Record transaction, @Nullable TxnDigest digest) {
    Request request =
        new Request(0, header.getCxid(), header.getType(), header, transaction, header.getZxid());
    request.setTxnDigest(digest);
    synchronized (replayLock) {
      lastRequest = request;
      return super.processTxn(header, transaction, digest);
    }
  }

  /**
   * A server that loses its quorum replays its log without waiting for its commit thread, which may
   * have applied a transaction and not yet cached it. The cache ignores a duplicate.
   */
  @Override
  public long fastForwardDataBase() throws IOException {
    synchronized (replayLock) {
      if (lastRequest != null && lastRequest.zxid == getDataTreeLastProcessedZxid()) {
        addCommittedProposal(lastRequest);
      }
      return super.fastForwardDataBase();
    }
  }
}
