package dev.baton.controller.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Conditions;
import dev.baton.common.StoredFormat;
import dev.baton.common.UnsupportedVersionException;
import dev.baton.metadata.Table;
import dev.baton.metadata.client.RemoteMetadataStore;
import dev.baton.metadata.protocol.MetadataRequest;
import dev.baton.node.NodeCondition;
import dev.baton.transport.rpc.NettyRpcClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of one member's files, on real servers. */
class ControllerDamageTest {
  private static final Table<String> TABLE = new Table<>("values", String.class, 0);

  private enum Fault {
    FLIPPED_BIT,
    ZEROED_BLOCK,
    TRUNCATION,
    DELETION,
    READ_ERROR
  }

  private final List<String> committedKeys = new ArrayList<>();
  private TestEnsemble ensemble;
  private RemoteMetadataStore store;
  private NettyRpcClient rpc;

  @BeforeEach
  void startEnsemble(@TempDir Path directory) throws IOException {
    ensemble = new TestEnsemble(directory);
    rpc = ensemble.createRpcClient(TestEnsemble.CREDENTIALS);
    store = new RemoteMetadataStore(ensemble.listEndpoints(), rpc);
    commitEntry();
  }

  @AfterEach
  void stopEnsemble() {
    store.close();
    rpc.close();
    ensemble.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log.", "snapshot.", "currentEpoch", "acceptedEpoch", "member-state"})
  void repairsEachFaultOfAFile(String namePrefix) throws IOException {
    int index = (ensemble.findLeaderIndex() + 1) % 3;
    for (Fault fault : Fault.values()) {
      commitEntry();
      assertHasAllEntries(index);
      ensemble.stopServer(index);
      injectFault(listFiles(index, namePrefix).getLast(), fault);

      restartServer(index);

      assertHasAllEntries(index);
    }
    if (namePrefix.endsWith(".")) {
      assertThat(listFiles(index, "damaged-")).hasSize(Fault.values().length);
    }
  }

  /** ZooKeeper ignores a gap before a new epoch, and crashes on one inside an epoch. */
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true"})
  void repairsInvalidEndMarkerInOlderLog(boolean startsNewEpoch, boolean hasStateFile)
      throws IOException {
    int index = (ensemble.findLeaderIndex() + 1) % 3;
    assertHasAllEntries(index);
    List<Integer> restarted = startsNewEpoch ? List.of(0, 1, 2) : List.of(index);
    restarted.forEach(ensemble::stopServer);
    for (int stopped : restarted) {
      ensemble.startServer(stopped, "disk");
    }
    ensemble.waitUntilServing();
    commitEntry();
    assertHasAllEntries(index);
    ensemble.stopServer(index);
    Path log = listFiles(index, "log.").getFirst();
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(log));
    int keyOffset =
        new String(content.array(), StandardCharsets.ISO_8859_1).indexOf("/values/key-0");
    int recordEnd = 16;
    while (recordEnd < keyOffset) {
      recordEnd += 13 + content.getInt(recordEnd + 8);
    }
    Files.write(log, content.put(recordEnd - 1, (byte) 'C').array());
    if (!hasStateFile) {
      Files.delete(listFiles(index, MemberStateFile.NAME).getFirst());
    }

    restartServer(index);

    assertHasAllEntries(index);
    assertThat(listFiles(index, "damaged-")).hasSize(1);
  }

  @Test
  void intactDisksFormQuorumWithoutTheThirdDespiteTornTail() throws IOException {
    assertHasAllEntries(1);
    ensemble.stopServer(0);
    ensemble.stopServer(1);
    Path log = listFiles(1, "log.").getLast();
    int end = LogScan.scanFile(log).validBytes();
    // ZooKeeper servers in one process share a padding buffer, so a log may lack its zeros.
    byte[] content = Arrays.copyOf(Files.readAllBytes(log), end + 4096);
    ByteBuffer.wrap(content).putLong(end, 7).putInt(end + 8, 40).put(end + 52, (byte) 'B');
    Files.write(log, content);

    restartServer(1);
    commitEntry();
    ensemble.stopServer(1);
    ensemble.stopServer(2);
    ensemble.startServer(2, "disk");
    restartServer(1);

    assertHasAllEntries(1);
    assertThat(listFiles(1, "damaged-")).isEmpty();
  }

  @Test
  void damagedDiskFormsNoQuorumWithOnePeer() throws IOException {
    assertHasAllEntries(1);
    ensemble.stopServer(0);
    ensemble.stopServer(1);
    injectFault(listFiles(1, "log.").getLast(), Fault.TRUNCATION);

    ensemble.startServer(1, "disk");

    assertThat(ensemble.waitForVotingRefusal(1)).contains("is damaged", "synced transaction");
    assertThat(ensemble.getServer(1).listConditions())
        .map(NodeCondition::kind)
        .containsExactly(NodeCondition.Kind.DAMAGE);
    restartServer(0);
    assertThat(ensemble.getServer(1).listConditions()).isEmpty();
  }

