package dev.baton.testing.harness;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;

/**
 * Moves the partitions back and forth between blue and green, so that any number of faults can hit
 * a running switch.
 */
public final class ContinuousSwitch {
  private static final int MIN_REMAINING_COUNT = 3;

  private final ClusterAdmin admin;
  private String target = "blue";
  private String id;

  public ContinuousSwitch(ClusterAdmin admin) {
    this.admin = admin;
  }

  /** Returns when a switch has just moved a partition, and has more to move. */
  public void waitUntilMidSwitch() {
    do {
      if (id == null || countRemaining() <= MIN_REMAINING_COUNT) {
        startNextSwitch();
      }
      int movedCount = admin.getSwitch(id).required("moved_count").asInt();
      admin.waitForSwitch(
          id,
          "has moved more than " + movedCount + " partitions, or all",
          status -> {
            admin.resumeIfPaused(status);
            return status.required("moved_count").asInt()
                >= Math.min(movedCount + 1, status.required("total_count").asInt());
          });
    } while (countRemaining() == 0);
  }

  public void completeSwitch() {
    if (id != null) {
      admin.completeSwitch(id);
    }
  }

  private void startNextSwitch() {
    completeSwitch();
    target = target.equals("blue") ? "green" : "blue";
    id = admin.startSwitch(Map.of("target", target, "max_wave_size", 1, "wave_interval_ms", 100));
  }

  private int countRemaining() {
    JsonNode status = admin.getSwitch(id);
    return status.required("total_count").asInt() - status.required("moved_count").asInt();
  }
}
