package dev.baton.controller.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import jdk.jfr.consumer.RecordingStream;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurableSnapshotLogTest {
  @Test
  void syncsSnapshotAndThenItsDirectoryEvenIfNotRequested(@TempDir Path directory)
      throws IOException {
    MemberDisk disk = new MemberDisk(directory, 0);
    MemberStateFile stateFile = disk.openStateFile(disk.verifyFiles());
    DurableSnapshotLog log = new DurableSnapshotLog(directory, stateFile);
    List<String> syncedPaths = new CopyOnWriteArrayList<>();

    try (RecordingStream recording = new RecordingStream()) {
      recording.enable("jdk.FileForce").withoutThreshold().with("throttle", "off");
      recording.onEvent("jdk.FileForce", fsync -> syncedPaths.add(fsync.getString("path")));
      recording.startAsync();
      log.save(new DataTree(), new ConcurrentHashMap<>(), false);
      recording.stop();
    }
    log.close();

    assertThat(syncedPaths)
        .containsSubsequence(
            directory + "/version-2/unfinished-snapshot", directory + "/version-2");
    assertThat(stateFile.getState().synced().snapshotZxid()).isZero();
  }

  /** ZooKeeper replays its whole log into the tree when a server loses its quorum. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backgroundSnapshotKeepsNoTransactionThatIsTruncatedLater(
      boolean replaysDuringSnapshot, @TempDir Path directory) throws IOException {
    MemberDisk disk = new MemberDisk(directory, 0);
    DurableSnapshotLog log =
        new DurableSnapshotLog(directory, disk.openStateFile(disk.verifyFiles()));
    ConcurrentHashMap<Long, Integer> sessions = new ConcurrentHashMap<>();
    log.save(new DataTree(), sessions, false);
    DataTree tree =
        new DataTree() {
          @Override
          public void serialize(OutputArchive archive, String tag) throws IOException {
            if (replaysDuringSnapshot) {
              log.fastForwardFromEdits(this, sessions, (_, _, _) -> {});
              log.markTreeCommitted();
            }
            super.serialize(archive, tag);
          }
        };
    Request committed = createNode(log, "/committed", 1);
    tree.processTxn(committed.getHdr(), committed.getTxn());
    createNode(log, "/uncommitted", 2);

    if (!replaysDuringSnapshot) {
      log.fastForwardFromEdits(tree, sessions, (_, _, _) -> {});
    }
    log.save(tree, sessions, false);
    ZKDatabase database = new ZKDatabase(log);
    database.truncateLog(1);

    assertThat(database.getNode("/committed")).isNotNull();
    assertThat(database.getNode("/uncommitted")).isNull();
    log.markTreeCommitted();
    assertThat(log.save(database.getDataTree(), sessions, false)).hasName("snapshot.1");
    log.close();
  }

  /** After a truncation, only a follower's snapshot has the commits that it then received. */
  @ParameterizedTest
  @CsvSource({"FOLLOWING,7", "LOOKING,7", "LEADING,0"})
  void onlyALeaderSkipsTheSnapshotOnItsOwnThread(
      QuorumPeer.ServerState state, long expectedZxid, @TempDir Path directory) throws Exception {
    MemberDisk disk = new MemberDisk(directory, 0);
    MemberStateFile stateFile = disk.openStateFile(disk.verifyFiles());
    DurableSnapshotLog log = new DurableSnapshotLog(directory, stateFile);
    DataTree tree = new DataTree();
    tree.lastProcessedZxid = 7;
    FutureTask<File> save =
        new FutureTask<>(() -> log.save(tree, new ConcurrentHashMap<>(), false));
    QuorumPeer peer =
        new QuorumPeer() {
          @Override
          public Map<Long, QuorumServer> getView() {
            return Map.of(0L, new QuorumServer(0, new InetSocketAddress(0)));
          }

          @Override
          public synchronized void startLeaderElection() {}

          @Override
          public void run() {
            save.run();
          }
        };
    peer.setTxnFactory(log);
    peer.setZKDatabase(new ZKDatabase(log));
    peer.setPeerState(state);

    peer.start();
    save.get();
    log.close();

    assertThat(stateFile.getState().synced().snapshotZxid()).isEqualTo(expectedZxid);
  }

  /** ZooKeeper refuses a gap inside an epoch, and overlooks one at the start of an epoch. */
  @ParameterizedTest
  @ValueSource(longs = {2, (1L << 32) + 1})
  void replayCachesTheTransactionThatTheCommitThreadHasOnlyApplied(
      long appliedZxid, @TempDir Path directory) throws IOException {
    MemberDisk disk = new MemberDisk(directory, 0);
    DurableSnapshotLog log =
        new DurableSnapshotLog(directory, disk.openStateFile(disk.verifyFiles()));
    ZKDatabase database = new GuardedDatabase(log);
    Request cached = createNode(log, "/cached", 1);
    Request applied = createNode(log, "/applied", appliedZxid);
    createNode(log, "/logged", appliedZxid + 1);
    database.processTxn(cached.getHdr(), cached.getTxn(), null);
    database.addCommittedProposal(cached);
    database.processTxn(applied.getHdr(), applied.getTxn(), null);

    database.fastForwardDataBase();
    database.addCommittedProposal(applied);

    assertThat(database.getCommittedLog())
        .map(proposal -> proposal.getZxid())
        .containsExactly(1L, appliedZxid, appliedZxid + 1);
    log.close();
  }

  private static Request createNode(DurableSnapshotLog log, String path, long zxid)
      throws IOException {
    TxnHeader header = new TxnHeader(1, (int) zxid, zxid, 0, ZooDefs.OpCode.create);
    CreateTxn creation =
        new CreateTxn(path, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, (int) zxid);
    Request request = new Request(1, (int) zxid, ZooDefs.OpCode.create, header, creation, zxid);
    log.append(request);
    log.commit();
    return request;
  }
}