  @Test
  void peerExposesOriginalDiskThatWasReplacedMeanwhile() throws IOException {
    ensemble.stopServer(1);
    ensemble.startServer(1, "replacement");
    ensemble.waitUntilServing();
    ensemble.stopServer(2);
    commitEntry();
    ensemble.stopServer(0);
    ensemble.stopServer(1);

    ensemble.startServer(1, "disk");
    ensemble.startServer(2, "disk");

    Conditions.waitUntil(
        "server 1 marks its disk as stale",
        TestEnsemble.TIMEOUT,
        () -> ensemble.waitForVotingRefusal(1).contains("new, copied or old"));
    restartServer(0);
    assertHasAllEntries(1);
  }

  @Test
  void scrubRewritesFilesThatAreDamagedWhileTheServerRuns() throws IOException {
    // A restart replays the log, which suspends snapshots until the server has synchronized.
    ensemble.stopServer(1);
    restartServer(1);
    assertHasAllEntries(1);
    injectFault(listFiles(1, "snapshot.").getLast(), Fault.FLIPPED_BIT);

    ensemble.getServer(1).findServingZooKeeper().orElseThrow().maintainFiles();

    ensemble.stopServer(0);
    ensemble.stopServer(1);
    restartServer(1);
    assertHasAllEntries(1);
  }

  @Test
  void newLeaderWritesNoSnapshot() throws IOException {
    List<List<Path>> snapshots = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      assertHasAllEntries(index);
      snapshots.add(listFiles(index, "snapshot."));
    }
    ensemble.stopServer(ensemble.findLeaderIndex());

    int leaderIndex = ensemble.findLeaderIndex();

    assertThat(listFiles(leaderIndex, "snapshot.")).isEqualTo(snapshots.get(leaderIndex));
  }

  @Test
  void stateOfNewerReleaseIsNoDamage(@TempDir Path directory) throws IOException {
    Files.write(
        directory.resolve(MemberStateFile.NAME),
        new StoredFormat("BMEM", 2).wrapPayload(new byte[1]));

    assertThatThrownBy(new MemberDisk(directory, 0)::verifyFiles)
        .isInstanceOf(UnsupportedVersionException.class);
  }

  private static void injectFault(Path file, Fault fault) throws IOException {
    byte[] content = Files.readAllBytes(file);
    boolean isLog = file.getFileName().toString().startsWith("log.");
    int offset = (isLog ? LogScan.scanFile(file).validBytes() : content.length) / 2;
    switch (fault) {
      case FLIPPED_BIT -> {
        content[offset] ^= 4;
        Files.write(file, content);
      }
      case ZEROED_BLOCK -> {
        Arrays.fill(content, offset, Math.min(offset + 4096, content.length), (byte) 0);
        Files.write(file, content);
      }
      case TRUNCATION -> Files.write(file, Arrays.copyOf(content, offset));
      case DELETION -> Files.delete(file);
      case READ_ERROR -> {
        Files.delete(file);
        Files.createSymbolicLink(file, file.getFileName());
      }
    }
  }

  private List<Path> listFiles(int index, String namePrefix) throws IOException {
    Path disk = ensemble.getDisk(index);
    try (Stream<Path> files = Files.walk(disk)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(namePrefix))
          .filter(file -> !String.valueOf(file.getParent()).contains("damaged-"))
          .sorted(
              Comparator.comparingInt((Path file) -> file.toString().length())
                  .thenComparing(Path::toString))
          .toList();
    }
  }

  private void restartServer(int index) throws IOException {
    ensemble.startServer(index, "disk");
    ensemble.waitUntilServing();
  }

  private void commitEntry() {
    String key = Integer.toString(committedKeys.size());
    Conditions.waitUntil(
        "an entry is committed",
        TestEnsemble.TIMEOUT,
        () ->
            store
                .updateEntry(TABLE, key, _ -> "value")
                .handle((_, failure) -> failure == null)
                .join());
    committedKeys.add(key);
  }

  private void assertHasAllEntries(int index) {
    List<String> paths = committedKeys.stream().map(key -> "/values/key-" + key).toList();
    Conditions.waitUntil(
        "server " + index + " has a quorum",
        TestEnsemble.TIMEOUT,
        () ->
            ensemble
                .getServer(index)
                .handleRequest(new MetadataRequest.Read(List.of(), true))
                .handle((_, failure) -> failure == null)
                .join());
    assertThat(ensemble.sendRequest(index, new MetadataRequest.Read(paths, false)).pages())
        .hasSameSizeAs(paths)
        .allMatch(page -> page.data() != null);
  }
}
