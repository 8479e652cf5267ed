package dev.baton.peers;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Child processes and CPU time. */
final class Processes {
  static final Path DATA_DIRECTORY = Path.of(System.getProperty("peers.data"));

  static {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      failure.printStackTrace();
      System.exit(1);
    });
    Runtime.getRuntime().addShutdownHook(new Thread(Processes::stopChildren));
  }

  private Processes() {}

  static Process startProcess(List<String> command) throws IOException {
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  /** Starts a JVM with this one's options and class path. */
  static Process startJava(String mainClass, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-Xms2g",
            "-Xmx6g",
            "-Xmn768m",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseTransparentHugePages",
            "-XX:+UseParallelGC",
            // The JVM's defaults, in place of the limits that suit Baton.
            "-XX:InlineSmallCode=2500",
            "-XX:MaxInlineLevel=15",
            // As for the log servers of Baton's local cluster.
            "-XX:TieredStopAtLevel=" + (mainClass.startsWith("kafka.") ? 1 : 4),
            "-XX:ActiveProcessorCount=4",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass));
    command.addAll(List.of(arguments));
    return startProcess(command);
  }

  /** Sends one line to {@code process}, and returns its next line. */
  static String exchangeLine(Process process, String line) throws IOException {
    process.outputWriter().append(line).append('\n').flush();
    return requireNonNull(process.inputReader().readLine(), "the child process has exited");
  }

  /** Returns the user and system time of {@code process} and its live descendants. */
  static long readCpuNs(ProcessHandle process) {
    return Stream.concat(Stream.of(process), process.descendants())
        .mapToLong(handle -> handle.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  /**
   * Waits until background merges have ended: a second in which this process and its children use
   * under a tenth of a core.
   */
  static void waitUntilIdle() throws InterruptedException {
    long previousNs;
    do {
      previousNs = readCpuNs(ProcessHandle.current());
      Thread.sleep(1000);
    } while (readCpuNs(ProcessHandle.current()) - previousNs > 100_000_000);
  }

  private static void stopChildren() {
    List<ProcessHandle> children = ProcessHandle.current().descendants().toList();
    children.forEach(ProcessHandle::destroyForcibly);
    children.forEach(child -> child.onExit().completeOnTimeout(child, 2, TimeUnit.SECONDS).join());
  }
}
