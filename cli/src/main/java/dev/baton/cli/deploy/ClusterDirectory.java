package dev.baton.cli.deploy;

import dev.baton.cli.config.ConfigurationFiles;
import dev.baton.cli.config.NodeConfiguration;
import dev.baton.cli.config.NodeSpecification;
import dev.baton.cli.config.Topology;
import dev.baton.client.ClusterFile;
import dev.baton.common.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The generated files of a cluster. Generating again keeps the secrets and the certificate
 * authority.
 *
 * <pre>
 * cluster.json, ca.pem        what clients and operators need
 * secrets.yaml, ca-key.pem    what only the next generation needs
 * nodes/NAME/                 what one node needs
 * </pre>
 */
public record ClusterDirectory(Path path) {
  record ClusterSecrets(String clusterSecret, String adminToken, String metricsToken) {}

  public ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  public Path getConfigurationFile(String nodeName) {
    return path.resolve("nodes", nodeName, "baton.yaml");
  }

  /**
   * Writes each node's configuration and credentials.
   *
   * @param dataRoot the parent of the nodes' data directories
   * @param bindHost null for loopback
   */
  public void writeNodeFiles(Topology topology, Path dataRoot, @Nullable String bindHost)
      throws IOException {
    ClusterSecrets secrets = loadOrCreateSecrets();
    for (NodeSpecification node : topology.nodes()) {

      ConfigurationFiles.writeYaml(
          getConfigurationFile(node.name()),
          new NodeConfiguration(
              node.name(),
              dataRoot.resolve(node.name()).toString(),
              bindHost,
              secrets.clusterSecret(),
              Secrets.hashSecret(secrets.adminToken()),
              Secrets.hashSecret(secrets.metricsToken()),
              topology));
    }
    if (topology.tls() || topology.clientTls()) {
      try {
        writeCertificates(topology);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** Writes {@code cluster.json}, with the process IDs in {@code pids} by node name. */
  public void writeClusterFile(Topology topology, Path dataRoot, Map<String, Long> pids)
      throws IOException {
    List<ClusterFile.Node> nodes =
        topology.nodes().stream()
            .map(node ->
                new ClusterFile.Node(
                    node.name(),
                    node.role().toString(),
                    node.zone(),
                    pids.get(node.name()),
                    dataRoot.resolve(node.name()).toString(),
                    node.toNodeInfo(topology.clientTls()).url(),
                    node.logCluster()))
            .toList();
    new ClusterFile(
            loadOrCreateSecrets().adminToken(),
            topology.partitions(),
            nodes,
            topology.clientTls() ? NodeConfiguration.CA_FILE : null)
        .writeTo(path);
  }

  private ClusterSecrets loadOrCreateSecrets() throws IOException {
    Path file = path.resolve("secrets.yaml");
    if (!Files.exists(file)) {
      ConfigurationFiles.writeYaml(
          file,
          new ClusterSecrets(
              Secrets.generateSecret(), Secrets.generateSecret(), Secrets.generateSecret()));
    }
    return ConfigurationFiles.readYaml(file, ClusterSecrets.class);
  }

  private void writeCertificates(Topology topology) throws IOException, GeneralSecurityException {
    Path authorityFile = path.resolve("ca-key.pem");
    if (!Files.exists(authorityFile)) {
      ConfigurationFiles.writePrivateFile(
          authorityFile, CertificateAuthority.createAuthorityIdentity());
    }
    String authority = Files.readString(authorityFile);
    String authorityCertificate = CertificateAuthority.extractCertificate(authority);
    Files.writeString(path.resolve(NodeConfiguration.CA_FILE), authorityCertificate);
    for (NodeSpecification node : topology.nodes()) {
      Path configurationFile = getConfigurationFile(node.name());
      Files.writeString(
          configurationFile.resolveSibling(NodeConfiguration.CA_FILE), authorityCertificate);
      ConfigurationFiles.writePrivateFile(
          configurationFile.resolveSibling(NodeConfiguration.NODE_IDENTITY_FILE),
          CertificateAuthority.createNodeIdentity(authority, node.host()));
    }
  }
}
