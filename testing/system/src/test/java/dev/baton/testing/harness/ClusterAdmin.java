package dev.baton.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.client.ApiClient;
import dev.baton.client.ApiException;
import dev.baton.client.ClusterFile;
import dev.baton.common.UnavailableException;
import dev.baton.verify.api.Administration;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.history.TestEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Administration calls for tests. Each retries while no controller leads. */
public final class ClusterAdmin {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final int HTTP_CONFLICT = 409;
  private static final Pattern LEADER_METRIC =
      Pattern.compile("^baton_control_leader(\\{.*})? 1", Pattern.MULTILINE);

  private final ProcessCluster cluster;
  private final Administration administration;

  ClusterAdmin(ProcessCluster cluster) {
    this.cluster = cluster;
    administration = new Administration(cluster.client());
  }

  public JsonNode get(String path) {
    return administration.get(path);
  }

  public JsonNode post(String path, Object body) {
    return administration.post(path, body);
  }

  public TestEnvironment createEnvironment(String name, List<Integer> partitions) {
    return administration
        .createEnvironments(List.of(new Administration.EnvironmentRequest(name, null, partitions)))
        .getFirst();
  }

  /** Returns the partition's entry of {@code GET /admin/partitions}. */
  public JsonNode getPartition(int partition) {
    return get("/admin/partitions")
        .valueStream()
        .filter(entry -> entry.required("partition").asInt() == partition)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the controller that leads, whose embedded ZooKeeper leads too. */
  public ClusterFile.Node findLeader() {
    List<ClusterFile.Node> controllers = cluster.client().file().getNodes(ClusterFile.CONTROLLER);
    List<ClusterFile.Node> leaders =
        Deadline.after(TIMEOUT)
            .pollUntil(
                () -> controllers.stream().filter(this::isLeader).toList(),
                found -> found.size() == 1);
    assertThat(leaders).hasSize(1);
    return leaders.getFirst();
  }

  /**
   * Posts {@code request} to {@code /admin/switches} until preflight passes, and returns the
   * switch's ID.
   */
  public String startSwitch(Map<String, ?> request) {
    cluster.logStep("switch " + request);
    return postUntilAccepted("/admin/switches", request).required("id").asText();
  }

  /** Starts a switch that moves one partition a second, and returns when the first has moved. */
  public String startSlowSwitch(String target) {
    String id = startSwitch(Map.of("target", target, "max_wave_size", 1, "wave_interval_ms", 1000));
    waitForSwitch(
        id, "has moved a partition", status -> status.required("moved_count").asInt() > 0);
    return id;
  }

  /** {@code action} is pause, resume, abort or rollback. */
  public void controlSwitch(String id, String action) {
    cluster.logStep(action + " switch " + id);
    post("/admin/switches/" + id + "/" + action, null);
  }

  public JsonNode getSwitch(String id) {
    return administration.getSwitch(id);
  }

  public void waitForState(String id, String state) {
    waitForSwitch(id, "is " + state, status -> status.required("state").asText().equals(state));
  }

  public void waitForSwitch(String id, String description, Predicate<JsonNode> condition) {
    assertThat((Object) Deadline.after(TIMEOUT).pollUntil(() -> getSwitch(id), condition))
        .matches(status -> condition.test((JsonNode) status), "the switch " + description);
    cluster.logStep("switch " + id + " " + description);
  }

  /**
   * Waits until the switch has completed. As an operator would after a fault, resumes it whenever
   * it has paused.
   */
  public void completeSwitch(String id) {
    waitForSwitch(
        id,
        "is completed",
        status -> {
          resumeIfPaused(status);
          return status.required("state").asText().equals("completed");
        });
  }

  public void resumeIfPaused(JsonNode status) {
    if (status.required("state").asText().equals("paused")) {
      cluster.logStep("the switch has paused: " + status.path("reason").asText());
      controlSwitch(status.required("id").asText(), "resume");
    }
  }

  /** Waits until the status lists no problem. */
  public void waitUntilHealthy() {
    assertThat(
            Deadline.after(TIMEOUT)
                .pollUntil(() -> get("/admin/status").required("problems"), JsonNode::isEmpty))
        .isEmpty();
  }

  public void runSwitch(String target) {
    completeSwitch(startSwitch(Map.of("target", target)));
  }

  /** Waits until nothing needs the log cluster, and retires it. */
  public void retireLogCluster(String name) {
    postUntilAccepted("/admin/log-clusters/" + name + "/retire", null);
    cluster.logStep("retired " + name);
  }

  private JsonNode postUntilAccepted(String path, Object body) {
    return Deadline.after(TIMEOUT)
        .retryCall(() -> {
          try {
            return post(path, body);
          } catch (ApiException e) {
            throw e.getStatus() == HTTP_CONFLICT
                ? new UnavailableException(e.getBody().toString(), e)
                : e;
          }
        });
  }

  private boolean isLeader(ClusterFile.Node controller) {
    ApiClient client =
        cluster.client().connectUrl(controller.url(), cluster.client().file().adminToken());
    try {
      return LEADER_METRIC
          .matcher(client.withTimeout(Duration.ofSeconds(2)).get("/metrics").asText())
          .find();
    } catch (ApiException | UnavailableException _) {
      return false;
    }
  }
}
