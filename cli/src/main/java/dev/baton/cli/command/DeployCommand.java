package dev.baton.cli.command;

import dev.baton.cli.config.ConfigurationFiles;
import dev.baton.cli.config.NodeFiles;
import dev.baton.cli.config.NodeSpecification;
import dev.baton.cli.config.Topology;
import dev.baton.cli.config.TopologyChange;
import dev.baton.cli.deploy.ClusterDirectory;
import dev.baton.cli.deploy.SystemdUnit;
import dev.baton.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "deploy",
    description = "Generates each node's configuration, credentials and systemd unit.")
final class DeployCommand implements Callable<Integer> {

  @Option(
      names = "--topology",
      required = true,
      paramLabel = "FILE",
      description = "Hosts, zones and roles, in YAML.")
  private Path topologyFile = Path.of("");

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Output directory. Credentials that it already holds are kept.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--data-root",
      paramLabel = "DIR",
      description =
          "Parent of the nodes' data directories on their hosts (default: ${DEFAULT-VALUE}).")
  private Path dataRoot = Path.of("/var/lib/baton");

  @Override
  public Integer call() throws IOException {
    Topology topology = ConfigurationFiles.readYaml(topologyFile, Topology.class);
    ClusterDirectory directory = new ClusterDirectory(outputDirectory);
    if (Files.exists(outputDirectory.resolve(ClusterFile.FILE_NAME))) {
      Path anyConfiguration =
          directory.getConfigurationFile(
              ClusterFile.readFrom(outputDirectory).nodes().getFirst().name());
      new TopologyChange(NodeFiles.load(anyConfiguration).configuration().topology(), topology)
          .requireCompatible();
    }
    boolean isLoopbackOnly =
        topology.nodes().stream()
            .allMatch(node -> Set.of("127.0.0.1", "localhost").contains(node.host()));
    directory.writeNodeFiles(
        topology, dataRoot.toAbsolutePath(), isLoopbackOnly ? null : "0.0.0.0");
    directory.writeClusterFile(topology, dataRoot.toAbsolutePath(), Map.of());
    for (NodeSpecification node : topology.nodes()) {
      Files.writeString(
          directory
              .getConfigurationFile(node.name())
              .resolveSibling("baton-" + node.name() + ".service"),
          SystemdUnit.renderUnit(node, topology, dataRoot.toAbsolutePath()));
      System.out.printf(
          "%-16s %-10s %-8s %s%n",
          node.name(), node.role(), node.zone(), node.toNodeInfo(topology.clientTls()).url());
    }
    System.out.printf(
        "%nCopy each directory in %s to /etc/baton/ on its host, and enable its unit.%nThen run: baton status --dir %s%n",
        outputDirectory.resolve("nodes"), outputDirectory);
    return 0;
  }
}
