package dev.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.Endpoint;
import dev.baton.common.Futures;
import dev.baton.common.MemoryPool;
import dev.baton.common.TestPorts;
import dev.baton.common.TlsFiles;
import dev.baton.common.UnavailableException;
import dev.baton.transport.http.CertificateReloader;
import dev.baton.transport.http.HttpResponse;
import dev.baton.transport.http.HttpServer;
import dev.baton.transport.rpc.Codec;
import dev.baton.transport.rpc.NettyRpcClient;
import dev.baton.transport.rpc.RpcMethod;
import dev.baton.transport.rpc.RpcServer;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TlsTest {
  private static final RpcMethod<byte[], byte[]> ECHO =
      new RpcMethod<>("test.echo", Codec.BYTES, Codec.BYTES);

  private final NetworkThreads threads = new NetworkThreads(2);
  private final Endpoint endpoint = new Endpoint("127.0.0.1", TestPorts.reservePort());
  @TempDir Path directory;

  @AfterEach
  void stopThreads() {
    threads.close();
  }

  @Test
  void rpcRequiresACertificateOfTheClusterAuthority() throws Exception {
    TlsFiles member = issueFiles(createAuthority());
    TlsFiles foreign = issueFiles(createAuthority());
    try (RpcServer server =
        RpcServer.start(endpoint, new ClusterCredentials("secret", member), threads)) {
      server.addMethod(ECHO, CompletableFuture::completedFuture);
      assertThat(callEcho(member)).hasSize(1 << 20);
      assertThatThrownBy(() -> callEcho(null)).isInstanceOf(UnavailableException.class);
      assertThatThrownBy(() ->
              callEcho(
                  new TlsFiles(
                      foreign.certificate(), foreign.privateKey(), member.caCertificate())))
          .isInstanceOf(UnavailableException.class);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void httpsServesConcurrentRequestsAndEarlyRefusals(HttpClient.Version version) throws Exception {
    X509Bundle authority = createAuthority();
    SSLContext trust = SSLContext.getInstance("TLS");
    trust.init(null, new TrustManager[] {authority.toTrustManager()}, null);
    try (HttpServer server =
            HttpServer.start(endpoint, issueFiles(authority), threads, MemoryPool.SMALL_RESPONSES);
        HttpClient client = HttpClient.newBuilder().sslContext(trust).version(version).build()) {
      server.addClientIdentifier(_ -> OptionalInt.of(1));
      server.addRoute(
          "POST", "/echo", request -> HttpResponse.of(200, "text/plain", request.body()));
      IntFunction<HttpRequest> createRequest =
          size ->
              HttpRequest.newBuilder(URI.create("https://" + endpoint + "/echo"))
                  .timeout(Duration.ofSeconds(30))
                  .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[size]))
                  .build();
      assertThat(client.send(createRequest.apply(40 << 20), BodyHandlers.discarding()).statusCode())
          .isEqualTo(413);
      List<Integer> sizes = List.of(0, 1, 100_000, 1 << 20, 17);
      var responses =
          Futures.collectAll(
                  sizes.stream()
                      .map(size ->
                          client.sendAsync(createRequest.apply(size), BodyHandlers.ofByteArray()))
                      .toList())
              .join();
      assertThat(responses)
          .allMatch(response -> response.version() == version)
          .extracting(response -> response.body().length)
          .isEqualTo(sizes);
    }
  }

  @Test
  void reloadsARenewedCertificateAndKeepsThePreviousOneInPlaceOfAnInvalidOne() throws Exception {
    X509Bundle oldAuthority = createAuthority();
    X509Bundle newAuthority = createAuthority();
    TlsFiles files = issueFiles(oldAuthority);
    TlsFiles renewed = issueFiles(newAuthority);
    try (HttpServer server =
        HttpServer.start(endpoint, files, threads, MemoryPool.SMALL_RESPONSES)) {
      CertificateReloader reloader = new CertificateReloader(server, files);
      Files.delete(files.certificate());
      reloader.reloadFiles();
      assertThat(reloader.findFault().orElseThrow()).contains("cannot read");

      // The last text is complete, but the key is still the previous one.
      String certificate = Files.readString(renewed.certificate());
      for (String text : List.of("", certificate.substring(0, 100), certificate)) {
        Files.writeString(files.certificate(), text);
        reloader.reloadFiles();
        assertThat(reloader.findFault().orElseThrow()).contains(files.certificate().toString());
        completeHandshake(oldAuthority);
      }

      Files.writeString(files.privateKey(), Files.readString(renewed.privateKey()));
      reloader.reloadFiles();
      assertThat(reloader.findFault()).isEmpty();
      completeHandshake(newAuthority);
    }
  }

  private void completeHandshake(X509Bundle authority) throws Exception {
    SSLContext trust = SSLContext.getInstance("TLS");
    trust.init(null, new TrustManager[] {authority.toTrustManager()}, null);
    try (var socket =
        (SSLSocket) trust.getSocketFactory().createSocket(endpoint.host(), endpoint.port())) {
      socket.startHandshake();
    }
  }

  private byte[] callEcho(TlsFiles files) {
    try (NettyRpcClient client =
        new NettyRpcClient(new ClusterCredentials("secret", files), threads)) {
      return Futures.awaitResult(client.call(endpoint, ECHO, new byte[1 << 20], 30_000));
    }
  }

  private static X509Bundle createAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private TlsFiles issueFiles(X509Bundle authority) throws Exception {
    X509Bundle node =
        new CertificateBuilder()
            .subject("CN=node")
            .addSanIpAddress(endpoint.host())
            .buildIssuedBy(authority);
    return new TlsFiles(
        writeFile(node.getCertificatePEM()),
        writeFile(node.getPrivateKeyPEM()),
        writeFile(authority.getCertificatePEM()));
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "tls", ".pem"), content);
  }
}
