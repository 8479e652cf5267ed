import com.sun.nio.file.ExtendedOpenOption;
import java.lang.management.ManagementFactory;

/** Prints the CPU and latency of an append and fsync, with and without the page cache. */
void main(String[] arguments) throws Exception {
  Path directory = Files.createTempDirectory(Path.of(arguments[0]), "write-cost");
  List<Path> files = new ArrayList<>();
  for (int round = 0; round < 3; round++) {
    for (int writeBytes : new int[] {64 << 10, 320 << 10}) {
      for (boolean isDirect : new boolean[] {false, true}) {
        files.add(directory.resolve(Integer.toString(files.size())));
        measureWrites(files.getLast(), writeBytes, isDirect);
      }
    }
  }
  for (Path file : files) {
    Files.delete(file);
  }
  Files.delete(directory);
}

void measureWrites(Path file, int writeBytes, boolean isDirect) throws Exception {
  Set<OpenOption> options =
      new HashSet<>(Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE));
  if (isDirect) {
    options.add(ExtendedOpenOption.DIRECT);
  }
  ByteBuffer buffer = ByteBuffer.allocateDirect(writeBytes + 4096).alignedSlice(4096);
  long[] latenciesUs = new long[200];
  long startCpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  try (FileChannel channel = FileChannel.open(file, options)) {
    for (int index = 0; index < latenciesUs.length; index++) {
      long startNs = System.nanoTime();
      channel.write(buffer.clear().limit(writeBytes));
      channel.force(false);
      latenciesUs[index] = (System.nanoTime() - startNs) / 1_000;
      Thread.sleep(5);
    }
  }
  long cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNs;
  Arrays.sort(latenciesUs);
  System.out.printf(
      "%s, %d KiB: CPU %d us, latency p50 %d us, p99 %d us%n",
      isDirect ? "direct" : "buffered",
      writeBytes >> 10,
      cpuNs / 1_000 / latenciesUs.length,
      latenciesUs[100],
      latenciesUs[197]);
}
