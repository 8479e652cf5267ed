package dev.baton.cli.command;

import static java.util.Objects.requireNonNull;

import dev.baton.cli.backup.BackupDirectory;
import dev.baton.cli.backup.NodeRestore;
import dev.baton.cli.config.NodeFiles;
import dev.baton.cli.config.NodeSpecification;
import dev.baton.cli.deploy.ClusterDirectory;
import dev.baton.cli.local.LocalCluster;
import dev.baton.controller.restore.RestoreRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description =
        "Prepares stopped nodes for a recovery, which completes when they start. Deletes nothing.")
final class RestoreCommand implements Callable<Integer> {
  static final class Target {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Prepare all nodes of this local cluster.")
    private @Nullable Path directory;

    @Option(
        names = "--config",
        required = true,
        arity = "1..*",
        paramLabel = "FILE",
        description = "Prepare the nodes of this machine that have these baton.yaml files.")
    private List<Path> configurationFiles = new ArrayList<>();

    List<Path> listConfigurationFiles() throws IOException {
      return directory == null
          ? configurationFiles.stream().distinct().toList()
          : new LocalCluster(directory)
              .readTopology().nodes().stream()
                  .map(NodeSpecification::name)
                  .map(new ClusterDirectory(directory)::getConfigurationFile)
                  .toList();
    }
  }

  @ArgGroup(multiplicity = "1")
  private @Nullable Target target;

  @Option(
      names = "--from",
      paramLabel = "BACKUP",
      description =
          "The output of \"baton backup\". Newer metadata on the query nodes takes precedence.")
  private @Nullable Path backupDirectory;

  @Option(
      names = "--discard-log",
      description =
          "Start a new log, and accept the loss of the events that no replica or backup has.")
  private boolean discardsLog;

  @Option(
      names = "--lost",
      split = ",",
      paramLabel = "NODE",
      description =
          "Do not wait for these nodes, or for log-cluster:NAME, although they may know of newer metadata.")
  private List<String> lostNodes = new ArrayList<>();

  @Option(
      names = "--rehearsal",
      description = "The backup's cluster still runs, so this one sends no notifications.")
  private boolean isRehearsal;

  @Option(
      names = "--relocate",
      description = "These nodes replace the backup's cluster, which had other addresses.")
  private boolean relocates;

  @Override
  public Integer call() throws IOException {
    List<NodeFiles> nodes = new ArrayList<>();
    for (Path file : requireNonNull(target).listConfigurationFiles()) {
      nodes.add(NodeFiles.load(file));
    }
    new NodeRestore(
            backupDirectory == null ? null : new BackupDirectory(backupDirectory),
            new RestoreRequest(discardsLog, isRehearsal, lostNodes),
            relocates)
        .prepareNodes(nodes, System.out::println);
    System.out.println("Start the nodes once all are prepared.");
    return 0;
  }
}
