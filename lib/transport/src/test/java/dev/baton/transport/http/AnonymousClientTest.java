package dev.baton.transport.http;

import static dev.baton.transport.http.Http2Test.DATA;
import static dev.baton.transport.http.Http2Test.END_HEADERS;
import static dev.baton.transport.http.Http2Test.END_STREAM;
import static dev.baton.transport.http.Http2Test.HEADERS;
import static dev.baton.transport.http.Http2Test.SETTINGS;
import static dev.baton.transport.http.Http2Test.writeFrame;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Endpoint;
import dev.baton.common.MemoryPool;
import dev.baton.common.TestPorts;
import dev.baton.transport.NetworkThreads;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Scanner;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients without valid credentials, against a server that also has a client with a key. */
class AnonymousClientTest {
  private static final int PING = 6;
  private static final int STREAM_COUNT = 4_000;
  private static final long BUDGET_BYTES = MemoryPool.CONNECTIONS.limitBytes();

  private final Endpoint endpoint = new Endpoint("127.0.0.1", TestPorts.reservePort());
  private final NetworkThreads threads = new NetworkThreads(1);
  private final HttpServer server =
      HttpServer.start(endpoint, null, threads, MemoryPool.SMALL_RESPONSES);
  private final List<Socket> sockets = new ArrayList<>();
  private Socket authenticated;

  @BeforeEach
  void addRoutes() throws IOException {
    server.addClientIdentifier(head ->
        "key".equals(head.header("authorization")) ? OptionalInt.of(1) : OptionalInt.empty());
    server.addNonBlockingRoute("GET", "/readyz", _ -> HttpResponse.ofJson(200, true));
    server.addRoute("GET", "/open", _ -> HttpResponse.ofJson(200, true));
    server.addRoute(
        "POST", "/length", request -> HttpResponse.ofJson(200, List.of(request.body().length)));
    server.markStarted();
    authenticated = openSocket();
    assertOthersAreServed();
  }

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
    threads.close();
  }

  @Test
  void requestIsAnsweredWithoutAwaitingItsEnd() throws IOException {
    Socket socket = openHttp2();
    socket.setSoTimeout(10_000);
    writeFrame(
        new DataOutputStream(socket.getOutputStream()),
        HEADERS,
        END_HEADERS,
        1,
        encodeHead("/open", "a".repeat(15_000)));

    assertThat(readFrame(socket, DATA)).isEqualTo("true");
  }

  @Test
  void unreadSmallResponsesEndTheirConnection() throws IOException {
    String head = encodeHead("/" + "a".repeat(3_900), "none");
    assertThatThrownBy(
            () -> {
              List<Socket> stalled = new ArrayList<>();
              while (stalled.size() * 3_900L * STREAM_COUNT < BUDGET_BYTES) {
                stalled.add(openHttp2());
                sendStreams(stalled.getLast(), _ -> head, END_STREAM, "");
              }
              for (Socket socket : stalled) {
                exchangePing(socket);
              }
            })
        .isInstanceOfAny(EOFException.class, SocketException.class);
    assertOthersAreServed();
  }

  @Test
  void uploadsUnderManyUnknownKeysTakeNoMemoryFromAKnownKey() throws IOException {
    CompletableFuture<HttpResponse> response = new CompletableFuture<>();
    server.addRoute("GET", "/blocked", _ -> response.join());
    try {
      for (int index = 0; index < 2; index++) {
        sendStreams(
            openHttp2(),
            _ -> encodeHead("/blocked", UUID.randomUUID().toString()),
            0,
            "00".repeat(6_000));
      }
      assertOthersAreServed();
    } finally {
      response.complete(HttpResponse.ofJson(200, true));
    }
  }

  @Test
  void incompleteHeadsEndTheirConnection() throws IOException {
    int fieldCount = 5_000;
    byte[] head = ("GET /open HTTP/1.1\r\n" + "a:b\r\n".repeat(fieldCount)).getBytes(UTF_8);
    Socket first = openSocket();
    first.getOutputStream().write(head);
    for (long heldBytes = 0; heldBytes < BUDGET_BYTES; heldBytes += 100L * fieldCount) {
      openSocket().getOutputStream().write(head);
    }

    assertThatThrownBy(new DataInputStream(first.getInputStream())::readByte)
        .isInstanceOfAny(EOFException.class, SocketException.class);
    assertOthersAreServed();
  }

  @Test
  void handlerNeverTakesADiscardedBodyForAnEmptyOne() throws IOException {
    Socket socket = openSocket();
    socket
        .getOutputStream()
        .write("POST /length HTTP/1.0\r\nContent-Length: 2\r\n\r\n{}".getBytes(UTF_8));

    assertThat(socket.getInputStream()).asString(UTF_8).startsWith("HTTP/1.1 503");
  }

  private void assertOthersAreServed() throws IOException {
    String request =
        "POST /length HTTP/1.1\r\nAuthorization: key\r\nContent-Length: 100000\r\n\r\n";
    authenticated.getOutputStream().write((request + "x".repeat(100_000)).getBytes(UTF_8));
    assertThat(
            new Scanner(authenticated.getInputStream(), UTF_8)
                .findWithinHorizon("\\[\\d+]|\\{.*?}", 0))
        .isEqualTo("[100000]");

    Socket probe = openSocket();
    probe.getOutputStream().write("GET /readyz HTTP/1.0\r\n\r\n".getBytes(UTF_8));
    assertThat(probe.getInputStream()).asString(UTF_8).startsWith("HTTP/1.1 200");
  }

  private Socket openSocket() throws IOException {
    sockets.add(new Socket(endpoint.host(), endpoint.port()));
    sockets.getLast().setSoTimeout(30_000);
    return sockets.getLast();
  }

  private Socket openHttp2() throws IOException {
    Socket socket = openSocket();
    socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(UTF_8));
    writeFrame(new DataOutputStream(socket.getOutputStream()), SETTINGS, 0, 0, "");
    return socket;
  }

  /** Returns once the server has read all streams. Never extends the flow-control window. */
  private static void sendStreams(
      Socket socket, IntFunction<String> head, int flags, String bodyHex) throws IOException {
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    for (int streamId = 1; streamId < 2 * STREAM_COUNT; streamId += 2) {
      writeFrame(output, HEADERS, END_HEADERS | flags, streamId, head.apply(streamId));
      if (!bodyHex.isEmpty()) {
        writeFrame(output, DATA, END_STREAM, streamId, bodyHex);
      }
    }
    output.flush();
    exchangePing(socket);
  }

  private static void exchangePing(Socket socket) throws IOException {
    writeFrame(new DataOutputStream(socket.getOutputStream()), PING, 0, 0, "00".repeat(8));
    readFrame(socket, PING);
  }

  private static String readFrame(Socket socket, int type) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    while (true) {
      int lengthAndType = input.readInt();
      input.skipNBytes(1 + Integer.BYTES);
      String payload = new String(input.readNBytes(lengthAndType >>> 8), UTF_8);
      if ((lengthAndType & 0xff) == type) {
        return payload;
      }
    }
  }

  private static String encodeHead(String path, String key) {
    ByteBuf block = Unpooled.buffer();
    try {
      new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.ALWAYS_SENSITIVE)
          .encodeHeaders(
              1,
              new DefaultHttp2Headers()
                  .method("GET")
                  .scheme("http")
                  .path(path)
                  .add("authorization", key),
              block);
    } catch (Http2Exception e) {
      throw new IllegalArgumentException(e);
    }
    return ByteBufUtil.hexDump(block);
  }
}
