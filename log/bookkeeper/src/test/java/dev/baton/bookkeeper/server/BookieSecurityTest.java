package dev.baton.bookkeeper.server;

import static dev.baton.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.TestCertificates;
import dev.baton.common.TlsFiles;
import dev.baton.common.UnavailableException;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.TestSegments;
import java.io.DataInputStream;
import java.io.EOFException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class BookieSecurityTest {
  @Test
  void bookiesServeOnlyClientsWithTheSecretAndATrustedCertificate(@TempDir Path directory)
      throws Exception {
    TlsFiles trusted = TestCertificates.createIdentity(directory);
    TlsFiles foreign = TestCertificates.createIdentity(directory);
    try (TestBookies bookies =
        new TestBookies(directory, 3, new ClusterCredentials("secret", trusted))) {
      SegmentStore store = bookies.openStore();
      SegmentId id = TestSegments.createId();
      List<SegmentRecord> appended =
          TestSegments.appendRecords(awaitResult(store.createSegment(id)), 20, 100_000);

      for (ClusterCredentials invalid :
          List.of(
              new ClusterCredentials("wrong", trusted),
              new ClusterCredentials("secret", null),
              new ClusterCredentials(
                  "secret",
                  new TlsFiles(
                      foreign.certificate(), foreign.privateKey(), trusted.caCertificate())),
              new ClusterCredentials(
                  "secret",
                  new TlsFiles(
                      trusted.certificate(), trusted.privateKey(), foreign.caCertificate())))) {
        SegmentStore refused = bookies.openStore("", invalid);
        assertThatThrownBy(() -> TestSegments.readRecords(refused, id, 0, 1))
            .isInstanceOf(UnavailableException.class);
        TestSegments.assertAppendFails(awaitResult(refused.createSegment(TestSegments.createId())));
      }
      assertThat(awaitResult(store.fenceSegment(id))).isEqualTo(20);
      TestSegments.assertReadable(store, id, appended);
    }
  }

  /** The cases are an incomplete frame of 4 MB, and a complete entry. */
  @ParameterizedTest
  @CsvSource({"4000000, 100000", "1000, 1000"})
  void bookieDisconnectsAPeerThatSendsAnEntryBeforeItsToken(
      int declaredBytes, int sentBytes, @TempDir Path directory) throws Exception {
    try (TestBookies bookies = new TestBookies(directory, 3);
        Socket socket = new Socket(bookies.getEndpoint(0).host(), bookies.getEndpoint(0).port())) {
      socket.setSoTimeout(20_000);
      byte[] frame =
          ByteBuffer.allocate(Integer.BYTES + sentBytes)
              .putInt(declaredBytes)
              .putInt(
                  BookieProtocol.PacketHeader.toInt(
                      BookieProtocol.CURRENT_PROTOCOL_VERSION, BookieProtocol.ADDENTRY, (short) 0))
              .array();

      assertThatThrownBy(
              () -> {
                socket.getOutputStream().write(frame);
                new DataInputStream(socket.getInputStream()).readByte();
              })
          .isInstanceOfAny(EOFException.class, SocketException.class);

      SegmentStore store = bookies.openStore();
      SegmentId id = TestSegments.createId();
      TestSegments.assertReadable(
          store, id, TestSegments.appendRecords(awaitResult(store.createSegment(id)), 3, 1 << 20));
    }
  }
}
