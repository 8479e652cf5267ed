package dev.baton.transport;

import dev.baton.common.MemoryPool;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.Optional;

/**
 * Bounds the memory that the connections of one port hold outside the pools of requests, and closes
 * connections past the bound. Those whose peer has not authenticated have a budget of their own, so
 * they displace only each other. Thread-safe.
 */
public final class ConnectionMemory {
  /** Covers an idle connection's objects. Charges are multiples of it, so they rarely change. */
  private static final int UNIT_BYTES = 4 << 10;

  /** The most that the decoders of a connection retain of incomplete messages. */
  private static final int MAX_RETAINED_INPUT_BYTES = 256 << 10;

  private final EvictingBudget<Account> unauthenticated;
  private final EvictingBudget<Account> authenticated;

  public ConnectionMemory() {
    this(Math.max(16 << 20, MemoryPool.CONNECTIONS.limitBytes()));
  }

  /** {@code maxBytes} applies to each of the two budgets. */
  public ConnectionMemory(long maxBytes) {
    unauthenticated = new EvictingBudget<>(maxBytes);
    authenticated = new EvictingBudget<>(maxBytes);
  }

  /** Charges {@code channel} until it closes. Call it on the channel's thread, before any read. */
  public Account openAccount(Channel channel) {
    Account account = new Account(channel);
    channel.pipeline().addFirst(account);
    channel.closeFuture().addListener(_ -> account.updateCharge());
    account.updateCharge();
    return account;
  }

  /** Returns the account that {@link #openAccount} gave {@code channel}. */
  public static Account getAccount(Channel channel) {
    return channel.pipeline().get(Account.class);
  }

  /** Returns false if all connections are authenticated. */
  boolean evictUnauthenticatedConnection() {
    Optional<Account> evicted = unauthenticated.evictHolder();
    evicted.ifPresent(Account::closeConnection);
    return evicted.isPresent();
  }

  /** The memory of one connection. Owned by the connection's network thread. */
  public final class Account extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private boolean isAuthenticated;
    private volatile boolean isEvicted;
    private long inputBytes;
    private long heldBytes;
    private long chargedBytes;

    private Account(Channel channel) {
      this.channel = channel;
    }

    public boolean isAuthenticated() {
      return isAuthenticated;
    }

    public void markAuthenticated() {
      setCharge(0);
      isAuthenticated = true;
      updateCharge();
    }

    /** Sets what the protocol's handler holds, such as queued requests and unsent responses. */
    public void setHeldBytes(long byteCount) {
      heldBytes = byteCount;
      updateCharge();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (!isAuthenticated) {
        // A decoder retains a whole buffer for the sake of its last byte.
        inputBytes =
            Math.min(MAX_RETAINED_INPUT_BYTES, inputBytes + ((ByteBuf) message).capacity());
        updateCharge();
      }
      if (isEvicted) {
        ReferenceCountUtil.release(message);
      } else {
        context.fireChannelRead(message);
      }
    }

    private void updateCharge() {
      long byteCount = heldBytes + (isAuthenticated ? 0 : UNIT_BYTES + inputBytes);
      setCharge(channel.isOpen() && !isEvicted ? byteCount / UNIT_BYTES * UNIT_BYTES : 0);
    }

    private void setCharge(long byteCount) {
      if (byteCount != chargedBytes) {
        chargedBytes = byteCount;
        (isAuthenticated ? authenticated : unauthenticated)
            .setCharge(this, byteCount)
            .forEach(Account::closeConnection);
      }
    }

    /** Runs on any thread. Skips the handlers of TLS and HTTP/2, which would wait for the peer. */
    private void closeConnection() {
      isEvicted = true;
      ChannelHandlerContext context = channel.pipeline().context(this);
      if (context != null) {
        context.close();
      }
    }
  }
}
