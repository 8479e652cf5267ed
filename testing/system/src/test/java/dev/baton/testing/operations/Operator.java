package dev.baton.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.client.ApiClient;
import dev.baton.client.ApiException;
import dev.baton.common.UnavailableException;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;

/**
 * Draws administrative operations, and records in the tenants' models what each may erase. One
 * thread at a time runs them.
 */
final class Operator {
  static final int PARTITION_COUNT = 8;
  static final int TENANT_COUNT = 5;

  /** A node may apply a limit for this long after its removal. */
  private static final Duration LIMIT_PROPAGATION = Duration.ofSeconds(10);

  private static final int HTTP_NOT_FOUND = 404;
  private static final int HTTP_CONFLICT = 409;

  /** The first tenant is only resized, so it must keep every event of the run. */
  final List<Tenant> tenants = new CopyOnWriteArrayList<>();

  private final ProcessCluster cluster;
  private final Consumers consumers;
  private final RandomGenerator random;
  private final ApiClient controllers;
  private final Map<Tenant, TenantModel.Decision> limits = new HashMap<>();
  private int nextTenantId;

  Operator(ProcessCluster cluster, Consumers consumers, RandomGenerator random) {
    this.cluster = cluster;
    this.consumers = consumers;
    this.random = random;
    controllers = cluster.client().connectAdmin().withTimeout(Duration.ofSeconds(30));
    for (int index = 0; index < TENANT_COUNT; index++) {
      tenants.add(createTenant("tenant-" + index));
    }
  }

  void runOperation() throws IOException, InterruptedException {
    Tenant erasable = tenants.get(random.nextInt(1, TENANT_COUNT));
    switch (random.nextInt(14)) {
      case 0, 1, 2, 3 -> sendSwitchCommand();
      case 4, 5, 6 -> resizeTenant(tenants.get(random.nextInt(TENANT_COUNT)));
      case 7 -> deleteDataset(erasable);
      case 8 -> replaceTenant(erasable);
      case 9, 10 -> toggleLimit(erasable);
      case 11, 12 -> consumers.toggleConsumer(drawElement(Consumers.NAMES));
      default -> takeBackup();
    }
  }

  /** No operation changes this tenant, and its model permits no erasure. */
  Tenant createLimitedTenant(int maxStoredBytes) {
    Tenant tenant = createTenant("limited");
    patchTenant(tenant, Map.of("max_stored_bytes", maxStoredBytes));
    return tenant;
  }

  /** The command may fail during a fault. It always updates the same directory. */
  ProcessCluster.CommandResult takeBackup() throws IOException, InterruptedException {
    ProcessCluster.CommandResult result =
        cluster.runCommand(
            "backup", "--dir=" + cluster.getDirectory(), "--output=" + getBackupPath());
    cluster.logStep("backup exited with " + result.exitCode());
    return result;
  }

  String getBackupPath() {
    return cluster.getDirectory().resolve("data/backup").toString();
  }

  /** Ends an unfinished switch, and then moves every partition at least once. */
  void moveAllPartitions() {
    Deadline.after(RandomOperationsIT.TIMEOUT)
        .pollUntil(
            () -> {
              JsonNode latest = findLatestSwitch();
              if (latest != null) {
                cluster.admin().resumeIfPaused(latest);
              }
              return latest == null ? "" : latest.required("state").asText();
            },
            state -> !List.of("running", "paused", "rolling_back").contains(state));
    boolean isOnBlue = cluster.admin().getPartition(0).path("log_cluster").asText().equals("blue");
    cluster.admin().runSwitch(isOnBlue ? "green" : "blue");
    cluster.admin().runSwitch(isOnBlue ? "blue" : "green");
  }

  private void sendSwitchCommand() {
    JsonNode latest = findLatestSwitch();
    if (latest == null || random.nextBoolean()) {
      postOnce(
          "/admin/switches",
          Map.of("target", drawElement(List.of("blue", "green")), "wave_interval_ms", 300));
    } else {
      String action = drawElement(List.of("resume", "resume", "pause", "abort", "rollback"));
      postOnce("/admin/switches/" + latest.required("id").asText() + "/" + action, null);
    }
  }

