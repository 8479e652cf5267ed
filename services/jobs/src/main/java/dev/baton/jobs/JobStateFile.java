package dev.baton.jobs;

import dev.baton.common.CorruptDataException;
import dev.baton.common.DurableFiles;
import dev.baton.common.StoredFormat;
import dev.baton.jobs.state.JobRecord;
import dev.baton.jobs.state.JobState;
import dev.baton.metadata.registry.ClusterSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's job state from a graceful stop until it has recovered again, in case the system
 * partition is abandoned meanwhile. The log normally has the state, so a failure is only logged.
 */
final class JobStateFile {
  private static final Logger LOG = LoggerFactory.getLogger(JobStateFile.class);
  private static final StoredFormat FORMAT = new StoredFormat("BJST", JobState.VERSION);

  private final Path path;

  /** The name identifies the log, because sequences of different logs are not comparable. */
  JobStateFile(Path dataDirectory, ClusterSettings settings) {
    ClusterSettings.LastLogRestart restart = settings.lastLogRestart();
    path =
        dataDirectory.resolve(
            "job-state-%s-%d"
                .formatted(settings.clusterId(), restart == null ? 0 : restart.timeMs()));
  }

  Optional<JobRecord.Snapshot> readState() {
    try {
      byte[] payload = FORMAT.unwrapPayload(Files.readAllBytes(path), path.toString());
      return Optional.of(
          new JobRecord.Snapshot(
              ByteBuffer.wrap(payload).getLong(),
              Arrays.copyOfRange(payload, Long.BYTES, payload.length)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException | CorruptDataException e) {
      LOG.warn("Cannot read {}: {}", path, e.toString());
      return Optional.empty();
    }
  }

  void writeState(JobRecord.Snapshot snapshot) {
    ByteBuffer payload =
        ByteBuffer.allocate(Long.BYTES + snapshot.state().length)
            .putLong(snapshot.recordCount())
            .put(snapshot.state());
    try {
      DurableFiles.replaceFile(path, FORMAT.wrapPayload(payload.array()));
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", path, e.toString());
    }
  }

  void deleteState() {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", path, e.toString());
    }
  }
}
