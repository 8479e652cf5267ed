package dev.baton.cli.command;

import dev.baton.bench.BenchmarkListener;
import dev.baton.verify.history.TestEnvironment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import picocli.CommandLine.Help.Ansi;

/**
 * Prints the demo's steps above one status line, which a terminal redraws in place. Thread-safe.
 */
final class DemoDisplay implements BenchmarkListener {
  private static final int BAR_WIDTH = 16;
  private static final String CLEAR_LINE = "\r\033[K";
  private static final int LOG_INTERVAL_SECONDS = 3;

  private final boolean isTerminal = Ansi.AUTO.enabled();
  private final long startNs = System.nanoTime();
  private List<TestEnvironment> environments = List.of();
  private long loggedSecond;
  private int loggedMovedCount;
  private final Runnable finalStep;
  private boolean isSwitchCompleted;

  /** {@code finalStep} runs after the switch, under load. */
  DemoDisplay(Consumer<DemoDisplay> finalStep) {
    this.finalStep = () -> finalStep.accept(this);
  }

  @Override
  public void onSwitchCompleted() {
    synchronized (this) {
      isSwitchCompleted = true;
    }
    finalStep.run();
  }

  @Override
  public synchronized void onMessage(String message) {
    System.out.printf(
        "%s%4d s  %s%n",
        isTerminal ? CLEAR_LINE : "",
        TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs),
        message);
  }

  @Override
  public synchronized void onEnvironments(List<TestEnvironment> created) {
    environments = created;
  }

  @Override
  public synchronized void onProgress(Progress progress) {
    if (isSwitchCompleted && (isTerminal || loggedMovedCount == progress.partitionCount())) {
      return;
    }
    int movedWidth = BAR_WIDTH * progress.movedCount() / progress.partitionCount();
    String status =
        "[%s%s] %d/%d on green, %,d events, %,d refused, %,d queries"
            .formatted(
                colorText("green", "#".repeat(movedWidth)),
                colorText("blue", "-".repeat(BAR_WIDTH - movedWidth)),
                progress.movedCount(),
                progress.partitionCount(),
                progress.load().eventCount(),
                progress.load().refusedCount(),
                progress.queryCount());
    if (isTerminal) {
      System.out.print(CLEAR_LINE + status);
      System.out.flush();
    } else if (progress.movedCount() != loggedMovedCount
        || progress.elapsed().toSeconds() >= loggedSecond + LOG_INTERVAL_SECONDS) {
      loggedMovedCount = progress.movedCount();
      loggedSecond = progress.elapsed().toSeconds();
      onMessage(status);
    }
  }

  synchronized TestEnvironment getLargestEnvironment() {
    return environments.getFirst();
  }

  private static String colorText(String color, String text) {
    return text.isEmpty() ? "" : Ansi.AUTO.string("@|bold," + color + " " + text + "|@");
  }
}
