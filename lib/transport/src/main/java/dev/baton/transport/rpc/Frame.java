package dev.baton.transport.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.common.ConflictException;
import dev.baton.common.InvalidInputException;
import dev.baton.common.UnavailableException;
import java.util.Objects;

/** The unit on an RPC connection. */
record Frame(byte type, int callId, byte[] payload) {
  static final byte HANDSHAKE = 0;
  static final byte REQUEST = 1;
  static final byte REPLY = 2;
  static final byte KEEP_ALIVE = 3;
  private static final byte INVALID_INPUT = 4;
  private static final byte CONFLICT = 5;
  private static final byte UNAVAILABLE = 6;

  static final int HEADER_BYTES = 9;
  static final int MAX_PAYLOAD_BYTES = 128 << 20;
  static final long KEEP_ALIVE_INTERVAL_MS = 500;
  static final Frame KEEP_ALIVE_FRAME = new Frame(KEEP_ALIVE, 0, new byte[0]);

  /** Returns the reply for a call whose handler failed with {@code cause}. */
  static Frame ofFailure(int callId, Throwable cause) {
    byte type =
        switch (cause) {
          case InvalidInputException _ -> INVALID_INPUT;
          case ConflictException _ -> CONFLICT;
          default -> UNAVAILABLE;
        };
    String message = Objects.requireNonNullElseGet(cause.getMessage(), cause::toString);
    return new Frame(type, callId, message.getBytes(UTF_8));
  }

  /** Reverses {@link #ofFailure}. */
  RuntimeException toFailure() {
    String message = new String(payload, UTF_8);
    return switch (type) {
      case INVALID_INPUT -> new InvalidInputException(message);
      case CONFLICT -> new ConflictException(message);
      default -> new UnavailableException(message);
    };
  }

  int sizeBytes() {
    return HEADER_BYTES + payload.length;
  }
}
