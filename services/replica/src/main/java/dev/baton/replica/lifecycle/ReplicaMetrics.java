package dev.baton.replica.lifecycle;

import dev.baton.replica.file.Manifest;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Collection;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The meters of a node's replicas. */
final class ReplicaMetrics {
  final Counter appliedEvents;
  final Counter mergedEvents;
  final Counter rebuilds;
  final Counter copiedBytes;
  final Counter diskFailures;
  final Timer merges;

  private final MeterRegistry meters;

  ReplicaMetrics(MeterRegistry meters) {
    this.meters = meters;
    appliedEvents = meters.counter("baton.store.applied.events");
    mergedEvents = meters.counter("baton.store.merged.events");
    rebuilds = meters.counter("baton.store.rebuilds");
    copiedBytes = meters.counter("baton.store.copied.bytes");
    diskFailures = meters.counter("baton.store.disk.failures");
    merges = meters.timer("baton.store.merges");
  }

  /** Adds gauges over {@code replicas}, which is a live, thread-safe view. */
  void addGauges(Collection<Replica> replicas, ReadBudget budget) {
    Supplier<Stream<Manifest>> manifests =
        () -> replicas.stream().flatMap(replica -> replica.files().findManifest().stream());
    addGauge("replicas", () -> replicas.stream().filter(Replica::isPlaced).count());
    addGauge("recovering.replicas", () -> replicas.stream().filter(Replica::isRecovering).count());
    addGauge(
        "staleness.seconds",
        () ->
            replicas.stream()
                    .filter(Replica::isServing)
                    .mapToLong(Replica::getStalenessMs)
                    .max()
                    .orElse(0)
                / 1e3);
    addGauge("disk.bytes", () -> manifests.get().mapToLong(Manifest::sizeBytes).sum());
    addGauge("files", () -> manifests.get().mapToInt(manifest -> manifest.files().size()).sum());
    addGauge("buffered.bytes", budget::getBufferedBytes);
  }

  private void addGauge(String name, Supplier<Number> value) {
    Gauge.builder("baton.store." + name, value).register(meters);
  }
}
