package dev.baton.testing.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.common.Json;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Starts and kills {@code baton consume}, and checks its output. One thread at a time uses it. */
final class Consumers {
  static final List<String> NAMES = List.of("archive", "billing");

  private final ProcessCluster cluster;
  private final Map<String, Process> runningProcesses = new HashMap<>();

  Consumers(ProcessCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns once all of them run and are registered. */
  void startAll() throws IOException {
    for (String name : NAMES) {
      if (!runningProcesses.containsKey(name)) {
        startConsumer(name);
      }
    }
    NAMES.forEach(this::waitUntilRegistered);
  }

  /** Registers a consumer that then reads nothing until {@link #startConsumer}. */
  void registerStopped(String name) throws IOException {
    startConsumer(name);
    waitUntilRegistered(name);
    waitUntilCaughtUp();
    killConsumer(name);
  }

  void toggleConsumer(String name) throws IOException {
    if (runningProcesses.containsKey(name)) {
      killConsumer(name);
    } else {
      startConsumer(name);
    }
  }

  /** Needs a cluster to which nobody sends. */
  void assertComplete(List<Tenant> tenants) throws IOException {
    waitUntilCaughtUp();
    assertThat(runningProcesses.keySet()).containsAll(NAMES);
    for (String name : runningProcesses.keySet()) {
      Map<Integer, Long> lastSequenceByPartition = new HashMap<>();
      Map<Integer, Map<Integer, Integer>> eventCounts = new HashMap<>();
      for (JsonNode event : readEvents(name)) {
        long sequence = event.required("sequence").asLong();
        Long last = lastSequenceByPartition.put(event.required("partition").asInt(), sequence);
        assertThat(sequence).as("%s in %s", event, name).isGreaterThan(last == null ? -1 : last);
        eventCounts
            .computeIfAbsent(event.requiredAt("/data/tenant").asInt(), _ -> new HashMap<>())
            .merge(event.requiredAt("/data/batch").asInt(), 1, Integer::sum);
      }
      for (Tenant tenant : tenants) {
        tenant.model.assertConsumed(
            tenant.environment + " in " + name, eventCounts.getOrDefault(tenant.id, Map.of()));
      }
    }
  }

  /** Returns how many events the log still has, by the output of a new consumer. */
  int countRetainedEvents(String name) throws IOException {
    startConsumer(name);
    waitUntilRegistered(name);
    waitUntilCaughtUp();
    killConsumer(name);
    cluster.client().connectAdmin().delete("/admin/consumers/" + name);
    return readEvents(name).size();
  }

  void killAll() {
    List.copyOf(runningProcesses.keySet()).forEach(this::killConsumer);
  }

  void startConsumer(String name) throws IOException {
    cluster.logStep("start consumer " + name);
    runningProcesses.put(name, cluster.startConsumer(name));
  }

  private void killConsumer(String name) {
    cluster.logStep("kill consumer " + name);
    Process process = runningProcesses.remove(name);
    assertThat(process.isAlive()).as("consumer %s runs", name).isTrue();
    process.destroyForcibly().onExit().join();
  }

  private void waitUntilRegistered(String name) {
    assertThat(
            Deadline.after(RandomOperationsIT.TIMEOUT)
                .pollUntil(
                    () -> cluster.admin().get("/admin/consumers").findValuesAsText("name"),
                    names -> names.contains(name)))
        .contains(name);
  }

  private void waitUntilCaughtUp() {
    assertThat(
            Deadline.after(RandomOperationsIT.TIMEOUT)
                .pollUntil(this::listLaggingConsumers, List::isEmpty))
        .isEmpty();
  }

  private List<JsonNode> listLaggingConsumers() {
    return cluster
        .admin()
        .get("/admin/consumers")
        .valueStream()
        .filter(consumer -> consumer.path("lag_event_count").asLong(-1) != 0)
        .toList();
  }

  private List<JsonNode> readEvents(String name) throws IOException {
    return Files.readAllLines(cluster.getConsumerOutput(name)).stream()
        .map(line -> Json.parse(line.getBytes(UTF_8), JsonNode.class))
        .toList();
  }
}
