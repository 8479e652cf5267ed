package dev.baton.bookkeeper.client;

import com.google.common.collect.Iterables;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.common.util.OrderedExecutor;
import org.apache.bookkeeper.common.util.ThreadBoundExecutor;
import org.apache.bookkeeper.stats.NullStatsLogger;

/**
 * Presents a client's network thread as a worker thread of BookKeeper. In a client with one such
 * thread, neither an append nor its replies pass between threads. The network thread's owner stops
 * it.
 */
final class ClientThread extends AbstractExecutorService implements ThreadBoundExecutor {
  private final EventLoop loop;

  private ClientThread(EventLoop loop) {
    this.loop = loop;
  }

  static OrderedExecutor createWorkerPool(EventLoopGroup threads) {
    return new OrderedExecutor(
        "bookkeeper",
        Iterables.size(threads),
        Executors.defaultThreadFactory(),
        NullStatsLogger.INSTANCE,
        false,
        false,
        Long.MAX_VALUE,
        OrderedExecutor.NO_TASK_LIMIT,
        false,
        false) {
      @Override
      protected ExecutorService createSingleThreadExecutor(ThreadFactory factory) {
        return new ClientThread(threads.next());
      }
    };
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public boolean isCurrentThread() {
    return loop.inEventLoop();
  }

  @Override
  public void executeOrRun(Runnable task) {
    if (isCurrentThread()) {
      task.run();
    } else {
      execute(task);
    }
  }

  @Override
  public void shutdown() {}

  @Override
  public List<Runnable> shutdownNow() {
    return List.of();
  }

  @Override
  public boolean isShutdown() {
    return loop.isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return loop.isTerminated();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return true;
  }
}
