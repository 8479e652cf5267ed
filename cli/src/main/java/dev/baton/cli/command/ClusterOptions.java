package dev.baton.cli.command;

import dev.baton.client.ApiClient;
import dev.baton.client.ClusterClient;
import dev.baton.client.ClusterFile;
import dev.baton.client.HttpClients;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a client command finds a cluster and chooses its output format. */
public final class ClusterOptions {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Directory that holds the cluster's cluster.json.")
  private @Nullable Path directory;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "Instead of --dir: controller URLs, or query node URLs for queries.")
  private List<String> urls = new ArrayList<>();

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      defaultValue = "${env:BATON_TOKEN}",
      description =
          "Admin token, or the environment's key for queries. Default: the variable BATON_TOKEN. Administration with --dir needs none.")
  private @Nullable String token;

  @Option(
      names = "--ca-certificate",
      paramLabel = "FILE",
      description = "PEM certificate of the authority to trust for https URLs.")
  private @Nullable Path caCertificate;

  @Option(names = "--json", description = "Print JSON.")
  private boolean isJson;

  public boolean isJson() {
    return isJson;
  }

  /** Returns whether {@code --dir} or {@code --url} was given. */
  public boolean hasCluster() {
    return directory != null || !urls.isEmpty();
  }

  public Optional<Path> getDirectory() {
    return Optional.ofNullable(directory);
  }

  /** Returns a client of the controllers that carries the admin token. */
  public ApiClient connectAdmin() {
    return directory == null ? connectUrls() : connectCluster().connectAdmin();
  }

  /** Returns a client of the query nodes that carries {@code --token} as the query key. */
  public ApiClient connectQuery() {
    return directory == null
        ? connectUrls()
        : connectCluster().connectRole(ClusterFile.QUERY, requireToken());
  }

  /** Returns the whole cluster. With {@code --url}, a controller lists the nodes. */
  public ClusterClient connectCluster() {
    if (directory == null) {
      ApiClient admin = connectUrls();
      List<ClusterFile.Node> nodes =
          List.of(Json.MAPPER.convertValue(admin.get("/admin/nodes"), ClusterFile.Node[].class));
      return ClusterClient.openCluster(
          new ClusterFile(requireToken(), admin.get("/admin/partitions").size(), nodes, null),
          caCertificate);
    }
    if (!urls.isEmpty()) {
      throw new InvalidInputException("--dir and --url exclude each other");
    }
    return caCertificate == null
        ? ClusterClient.openDirectory(directory)
        : ClusterClient.openCluster(ClusterFile.readFrom(directory), caCertificate);
  }

  private ApiClient connectUrls() {
    if (urls.isEmpty()) {
      throw new InvalidInputException("specify the cluster with --dir DIR or --url URL");
    }
    return new ApiClient(HttpClients.createClient(caCertificate), urls, requireToken());
  }

  private String requireToken() {
    if (token == null || token.isBlank()) {
      throw new InvalidInputException("specify --token or set BATON_TOKEN");
    }
    return token;
  }
}
