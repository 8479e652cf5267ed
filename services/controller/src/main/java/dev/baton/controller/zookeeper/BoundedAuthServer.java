package dev.baton.controller.zookeeper;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;

/**
 * Refuses a large token from a peer that has not authenticated. ZooKeeper would allocate any
 * declared length up to twice {@link ZooKeeperConfiguration#MAX_PACKET_BYTES}, on each of 20
 * threads.
 */
final class BoundedAuthServer implements QuorumAuthServer {
  private static final int MAX_TOKEN_BYTES = 8 << 10;

  /** A packet starts with a magic number, a status and the length of its token. */
  private static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private final QuorumAuthServer delegate;

  private BoundedAuthServer(QuorumAuthServer delegate) {
    this.delegate = delegate;
  }

  /** Wraps the authenticator that {@link QuorumPeer#initialize} created, which has no setter. */
  static void wrapAuthServer(QuorumPeer peer) {
    try {
      Field field = QuorumPeer.class.getDeclaredField("authServer");
      field.setAccessible(true);
      field.set(peer, new BoundedAuthServer((QuorumAuthServer) field.get(peer)));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot set QuorumPeer.authServer", e);
    }
  }

  @Override
  public void authenticate(Socket socket, DataInputStream input) throws IOException {
    delegate.authenticate(socket, new DataInputStream(new CheckedPackets(input)));
  }

  @Override
  public void shutdown() {
    delegate.shutdown();
  }

  /** Checks each packet's header before its first byte is read, and reads nothing beyond it. */
  @SuppressWarnings("InputStreamSlowMultibyteRead") // A login has a few hundred bytes.
  private static final class CheckedPackets extends InputStream {
    private final DataInputStream input;
    private ByteBuffer packet = ByteBuffer.allocate(0);

    CheckedPackets(DataInputStream input) {
      this.input = input;
    }

    @Override
    public int read() throws IOException {
      if (!packet.hasRemaining()) {
        long magic = input.readLong();
        int status = input.readInt();
        int tokenBytes = input.readInt();
        if (tokenBytes > MAX_TOKEN_BYTES) {
          throw new IOException("token length " + tokenBytes + " exceeds " + MAX_TOKEN_BYTES);
        }
        byte[] token = new byte[Math.max(0, tokenBytes)];
        input.readFully(token);
        packet =
            ByteBuffer.allocate(HEADER_BYTES + token.length)
                .putLong(magic)
                .putInt(status)
                .putInt(tokenBytes)
                .put(token)
                .flip();
      }
      return Byte.toUnsignedInt(packet.get());
    }

    /** ZooKeeper marks only the start of the first packet. */
    @Override
    public void reset() {
      packet.rewind();
    }
  }
}
