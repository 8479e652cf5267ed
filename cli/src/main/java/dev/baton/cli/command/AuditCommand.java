package dev.baton.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.baton.common.Json;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints the audit of the epoch boundaries. */
@Command(
    name = "audit",
    description =
        "Compare each consumer's sequence and checksum with the writer's at each epoch boundary. Exits with 1 on a mismatch.")
public final class AuditCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() {
    JsonNode report = cluster.connectAdmin().get("/admin/audit");
    AdminOutput.printReply(cluster, report, AuditCommand::printReport);
    return report.path("consistent").asBoolean() ? 0 : 1;
  }

  private static void printReport(JsonNode report) {
    System.out.printf(
        "%s: %d epoch boundaries, %s pending, %s mismatched.%n",
        report.path("consistent").asBoolean() ? "Consistent" : "INCONSISTENT",
        report.path("handoffs").size(),
        report.path("pending_count"),
        report.path("mismatch_count"));
    if (report.path("evacuated_count").asInt() + report.path("abandoned_count").asInt() > 0) {
      System.out.printf(
          "%s epochs were evacuated, and %s abandoned.%n",
          report.path("evacuated_count"), report.path("abandoned_count"));
    }
    Map<String, ObjectNode> totals = new TreeMap<>();
    for (JsonNode handoff : report.path("handoffs")) {
      for (JsonNode result : handoff.path("consumers")) {
        String state = result.path("state").asText();
        ObjectNode total =
            totals.computeIfAbsent(
                result.path("consumer").asText(),
                consumer -> Json.MAPPER.createObjectNode().put("consumer", consumer));
        total.put(state, total.path(state).asInt() + 1);
        if (state.equals("mismatched")) {
          System.out.printf(
              "  - partition %s, epoch %s: the writer has %s, but %s has %s%n",
              handoff.path("partition"),
              handoff.path("epoch"),
              formatBoundary(handoff),
              result.path("consumer").asText(),
              formatBoundary(result));
        }
      }
    }
    if (!totals.isEmpty()) {
      System.out.println();
      AdminOutput.printTable(
          List.copyOf(totals.values()), "consumer", "matched", "pending", "mismatched");
    }
  }

  private static String formatBoundary(JsonNode boundary) {
    return "sequence %s and checksum %s"
        .formatted(boundary.path("sequence"), boundary.path("checksum").asText());
  }
}
