package dev.baton.transport.rpc;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.transport.ConnectionErrors;
import dev.baton.transport.ConnectionMemory;
import dev.baton.transport.TlsContexts;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Serves the calls of one method from one peer. */
final class ServerConnection extends FrameHandler {

  private final Handshake handshake;
  private final BiFunction<String, byte[], CompletableFuture<byte[]>> dispatcher;
  private byte[] hello = {};
  private byte @Nullable [] challenge;
  private String methodName = "";
  private int activeCallCount;
  private boolean isKeepAliveScheduled;
  private boolean hasUnansweredBytes;

  ServerConnection(
      Handshake handshake, BiFunction<String, byte[], CompletableFuture<byte[]>> dispatcher) {
    this.handshake = handshake;
    this.dispatcher = dispatcher;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context
        .executor()
        .schedule(
            () -> {
              if (!isAuthenticated()) {
                context.close();
              }
            },
            TlsContexts.HANDSHAKE_TIMEOUT_MS,
            TimeUnit.MILLISECONDS);
  }

  @Override
  void onBytesReceived(Channel channel) {
    hasUnansweredBytes = true;
    scheduleKeepAlive(channel);
  }

  @Override
  void onHandshake(Channel channel, byte[] payload) {
    if (challenge == null) {
      methodName = Handshake.readMethodName(payload);
      hello = payload;
      challenge = handshake.createChallenge(hello);
      FrameWriter.sendHandshake(channel, challenge);
    } else {
      handshake.verifyAnswer(hello, challenge, payload);
      markAuthenticated(channel);
      ConnectionMemory.getAccount(channel).markAuthenticated();
    }
  }

  @Override
  void onFrame(Channel channel, Frame request) {
    if (request.type() == Frame.KEEP_ALIVE) {
      return;
    }
    int callId = request.callId();
    activeCallCount++;
    dispatcher
        .apply(methodName, request.payload())
        .whenComplete((payload, failure) -> {
          Frame reply =
              failure == null
                  ? new Frame(Frame.REPLY, callId, payload)
                  : Frame.ofFailure(callId, Futures.unwrapCause(failure));
          channel.eventLoop().execute(() -> sendReply(reply));
        });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ConnectionErrors.closeConnection(context, cause);
  }

  private void sendReply(Frame reply) {
    activeCallCount--;
    hasUnansweredBytes = false;
    if (writer.isFull() || reply.payload().length > Frame.MAX_PAYLOAD_BYTES) {
      String message =
          "a %s reply of %d bytes does not fit the send queue"
              .formatted(methodName, reply.payload().length);
      writer.sendFrame(Frame.ofFailure(reply.callId(), new UnavailableException(message)));
    } else {
      writer.sendFrame(reply);
    }
  }

  private void scheduleKeepAlive(Channel channel) {
    if (!isKeepAliveScheduled) {
      isKeepAliveScheduled = true;
      channel
          .eventLoop()
          .schedule(
              () -> sendKeepAlive(channel), Frame.KEEP_ALIVE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void sendKeepAlive(Channel channel) {
    isKeepAliveScheduled = false;
    if (channel.isOpen() && (activeCallCount > 0 || hasUnansweredBytes)) {
      hasUnansweredBytes = false;
      if (channel.isWritable()) {
        writer.sendFrame(Frame.KEEP_ALIVE_FRAME);
      }
      scheduleKeepAlive(channel);
    }
  }
}
