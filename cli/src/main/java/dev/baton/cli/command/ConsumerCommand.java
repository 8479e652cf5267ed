package dev.baton.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.client.ApiClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Lists and removes registered consumers. */
@Command(name = "consumer", description = "List and remove registered consumers.")
public final class ConsumerCommand {
  @Command(
      name = "list",
      description = "List the replicas, jobs and users' consumers, and their lag.")
  void listConsumers(@Mixin ClusterOptions cluster) {
    AdminOutput.printReply(
        cluster, cluster.connectAdmin().get("/admin/consumers"), ConsumerCommand::printConsumers);
  }

  @Command(
      name = "remove",
      description =
          "Stop retaining the log for a user's consumer. It loses the events that it has not read.")
  void removeConsumer(@Mixin ClusterOptions cluster, @Parameters(paramLabel = "NAME") String name) {
    AdminOutput.printReply(
        cluster,
        cluster.connectAdmin().delete("/admin/consumers/" + ApiClient.encodeSegment(name)),
        _ -> System.out.printf("Removed consumer %s.%n", name));
  }

  static void printConsumers(JsonNode consumers) {
    AdminOutput.printTable(consumers, "id", "partition_count", "lag_event_count", "staleness_ms");
  }
}
