package dev.baton.log.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingStream;

/** Observes, through Flight Recorder, the fsync calls of log servers that run in this JVM. */
public final class FsyncAssertions {
  private static final int APPEND_COUNT = 50;

  @Name("baton.Append")
  private static final class AppendEvent extends Event {}

  private FsyncAssertions() {}

  /**
   * Asserts that two files that match {@code filePattern} are fsynced between each append and its
   * confirmation.
   */
  public static void assertTwoFsyncsPrecedeEachAck(
      SegmentAppender appender, Path directory, String filePattern) {
    List<RecordedEvent> appends = new CopyOnWriteArrayList<>();
    List<RecordedEvent> fsyncs = new CopyOnWriteArrayList<>();
    try (RecordingStream recording = new RecordingStream()) {
      recording.enable("jdk.FileForce").withoutThreshold().with("throttle", "off");
      recording.onEvent("baton.Append", appends::add);
      recording.onEvent("jdk.FileForce", fsyncs::add);
      recording.setReuse(false);
      recording.startAsync();
      for (int index = 0; index < APPEND_COUNT; index++) {
        AppendEvent event = new AppendEvent();
        event.begin();
        appender.appendRecord(new byte[1_000]).thenRun(event::commit).join();
      }
      recording.stop();
    }
    assertThat(appends).hasSize(APPEND_COUNT);
    for (RecordedEvent append : appends) {
      assertThat(
              fsyncs.stream()
                  .filter(fsync ->
                      fsync.getStartTime().isAfter(append.getStartTime())
                          && fsync.getEndTime().isBefore(append.getEndTime()))
                  .map(fsync -> String.valueOf(fsync.getString("path")))
                  .filter(path ->
                      path.startsWith(directory.toString()) && path.matches(".*/" + filePattern))
                  .distinct())
          .as("files fsynced before the ack")
          .hasSizeGreaterThanOrEqualTo(2);
    }
  }
}