  private JsonNode findLatestSwitch() {
    return cluster
        .admin()
        .get("/admin/switches")
        .valueStream()
        .max(Comparator.comparingInt(entry -> entry.required("id").asInt()))
        .orElse(null);
  }

  private void resizeTenant(Tenant tenant) {
    postOnce(
        getPath(tenant) + "/partitions",
        Map.of("partition_count", random.nextInt(1, PARTITION_COUNT + 1)));
  }

  private void deleteDataset(Tenant tenant) {
    TenantModel.Decision deletion = tenant.model.addDeletion(Tenant.DELETED_DATASET);
    // After a 404 the dataset had no visible event, and the decision stays open.
    if (deleteIfPresent(getPath(tenant) + "/datasets/" + Tenant.DELETED_DATASET)) {
      deletion.endAfter(Duration.ZERO);
    }
  }

  /** The new environment has the same name, and must have none of the old events. */
  private void replaceTenant(Tenant tenant) {
    tenant.markDeleted();
    limits.remove(tenant);
    deleteIfPresent(getPath(tenant));
    tenants.set(tenants.indexOf(tenant), createTenant(tenant.environment.name()));
  }

  private void toggleLimit(Tenant tenant) {
    TenantModel.Decision limit = limits.remove(tenant);
    if (limit != null) {
      patchTenant(tenant, Map.of("retention_seconds", 0, "max_stored_bytes", 0));
      limit.endAfter(LIMIT_PROPAGATION);
      return;
    }
    switch (random.nextInt(3)) {
      case 0 -> {
        int seconds = random.nextInt(20, 60);
        limits.put(tenant, tenant.model.addLimit(Duration.ofSeconds(seconds)));
        patchTenant(tenant, Map.of("retention_seconds", seconds));
      }
      case 1 -> {
        limits.put(tenant, tenant.model.addLimit(Duration.ZERO));
        patchTenant(tenant, Map.of("max_stored_bytes", 4096));
      }
      // All events fit these limits, so they permit no erasure.
      default ->
          patchTenant(tenant, Map.of("retention_seconds", 86_400, "max_stored_bytes", 64 << 20));
    }
  }

  private Tenant createTenant(String name) {
    while (true) {
      try {
        return new Tenant(
            cluster,
            cluster.admin().createEnvironment(name, List.of(random.nextInt(PARTITION_COUNT))),
            nextTenantId++);
      } catch (ApiException e) {
        // An attempt took effect, but its keys were lost with the answer.
        assertThat(e.getStatus()).as(e.getMessage()).isEqualTo(HTTP_CONFLICT);
        deleteIfPresent("/admin/environments/" + name);
      }
    }
  }

  private void patchTenant(Tenant tenant, Map<String, Integer> settings) {
    cluster.logStep("PATCH " + getPath(tenant) + " " + settings);
    Deadline.after(RandomOperationsIT.TIMEOUT)
        .retryCall(() -> controllers.patch(getPath(tenant), settings));
  }

  private boolean deleteIfPresent(String path) {
    cluster.logStep("DELETE " + path);
    try {
      Deadline.after(RandomOperationsIT.TIMEOUT).retryCall(() -> controllers.delete(path));
      return true;
    } catch (ApiException e) {
      assertThat(e.getStatus()).as(e.getMessage()).isEqualTo(HTTP_NOT_FOUND);
      return false;
    }
  }

  /** For a request that erases nothing, and that the cluster's state may rule out. */
  private void postOnce(String path, Object body) {
    String outcome = "succeeded";
    try {
      controllers.post(path, body);
    } catch (ApiException e) {
      assertThat(e.isRetryable() || e.getStatus() == HTTP_CONFLICT).as(e.getMessage()).isTrue();
      outcome = "got " + e.getStatus();
    } catch (UnavailableException _) {
      outcome = "got no answer";
    }
    cluster.logStep("POST " + path + " " + body + " " + outcome);
  }

  private static String getPath(Tenant tenant) {
    return "/admin/environments/" + tenant.environment.name();
  }

  private String drawElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
