package dev.baton.cli.command;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "actions", description = "List the latest administrative actions, oldest first.")
final class ActionsCommand implements Runnable {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Override
  public void run() {
    AdminOutput.printReply(
        cluster,
        cluster.connectAdmin().get("/admin/actions"),
        actions ->
            AdminOutput.printTable(
                actions, "time", "controller", "status", "method", "path", "body"));
  }
}
