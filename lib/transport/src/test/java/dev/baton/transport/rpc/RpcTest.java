package dev.baton.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.ConflictException;
import dev.baton.common.Endpoint;
import dev.baton.common.Futures;
import dev.baton.common.InvalidInputException;
import dev.baton.common.TestPorts;
import dev.baton.common.UnavailableException;
import dev.baton.transport.NetworkThreads;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RpcTest {
  private static final ClusterCredentials CREDENTIALS = new ClusterCredentials("secret", null);
  private static final RpcMethod<byte[], byte[]> ECHO =
      new RpcMethod<>("test.echo", Codec.BYTES, Codec.BYTES);
  private static final RpcMethod<Integer, Integer> NUMBER =
      RpcMethod.ofJson("test.number", Integer.class, Integer.class);
  private static final long TIMEOUT_MS = 30_000;

  private final NetworkThreads threads = new NetworkThreads(2);
  private final Endpoint endpoint = new Endpoint("127.0.0.1", TestPorts.reservePort());
  private final RpcServer server = RpcServer.start(endpoint, CREDENTIALS, threads);
  private final NettyRpcClient client = new NettyRpcClient(CREDENTIALS, threads);

  @AfterEach
  void stopServices() {
    client.close();
    server.close();
    threads.close();
  }

  @Test
  void echoesConcurrentPayloadsOfEverySize() {
    server.addMethod(ECHO, CompletableFuture::completedFuture);
    Random random = new Random(1);
    List<byte[]> requests = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      requests.add(new byte[i == 200 ? 40 << 20 : random.nextInt(1 << random.nextInt(20))]);
      random.nextBytes(requests.getLast());
    }
    List<byte[]> replies =
        Futures.collectAll(
                requests.stream()
                    .map(request -> client.call(endpoint, ECHO, request, TIMEOUT_MS))
                    .toList())
            .join();
    for (int i = 0; i < requests.size(); i++) {
      assertThat(Arrays.mismatch(replies.get(i), requests.get(i))).isEqualTo(-1);
    }
  }

  @Test
  void deliversCallsInOrder() {
    List<Integer> received = new CopyOnWriteArrayList<>();
    server.addMethod(
        NUMBER,
        number -> {
          received.add(number);
          return CompletableFuture.completedFuture(number);
        });
    List<Integer> sent = IntStream.range(0, 3_000).boxed().toList();
    Futures.collectAll(
            sent.stream().map(number -> client.call(endpoint, NUMBER, number, TIMEOUT_MS)).toList())
        .join();
    assertThat(received).isEqualTo(sent);
  }

  @Test
  void keepsTheTypeOfFinalFailures() {
    assertThatThrownBy(() -> callNumber(0))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("test.number");
    List<RuntimeException> failures =
        List.of(
            new InvalidInputException("invalid"),
            new ConflictException("conflict"),
            new IllegalStateException("bug"));
    server.addMethod(
        NUMBER,
        index -> {
          throw failures.get(index);
        });
    assertThatThrownBy(() -> callNumber(0))
        .isInstanceOf(InvalidInputException.class)
        .hasMessage("invalid");
    assertThatThrownBy(() -> callNumber(1)).isInstanceOf(ConflictException.class);
    assertThatThrownBy(() -> callNumber(2)).isInstanceOf(UnavailableException.class);
  }

  @Test
  void slowCallSurvivesTheTimeoutOfAnother() {
    server.addMethod(
        NUMBER,
        delayMs ->
            new CompletableFuture<Integer>()
                .completeOnTimeout(delayMs, delayMs, TimeUnit.MILLISECONDS));
    CompletableFuture<Integer> slow = client.call(endpoint, NUMBER, 2_500, TIMEOUT_MS);
    assertThatThrownBy(() -> client.call(endpoint, NUMBER, 60_000, 50).join())
        .hasMessageContaining("timed out");
    assertThat(slow.join()).isEqualTo(2_500);
  }

  @Test
  void reconnectsAfterServerRestart() {
    server.addMethod(NUMBER, CompletableFuture::completedFuture);
    assertThat(callNumber(1)).isEqualTo(1);
    server.close();
    assertThatThrownBy(() -> callNumber(2)).isInstanceOf(UnavailableException.class);
    try (RpcServer restarted = RpcServer.start(endpoint, CREDENTIALS, threads)) {
      restarted.addMethod(NUMBER, CompletableFuture::completedFuture);
      assertThat(callNumber(3)).isEqualTo(3);
    }
  }

  @Test
  void closedPortIsReportedAsARefusal() {
    server.close();

    assertThatThrownBy(() -> callNumber(1)).isInstanceOf(ConnectionRefusedException.class);
  }

  @Test
  void keepsTheConnectionToAPeerThatIsOnlyStalled() {
    server.close();
    try (NetworkThreads serverThread = new NetworkThreads(1);
        RpcServer stalled = RpcServer.start(endpoint, CREDENTIALS, serverThread)) {
      // Blocking the server's only thread also stops its keep-alives.
      stalled.addMethod(
          NUMBER,
          delayMs ->
              CompletableFuture.completedFuture(
                  new CompletableFuture<Integer>()
                      .completeOnTimeout(delayMs, delayMs, TimeUnit.MILLISECONDS)
                      .join()));
      CompletableFuture<Integer> slow = client.call(endpoint, NUMBER, 3_000, TIMEOUT_MS);
      assertThatThrownBy(() -> client.call(endpoint, NUMBER, 0, 500).join())
          .hasMessageContaining("timed out");
      assertThat(slow.join()).isEqualTo(3_000);
    }
  }

  @Test
  void refusesAnotherSecret() {
    server.addMethod(NUMBER, CompletableFuture::completedFuture);
    try (NettyRpcClient other =
        new NettyRpcClient(new ClusterCredentials("other", null), threads)) {
      assertThatThrownBy(() -> other.call(endpoint, NUMBER, 1, TIMEOUT_MS).join())
          .hasMessageContaining("different cluster secret");
    }
  }

  @Test
  void runsNoRequestAfterAWrongProof() throws IOException {
    AtomicInteger callCount = new AtomicInteger();
    server.addMethod(NUMBER, _ -> CompletableFuture.completedFuture(callCount.incrementAndGet()));
    byte[] hello = Handshake.createHello(NUMBER.name());
    ByteBuffer frames = ByteBuffer.allocate(200);
    frames.putInt(hello.length).put(Frame.HANDSHAKE).putInt(0).put(hello);
    frames.putInt(32).put(Frame.HANDSHAKE).putInt(0).put(new byte[32]);
    frames.putInt(1).put(Frame.REQUEST).putInt(0).put((byte) '1');
    assertThat(exchangeBytes(frames)).as("only the challenge").hasSize(Frame.HEADER_BYTES + 48);
    assertThat(callCount).hasValue(0);
  }

  @Test
  void refusesALargeFrameBeforeTheHandshake() throws IOException {
    assertThat(exchangeBytes(ByteBuffer.allocate(9).putInt(1 << 20).put(Frame.HANDSHAKE).putInt(0)))
        .isEmpty();
  }

  private byte[] exchangeBytes(ByteBuffer request) throws IOException {
    try (Socket socket = new Socket(endpoint.host(), endpoint.port())) {
      socket.setSoTimeout(8_000);
      socket.getOutputStream().write(request.array(), request.arrayOffset(), request.position());
      return socket.getInputStream().readAllBytes();
    }
  }

  private int callNumber(int number) {
    return Futures.awaitResult(client.call(endpoint, NUMBER, number, TIMEOUT_MS));
  }
}
