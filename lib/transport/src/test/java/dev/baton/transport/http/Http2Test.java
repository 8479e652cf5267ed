package dev.baton.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Endpoint;
import dev.baton.common.TestPorts;
import dev.baton.transport.ConnectionMemory;
import dev.baton.transport.NetworkThreads;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.HexFormat;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class Http2Test {
  static final int DATA = 0;
  static final int HEADERS = 1;
  static final int RST_STREAM = 3;
  static final int SETTINGS = 4;
  static final int GOAWAY = 7;
  static final int END_STREAM = 1;
  static final int END_HEADERS = 4;
  private static final String POST_ROOT_HEADERS = "838684";
  private static final String CANCEL = "00000008";

  @Test
  void connectionSurvivesTheCancellationOfAllItsStreams() throws IOException {
    Endpoint endpoint = new Endpoint("127.0.0.1", TestPorts.reservePort());
    try (NetworkThreads threads = new NetworkThreads(1);
        HttpServer server =
            new HttpServer(
                endpoint, null, threads, HttpTimeouts.DEFAULT, 1 << 20, new ConnectionMemory());
        Socket socket = new Socket(endpoint.host(), endpoint.port())) {
      server.addClientIdentifier(_ -> OptionalInt.of(1));
      server.addRoute("POST", "/", _ -> HttpResponse.ofJson(200, true));
      socket.setSoTimeout(30_000);
      DataOutputStream output =
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      output.write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(UTF_8));
      writeFrame(output, SETTINGS, 0, 0, "");
      int streamId = 1;
      for (; streamId < 2 * 4_096; streamId += 2) {
        writeFrame(output, HEADERS, END_HEADERS, streamId, POST_ROOT_HEADERS);
        writeFrame(output, RST_STREAM, 0, streamId, CANCEL);
      }
      writeFrame(output, HEADERS, END_HEADERS | END_STREAM, streamId, POST_ROOT_HEADERS);
      output.flush();
      assertThat(readFirstBody(new DataInputStream(socket.getInputStream()))).isEqualTo("true");
    }
  }

  @Test
  void reconnectionRequestAdmitsAStreamThatWasOnItsWay() throws IOException {
    Endpoint endpoint = new Endpoint("127.0.0.1", TestPorts.reservePort());
    try (NetworkThreads threads = new NetworkThreads(1);
        HttpServer server =
            new HttpServer(
                endpoint, null, threads, HttpTimeouts.DEFAULT, 1 << 20, new ConnectionMemory());
        Socket socket = new Socket(endpoint.host(), endpoint.port())) {
      server.addClientIdentifier(_ -> OptionalInt.of(1));
      server.addRoute("POST", "/", _ -> HttpResponse.ofJson(200, true));
      socket.setSoTimeout(30_000);
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      output.write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(UTF_8));
      writeFrame(output, SETTINGS, 0, 0, "");
      writeFrame(output, HEADERS, END_HEADERS | END_STREAM, 1, POST_ROOT_HEADERS);
      assertThat(readFirstBody(input)).isEqualTo("true");

      server.requestReconnection();

      int lengthAndType = input.readInt();
      assertThat(lengthAndType & 0xff).isEqualTo(GOAWAY);
      input.skipNBytes(1 + Integer.BYTES + (lengthAndType >>> 8));
      writeFrame(output, HEADERS, END_HEADERS | END_STREAM, 3, POST_ROOT_HEADERS);
      assertThat(readFirstBody(input)).isEqualTo("true");
    }
  }

  static void writeFrame(
      DataOutputStream output, int type, int flags, int streamId, String payloadHex)
      throws IOException {
    byte[] payload = HexFormat.of().parseHex(payloadHex);
    output.writeInt((payload.length << 8) | type);
    output.writeByte(flags);
    output.writeInt(streamId);
    output.write(payload);
  }

  private static String readFirstBody(DataInputStream input) throws IOException {
    while (true) {
      int lengthAndType = input.readInt();
      input.skipNBytes(1 + Integer.BYTES);
      byte[] payload = input.readNBytes(lengthAndType >>> 8);
      assertThat(lengthAndType & 0xff).isNotEqualTo(GOAWAY);
      if ((lengthAndType & 0xff) == DATA) {
        return new String(payload, UTF_8);
      }
    }
  }
}
