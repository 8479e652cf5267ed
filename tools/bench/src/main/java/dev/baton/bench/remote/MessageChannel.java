package dev.baton.bench.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.common.InvalidInputException;
import dev.baton.common.Json;
import dev.baton.common.Service;
import dev.baton.common.UnavailableException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;

/**
 * JSON messages between two holders of the admin token. A plan contains keys, and client machines
 * have no certificates for TLS, so messages are sealed with AES-GCM. Each direction has its own
 * key, derived by HKDF from the token and both sides' random salts; the nonce counts the messages.
 */
final class MessageChannel implements Service {
  private static final int SALT_BYTES = 16;
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final int HANDSHAKE_TIMEOUT_MS = 10_000;
  private static final int MAX_GREETING_BYTES = 64;
  private static final int MAX_MESSAGE_BYTES = 1 << 28;
  private static final String GREETING = "baton-load-1";

  private final Socket socket;
  private final SecretKey sendKey;
  private final SecretKey receiveKey;
  private long sentCount;
  private long receivedCount;

  /**
   * Throws {@link InvalidInputException} if the peer has another token. The caller closes {@code
   * socket} on failure.
   */
  MessageChannel(Socket socket, String token, boolean isCoordinator) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
    socket.setTcpNoDelay(true);
    byte[] ownSalt = new byte[SALT_BYTES];
    new SecureRandom().nextBytes(ownSalt);
    socket.getOutputStream().write(ownSalt);
    byte[] peerSalt = new byte[SALT_BYTES];
    new DataInputStream(socket.getInputStream()).readFully(peerSalt);
    sendKey = deriveKey(token, ownSalt, peerSalt, isCoordinator);
    receiveKey = deriveKey(token, peerSalt, ownSalt, !isCoordinator);
    sendMessage(GREETING);
    receiveBytes(MAX_GREETING_BYTES, Duration.ofMillis(HANDSHAKE_TIMEOUT_MS));
  }

  void sendMessage(Object message) {
    try {
      byte[] sealed = applyCipher(Cipher.ENCRYPT_MODE, sendKey, sentCount++, Json.toBytes(message));
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(sealed.length);
      output.write(sealed);
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  /** A {@code timeout} of zero is unlimited. */
  <T> T receiveMessage(Class<T> type, Duration timeout) {
    return Json.parse(receiveBytes(MAX_MESSAGE_BYTES, timeout), type);
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] receiveBytes(int maxLength, Duration timeout) {
    try {
      socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
      DataInputStream input = new DataInputStream(socket.getInputStream());
      int length = input.readInt();
      if (length < TAG_BITS / Byte.SIZE || length > maxLength) {
        throw new IOException("invalid message length " + length);
      }
      byte[] sealed = new byte[length];
      input.readFully(sealed);
      return applyCipher(Cipher.DECRYPT_MODE, receiveKey, receivedCount++, sealed);
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  private UnavailableException describeFailure(IOException cause) {
    return new UnavailableException(
        "the connection to " + socket.getRemoteSocketAddress() + " failed: " + cause, cause);
  }

  private byte[] applyCipher(int mode, SecretKey key, long messageIndex, byte[] input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(
          mode,
          key,
          new GCMParameterSpec(
              TAG_BITS, ByteBuffer.allocate(NONCE_BYTES).putLong(messageIndex).array()));
      return cipher.doFinal(input);
    } catch (AEADBadTagException e) {
      throw new InvalidInputException(
          socket.getRemoteSocketAddress() + " does not have the same admin token", e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static SecretKey deriveKey(
      String token, byte[] senderSalt, byte[] receiverSalt, boolean isFromCoordinator) {
    byte[] purpose =
        (GREETING + (isFromCoordinator ? " coordinator" : " generator")).getBytes(UTF_8);
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveKey(
              "AES",
              HKDFParameterSpec.ofExtract()
                  .addIKM(token.getBytes(UTF_8))
                  .addSalt(senderSalt)
                  .addSalt(receiverSalt)
                  .thenExpand(purpose, KEY_BYTES));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
