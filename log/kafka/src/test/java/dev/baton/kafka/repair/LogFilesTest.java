package dev.baton.kafka.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.CorruptDataException;
import dev.baton.common.InvalidInputException;
import dev.baton.common.StoredFormat;
import dev.baton.common.UnsupportedVersionException;
import dev.baton.kafka.repair.LogState.Integrity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.SnapshotFooterRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log of these tests has offsets 0 to 5, in three segments and two leader epochs. */
class LogFilesTest {
  private static final String TOPIC_ID = "XCT5JzYeSMCEdHRVWz35Sg";
  private static final OffsetRange COMMITTED = new OffsetRange(0, 6);

  private BrokerDirectory disk;
  private LogDirectory log;
  private LogDirectory peerLog;

  @BeforeEach
  void writeLogs(@TempDir Path directory) throws IOException {
    disk = new BrokerDirectory(directory.resolve("self"), "topic");
    log = writeLog(disk);
    peerLog = writeLog(new BrokerDirectory(directory.resolve("peer"), "topic"));
  }

  @Test
  void everyFlippedBitIsDamageBelowTheCheckpointAndUncertainAboveIt() throws IOException {
    assertThat(verifyLog(COMMITTED).integrity()).isEqualTo(Integrity.INTACT);
    Path segment = log.listSegments().getLast();
    byte[] intact = Files.readAllBytes(segment);
    for (int bit = 0; bit < intact.length * Byte.SIZE; bit++) {
      byte[] bytes = intact.clone();
      bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(segment, bytes, StandardOpenOption.WRITE);
      assertThat(verifyLog(COMMITTED).integrity()).as("bit %d", bit).isEqualTo(Integrity.DAMAGED);
      assertThat(verifyLog(new OffsetRange(0, 4)).integrity())
          .as("bit %d", bit)
          .isEqualTo(Integrity.UNCERTAIN);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aMissingSegmentIsNamedAndCopied(int index) throws IOException {
    Files.delete(log.listSegments().get(index));
    assertThat(verifyLog(COMMITTED).problem())
        .isEqualTo("offsets %d to %d are missing", 2 * index, 2 * index + 1);

    LogState expected = LogVerifier.verifyClosedLog(peerLog, COMMITTED).state();
    copyPeerLog(expected);
    assertThat(verifyLog(COMMITTED)).isEqualTo(expected);
  }

  @Test
  void aTrimmedSegmentIsNotMissing() throws IOException {
    Files.delete(log.listSegments().getFirst());
    assertThat(verifyLog(new OffsetRange(3, 6)).integrity()).isEqualTo(Integrity.INTACT);
  }

  @Test
  void aCorruptSourceReplacesNothing() throws IOException {
    LogState expected = LogVerifier.verifyClosedLog(peerLog, COMMITTED).state();
    Files.delete(log.listSegments().getFirst());
    Files.write(peerLog.listSegments().getLast(), new byte[100]);

    assertThatThrownBy(() -> copyPeerLog(expected))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("offset 4");
    assertThat(verifyLog(new OffsetRange(2, 6)).integrity()).isEqualTo(Integrity.INTACT);
  }

  @Test
  void aScrubFindsAnIndexEntryThatPointsPastItsBatch() throws IOException {
    Path index = log.path().resolve("0".repeat(20) + ".index");
    int secondPosition = (int) Files.size(log.listSegments().getFirst()) / 2;
    Files.write(index, ByteBuffer.allocate(16).putInt(1).putInt(secondPosition).array());
    assertThat(LogVerifier.findDamage(log, COMMITTED, _ -> {})).isEmpty();
    Files.write(index, ByteBuffer.allocate(16).putInt(0).putInt(secondPosition).array());
    assertThat(LogVerifier.findDamage(log, COMMITTED, _ -> {}))
        .hasValue(index.getFileName() + " is invalid");
  }

  @Test
  void aNewerCheckpointIsNotTreatedAsDamage() throws IOException {
    Files.write(
        BrokerCheckpoint.getFile(disk).path(),
        new StoredFormat("KCHK", 2).wrapPayload(new byte[0]));
    assertThatThrownBy(() -> VerifiedDisk.verifyDisk(disk, TOPIC_ID, 1, false, false, Map.of()))
        .isInstanceOf(UnsupportedVersionException.class);
  }

  @Test
  void anotherBrokersDirectoryIsRefused() throws IOException {
    Files.writeString(
        disk.getPropertiesFile(),
        "cluster.id=%1$s\ndirectory.id=%1$s\nnode.id=2\nversion=1\n".formatted(TOPIC_ID));
    assertThatThrownBy(() -> VerifiedDisk.verifyDisk(disk, TOPIC_ID, 1, false, false, Map.of()))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("belongs to broker 2");
  }

  @ParameterizedTest
  @CsvSource({"0, INTACT, 1", "1, DAMAGED, 2"})
  void onlyTheLatestSnapshotMustBeValid(int damagedIndex, Integrity expected, int remainingCount)
      throws IOException {
    LogDirectory metadataLog = disk.getLog(LogDirectory.METADATA_LOG);
    Files.move(log.path(), metadataLog.path());
    Files.writeString(
        disk.getPropertiesFile(),
        "cluster.id=%1$s\ndirectory.id=%1$s\nnode.id=1\nversion=1\n".formatted(TOPIC_ID));
    for (int index = 0; index < 2; index++) {
      byte[] snapshot =
          Utils.toArray(
              MemoryRecords.withSnapshotFooterRecord(
                      0, 0, 1, ByteBuffer.allocate(256), new SnapshotFooterRecord())
                  .buffer());
      snapshot[snapshot.length - 1] ^= (byte) (index == damagedIndex ? 1 : 0);
      Files.write(
          metadataLog.path().resolve("%020d-%010d.checkpoint".formatted(2 + 2 * index, 1)),
          snapshot);
    }

    VerifiedDisk verified = VerifiedDisk.verifyDisk(disk, TOPIC_ID, 1, false, false, Map.of());
    assertThat(verified.getLog(LogDirectory.METADATA_LOG).state().integrity()).isEqualTo(expected);
    assertThat(metadataLog.listSnapshots()).hasSize(remainingCount);
  }

  private LogState verifyLog(OffsetRange required) {
    return LogVerifier.verifyClosedLog(log, required).state();
  }

  private void copyPeerLog(LogState expected) throws IOException {
    new LogRepairer(disk)
        .copyLog(
            LogVerifier.verifyClosedLog(log, COMMITTED),
            TOPIC_ID,
            peerLog,
            expected,
            disk.getReplacedDirectory());
  }

  private static LogDirectory writeLog(BrokerDirectory disk) throws IOException {
    LogDirectory log = disk.getLog("topic-0");
    Files.createDirectories(log.path());
    for (int baseOffset = 0; baseOffset < COMMITTED.end(); baseOffset += 2) {
      ByteArrayOutputStream batches = new ByteArrayOutputStream();
      for (int offset = baseOffset; offset < baseOffset + 2; offset++) {
        batches.write(
            Utils.toArray(
                MemoryRecords.withRecords(
                        offset, Compression.NONE, offset < 5 ? 1 : 3, new SimpleRecord(new byte[3]))
                    .buffer()));
      }
      log.writeSegment(baseOffset, batches.toByteArray());
    }
    log.writeDescription(TOPIC_ID, new TreeMap<>(Map.of(0L, 1, 5L, 3)));
    return log;
  }
}
