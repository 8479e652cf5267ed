package dev.baton.client;

import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cluster's description and the connection pool that reaches its nodes. */
public record ClusterClient(ClusterFile file, @Nullable Path caCertificate, HttpClient http) {
  /** Connects to the cluster that {@code directory/cluster.json} describes. */
  public static ClusterClient openDirectory(Path directory) {
    ClusterFile file = ClusterFile.readFrom(directory);
    return openCluster(
        file, file.caCertificate() == null ? null : directory.resolve(file.caCertificate()));
  }

  public static ClusterClient openCluster(ClusterFile file, @Nullable Path caCertificate) {
    return new ClusterClient(file, caCertificate, HttpClients.createClient(caCertificate));
  }

  /** Returns a client of the controllers that carries the admin token. */
  public ApiClient connectAdmin() {
    return connectRole(ClusterFile.CONTROLLER, file.adminToken());
  }

  /** Returns a client of all nodes of {@code role}. */
  public ApiClient connectRole(String role, String token) {
    return new ApiClient(http, file.getUrls(role), token);
  }

  /** Returns a client of one node, without failover. */
  public ApiClient connectUrl(String url, String token) {
    return new ApiClient(http, List.of(url), token);
  }
}
