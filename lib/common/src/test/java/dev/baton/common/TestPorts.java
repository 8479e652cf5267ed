package dev.baton.common;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Reserves loopback ports below the ephemeral range for the life of this JVM. A block belongs to
 * whichever process listens on its first port, so concurrent test JVMs never share one.
 */
public final class TestPorts {
  /** The number of usable ports in a block. */
  public static final int BLOCK_SIZE = 99;

  private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();
  private static int nextBlock =
      Integer.parseInt(System.getenv().getOrDefault("BATON_TEST_BASE_PORT", "12000"));
  private static int nextPort;
  private static int blockEnd;

  private TestPorts() {}

  /** Returns the first of {@link #BLOCK_SIZE} consecutive ports. */
  public static synchronized int reserveBlock() {
    while (true) {
      int port = nextBlock;
      nextBlock += BLOCK_SIZE + 1;
      try {
        RESERVATIONS.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
        return RESERVATIONS.getLast().getLocalPort() + 1;
      } catch (IOException _) {
        // Another process holds this block.
      }
    }
  }

  /** Returns one port. */
  public static synchronized int reservePort() {
    if (nextPort == blockEnd) {
      nextPort = reserveBlock();
      blockEnd = nextPort + BLOCK_SIZE;
    }
    return nextPort++;
  }
}
