package dev.baton.bookkeeper.server;

import io.netty.buffer.ByteBuf;
import java.util.PrimitiveIterator;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.ExitCode;
import org.apache.bookkeeper.bookie.LastAddConfirmedUpdateNotification;
import org.apache.bookkeeper.bookie.LedgerStorage;
import org.apache.bookkeeper.bookie.StateManager;
import org.apache.bookkeeper.bookie.UncleanShutdownDetection;
import org.apache.bookkeeper.common.util.Watcher;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;

/**
 * The calls of BookKeeper's server that Baton has no use for: a life cycle, which belongs to {@link
 * EmbeddedBookie}, and the requests that only protocol version 3 can send.
 */
abstract class AbstractBookie implements Bookie, UncleanShutdownDetection {
  /**
   * Returns false: one read-only reply makes a client close its ledger, whereas it tolerates a
   * rejection.
   */
  @Override
  public final boolean isReadOnly() {
    return false;
  }

  @Override
  public final boolean isAvailableForHighPriorityWrites() {
    return true;
  }

  @Override
  public final void start() {}

  @Override
  public final void join() {}

  @Override
  public final int getExitCode() {
    return ExitCode.OK;
  }

  @Override
  public final void registerStartUp() {}

  @Override
  public final void registerCleanShutdown() {}

  @Override
  public final boolean lastShutdownWasUnclean() {
    throw new UnsupportedOperationException();
  }

  @Override
  public final void forceLedger(long ledgerId, WriteCallback callback, Object context) {
    throw new UnsupportedOperationException();
  }

  @Override
  public final void setExplicitLac(
      ByteBuf entry, WriteCallback callback, Object context, byte[] key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public final ByteBuf getExplicitLac(long ledgerId) {
    throw new UnsupportedOperationException();
  }

  @Override
  public final long getTotalDiskSpace() {
    throw new UnsupportedOperationException();
  }

  @Override
  public final long getTotalFreeSpace() {
    throw new UnsupportedOperationException();
  }

  @Override
  public final long readLastAddConfirmed(long ledgerId) {
    throw new UnsupportedOperationException();
  }

  @Override
  public final PrimitiveIterator.OfLong getListOfEntriesOfLedger(long ledgerId) {
    throw new UnsupportedOperationException();
  }

  @Override
  public final boolean waitForLastAddConfirmedUpdate(
      long ledgerId, long previous, Watcher<LastAddConfirmedUpdateNotification> watcher) {
    throw new UnsupportedOperationException();
  }

  @Override
  public final void cancelWaitForLastAddConfirmedUpdate(
      long ledgerId, Watcher<LastAddConfirmedUpdateNotification> watcher) {
    throw new UnsupportedOperationException();
  }

  @Override
  public final StateManager getStateManager() {
    throw new UnsupportedOperationException();
  }

  @Override
  public final LedgerStorage getLedgerStorage() {
    throw new UnsupportedOperationException();
  }
}
