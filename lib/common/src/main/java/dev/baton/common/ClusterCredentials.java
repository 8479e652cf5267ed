package dev.baton.common;

import org.jspecify.annotations.Nullable;

/**
 * What admits a process to the cluster's internal ports.
 *
 * @param secret shared by all members; every internal port requires it
 * @param tls when present, every internal connection also uses mutual TLS. Its key file also holds
 *     the certificate, as ZooKeeper requires.
 */
public record ClusterCredentials(String secret, @Nullable TlsFiles tls) {
  @Override
  public String toString() {
    return "ClusterCredentials[tls=" + tls + "]";
  }
}
