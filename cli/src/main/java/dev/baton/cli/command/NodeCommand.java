package dev.baton.cli.command;

import dev.baton.client.ApiClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Lists and removes nodes. */
@Command(name = "node", description = "List nodes, and remove those that are permanently down.")
public final class NodeCommand {
  @Command(name = "list", description = "List the registered nodes.")
  void listNodes(@Mixin ClusterOptions cluster) {
    AdminOutput.printReply(
        cluster,
        cluster.connectAdmin().get("/admin/nodes"),
        nodes -> AdminOutput.printTable(nodes, "name", "role", "zone", "state", "url"));
  }

  @Command(
      name = "remove",
      description = "Remove a node that is down. It registers again if it starts.")
  void removeNode(@Mixin ClusterOptions cluster, @Parameters(paramLabel = "NAME") String name) {
    AdminOutput.printReply(
        cluster,
        cluster.connectAdmin().delete("/admin/nodes/" + ApiClient.encodeSegment(name)),
        _ -> System.out.printf("Removed node %s.%n", name));
  }
}
