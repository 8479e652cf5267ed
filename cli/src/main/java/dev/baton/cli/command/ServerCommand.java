package dev.baton.cli.command;

import dev.baton.cli.config.NodeFiles;
import dev.baton.cli.process.NodeProcess;
import dev.baton.common.FatalErrors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Runs one node in the foreground.")
final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's baton.yaml.")
  private Path configurationFile = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeProcess process = new NodeProcess(NodeFiles.load(configurationFile));
    try {
      process.runNode();
    } catch (IOException | RuntimeException | LinkageError e) {
      FatalErrors.haltProcess(e);
    }
    return 0;
  }
}
