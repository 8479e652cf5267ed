package dev.baton.kafka.repair;

import dev.baton.common.DurableFiles;
import dev.baton.common.InvalidInputException;
import dev.baton.common.UnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/**
 * A broker's data directory: Kafka's own files in {@code kafka}, and Baton's beside them.
 *
 * @param topic the log cluster's topic
 */
public record BrokerDirectory(Path root, String topic) {
  /** Returns Kafka's {@code log.dirs}. */
  public Path getKafkaDirectory() {
    return root.resolve("kafka");
  }

  /**
   * Returns where logs stay that were replaced by an incomplete copy. Only an operator deletes
   * them.
   */
  public Path getQuarantineDirectory() {
    return root.resolve("quarantine");
  }

  /** Deletes the logs that repairs have replaced. Call it once the broker is in sync. */
  public void deleteReplacedLogs() {
    deletePath(getReplacedDirectory());
  }

  /** Keeps an acceptance of data loss from applying to a later fault. */
  public void deleteOverrideFile() {
    deletePath(getOverrideFile());
  }

  Path getReplacedDirectory() {
    return root.resolve("replaced");
  }

  /** An operator creates this file to continue without a complete copy. */
  Path getOverrideFile() {
    return root.resolve("accept-data-loss");
  }

  Path getPropertiesFile() {
    return getKafkaDirectory().resolve("meta.properties");
  }

  Path getQuorumStateFile() {
    return getLog(LogDirectory.METADATA_LOG).path().resolve("quorum-state");
  }

  /** Returns whether {@code name} is the metadata log or a partition of the topic. */
  boolean isLogName(String name) {
    return name.equals(LogDirectory.METADATA_LOG)
        || name.matches(Pattern.quote(topic) + "-\\d{1,9}");
  }

  LogDirectory getLog(String name) {
    if (!isLogName(name)) {
      throw new InvalidInputException("log \"" + name + "\" is not a partition of topic " + topic);
    }
    return new LogDirectory(getKafkaDirectory().resolve(name));
  }

  /** Lists the logs of all topics. */
  List<LogDirectory> listLogs() throws IOException {
    try (Stream<Path> entries = Files.list(Files.createDirectories(getKafkaDirectory()))) {
      return entries.filter(Files::isDirectory).map(LogDirectory::new).toList();
    }
  }

  /** Returns an empty directory in which to assemble a copy of the log {@code name}. */
  LogDirectory createStagingLog(String name) throws IOException {
    Path path = getReplacedDirectory().resolve("staging", name);
    Utils.delete(path.toFile());
    return new LogDirectory(Files.createDirectories(path));
  }

  /** Moves {@code log}, if it exists, into a new directory below {@code parent}. */
  void moveLogAside(LogDirectory log, Path parent) throws IOException {
    if (Files.exists(log.path())) {
      Path target = Files.createTempDirectory(Files.createDirectories(parent), log.getName() + ".");
      Files.move(log.path(), target, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncPath(getKafkaDirectory());
    }
  }

  private static void deletePath(Path path) {
    try {
      if (Files.exists(path)) {
        Utils.delete(path.toFile());
      }
    } catch (IOException e) {
      throw new UnavailableException("cannot delete " + path + ": " + e, e);
    }
  }
}
