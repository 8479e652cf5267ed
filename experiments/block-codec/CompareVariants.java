import java.lang.management.ManagementFactory;

static final int WARM_UP_PASS_COUNT = 25;
static final int PASS_COUNT = 31;

/** One build of the block classes and of BlockBenchmark, in its own class loader. */
record Variant(String name, Object benchmark) {
  Object callMethod(String methodName, Object argument) throws Exception {
    Method method =
        Stream.of(benchmark.getClass().getDeclaredMethods())
            .filter(candidate -> candidate.getName().equals(methodName))
            .findFirst()
            .orElseThrow();
    method.setAccessible(true);
    return method.invoke(benchmark, argument);
  }
}

final Map<String, List<Double>> samples = new LinkedHashMap<>();

/**
 * Times variants alternately on one thread, so that other load on the machine affects them alike.
 * The arguments are a batch size, then one directory of classes for each variant.
 */
void main(String[] arguments) throws Exception {
  int batchSize = Integer.parseInt(arguments[0]);
  Map<Variant, List<?>> requests = new LinkedHashMap<>();
  for (String directory : List.of(arguments).subList(1, arguments.length)) {
    Variant variant = loadVariant(Path.of(directory));
    requests.put(variant, (List<?>) variant.callMethod("generateRequests", batchSize));
  }
  for (int pass = 0; pass < WARM_UP_PASS_COUNT + PASS_COUNT; pass++) {
    for (var entry : requests.entrySet()) {
      Variant variant = entry.getKey();
      double eventCount = (double) entry.getValue().size() * batchSize;
      Object blocks = measureCall(variant, "build", "buildBlocks", entry.getValue(), eventCount);
      measureCall(variant, "scan", "scanBlocks", blocks, eventCount);
      Object groups = measureCall(variant, "merge", "mergeBlocks", blocks, eventCount);
      measureCall(variant, "group_scan", "scanBlocks", groups, eventCount);
      addSample(variant, "bytes", (long) variant.callMethod("sumLengths", blocks) / eventCount);
      addSample(
          variant, "group_bytes", (long) variant.callMethod("sumLengths", groups) / eventCount);
    }
  }
  IO.println("Per event, in CPU nanoseconds or bytes: median (worst) of " + PASS_COUNT + " passes");
  for (Variant variant : requests.keySet()) {
    StringBuilder line = new StringBuilder("%-10s".formatted(variant.name()));
    samples.forEach((key, values) -> {
      if (key.startsWith(variant.name() + " ")) {
        List<Double> sorted = values.stream().skip(WARM_UP_PASS_COUNT).sorted().toList();
        line.append(key.substring(variant.name().length()))
            .append(" %.0f (%.0f) ".formatted(sorted.get(PASS_COUNT / 2), sorted.getLast()));
      }
    });
    IO.println(line);
  }
}

Variant loadVariant(Path directory) throws Exception {
  List<URL> classPath = new ArrayList<>(List.of(directory.toUri().toURL()));
  for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
    if (entry.contains("baton-block")) {
      throw new IllegalArgumentException("the class path must not contain " + entry);
    }
  }
  var loader =
      new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getSystemClassLoader());
  Constructor<?> constructor = loader.loadClass("BlockBenchmark").getDeclaredConstructor();
  constructor.setAccessible(true);
  return new Variant(directory.getFileName().toString(), constructor.newInstance());
}

Object measureCall(Variant variant, String label, String method, Object input, double eventCount)
    throws Exception {
  long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  Object output = variant.callMethod(method, input);
  long elapsedNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
  addSample(variant, label, elapsedNs / eventCount);
  return output;
}

void addSample(Variant variant, String label, double value) {
  samples.computeIfAbsent(variant.name() + " " + label, _ -> new ArrayList<>()).add(value);
}
