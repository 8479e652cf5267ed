package dev.baton.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;

/** Creates TLS identities with the JDK's keytool. */
public final class TestCertificates {
  private static final String PASSWORD = "password";

  private TestCertificates() {}

  /** Returns a new self-signed identity for 127.0.0.1 that trusts only itself. */
  public static TlsFiles createIdentity(Path parentDirectory)
      throws IOException, InterruptedException, GeneralSecurityException {
    Path directory = Files.createTempDirectory(parentDirectory, "tls");
    Path storeFile = directory.resolve("identity.p12");
    new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
            "-genkeypair",
            "-keyalg",
            "EC",
            "-alias",
            "node",
            "-dname",
            "CN=node",
            "-ext",
            "san=ip:127.0.0.1",
            "-keystore",
            storeFile.toString(),
            "-storepass",
            PASSWORD)
        .start()
        .waitFor();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
    String certificate = encodePem("CERTIFICATE", store.getCertificate("node").getEncoded());
    Path identity =
        Files.writeString(
            directory.resolve("identity.pem"),
            encodePem("PRIVATE KEY", store.getKey("node", PASSWORD.toCharArray()).getEncoded())
                + certificate);
    return new TlsFiles(
        identity, identity, Files.writeString(directory.resolve("ca.pem"), certificate));
  }

  private static String encodePem(String type, byte[] bytes) {
    return "-----BEGIN %1$s-----%n%2$s%n-----END %1$s-----%n"
        .formatted(type, Base64.getMimeEncoder().encodeToString(bytes));
  }
}
