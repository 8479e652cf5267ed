package dev.baton.engine;

import dev.baton.common.Feature;
import dev.baton.common.FeatureGate;
import dev.baton.common.JsonFile;
import dev.baton.common.StoredFormat;
import dev.baton.common.UnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether the machine has rebooted, without a clean stop, since a log server last compared
 * its log with its peers. A restored snapshot or a device that ignores fsync may then have lost the
 * last writes without a trace. One thread at a time may change it.
 */
public final class RebootDetector {
  /** Replaces the boot ID. The next start advances the {@link DiskCounter}, and so outdates it. */
  private static final String CLEAN_STOP = "clean stop";

  private static final Logger LOG = LoggerFactory.getLogger(RebootDetector.class);
  private static final Path KERNEL_BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private final JsonFile<String> file;
  private final FeatureGate features;
  private final String bootId = readBootId();
  private volatile boolean isRecorded;

  public RebootDetector(Path directory, FeatureGate features) {
    this.features = features;
    file = new JsonFile<>(directory.resolve("boot-id"), new StoredFormat("BOOT", 1), String.class);
    Optional<String> stored = file.readValue();
    isRecorded = stored.equals(Optional.of(bootId));
    if (stored.equals(Optional.of(CLEAN_STOP))) {
      recordBoot();
    }
  }

  /** Returns whether the server must still wait for an answer from both peers. */
  public boolean needsBothPeers() {
    return !isRecorded && features.isEnabled(Feature.BOOT_ID);
  }

  /** Records that the comparison has finished in this boot. */
  public void recordBoot() {
    if (!isRecorded && features.isEnabled(Feature.BOOT_ID)) {
      file.writeValue(bootId);
      isRecorded = true;
    }
  }

  /** Records that the server acknowledges nothing more, so that a reboot needs no comparison. */
  public void recordCleanStop() {
    try {
      if (isRecorded) {
        file.writeValue(CLEAN_STOP);
      }
    } catch (UnavailableException e) {
      LOG.warn("Stopping without a record of it: {}", e.getMessage());
    }
  }

  /** On a system without a boot ID, every start counts as a reboot. */
  private static String readBootId() {
    try {
      return Files.readString(KERNEL_BOOT_ID).strip();
    } catch (IOException _) {
      return UUID.randomUUID().toString();
    }
  }
}
