package dev.baton.kafka.client;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Secrets;
import dev.baton.common.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.security.plain.PlainLoginModule;

/** The settings with which brokers that Baton runs, and their clients, authenticate each other. */
public final class PeerSecurity {
  private PeerSecurity() {}

  public static String getProtocol(ClusterCredentials credentials) {
    return credentials.tls() == null ? "SASL_PLAINTEXT" : "SASL_SSL";
  }

  /**
   * Returns a JAAS entry that both presents and accepts a password derived from the cluster secret.
   */
  public static String createLoginEntry(ClusterCredentials credentials) {
    return "%s required username=\"baton\" password=\"%2$s\" user_baton=\"%2$s\";"
        .formatted(
            PlainLoginModule.class.getName(), Secrets.hashSecret("kafka:" + credentials.secret()));
  }

  public static Map<String, String> createClientProperties(ClusterCredentials credentials) {
    Map<String, String> properties = new HashMap<>(createTlsProperties(credentials));
    properties.putAll(
        Map.of(
            "security.protocol",
            getProtocol(credentials),
            "sasl.mechanism",
            "PLAIN",
            "sasl.jaas.config",
            createLoginEntry(credentials)));
    return properties;
  }

  public static Map<String, String> createTlsProperties(ClusterCredentials credentials) {
    TlsFiles files = credentials.tls();
    try {
      return files == null
          ? Map.of()
          : Map.of(
              "ssl.keystore.type",
              "PEM",
              "ssl.keystore.key",
              Files.readString(files.privateKey()),
              "ssl.keystore.certificate.chain",
              Files.readString(files.certificate()),
              "ssl.truststore.type",
              "PEM",
              "ssl.truststore.certificates",
              Files.readString(files.caCertificate()));
    } catch (IOException e) {
      throw new InvalidInputException("cannot read " + files + ": " + e, e);
    }
  }
}
