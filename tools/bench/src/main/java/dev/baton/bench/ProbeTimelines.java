package dev.baton.bench;

import dev.baton.bench.load.Timeline;
import dev.baton.verify.probe.Delay;
import dev.baton.verify.probe.ProbeListener;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Files the probes' samples under the seconds of the load, and passes on their delays. Thread-safe.
 */
final class ProbeTimelines implements ProbeListener {
  private final Map<Measure, Timeline> timelines = new ConcurrentHashMap<>();
  private final BenchmarkListener listener;
  private volatile OptionalLong originNs = OptionalLong.empty();

  ProbeTimelines(BenchmarkListener listener) {
    this.listener = listener;
  }

  void startRecording(long loadOriginNs) {
    originNs = OptionalLong.of(loadOriginNs);
  }

  Timeline getTimeline(Measure measure) {
    return timelines.computeIfAbsent(measure, _ -> new Timeline());
  }

  @Override
  public void onSample(Measure measure, long startNs, long endNs) {
    originNs.ifPresent(origin -> getTimeline(measure).addSample(startNs - origin, endNs - origin));
  }

  @Override
  public void onDelay(Delay delay) {
    listener.onMessage(delay.toString());
  }
}
