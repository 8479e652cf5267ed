package dev.baton.cli.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * By name: how often a deployment has deleted a node from the topology. This is a file of its own,
 * because earlier releases refuse unknown keys in {@code baton.yaml}.
 */
public record RemovedNodes(Map<String, Integer> removalCounts) {
  public static final String FILE_NAME = "removed-nodes.yaml";

  public RemovedNodes {
    removalCounts = new TreeMap<>(Validation.requirePresent("removal_counts", removalCounts));
  }

  public static RemovedNodes readFrom(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    return Files.exists(file)
        ? ConfigurationFiles.readYaml(file, RemovedNodes.class)
        : new RemovedNodes(Map.of());
  }

  public RemovedNodes withRemovals(List<String> names) {
    Map<String, Integer> counts = new TreeMap<>(removalCounts);
    names.forEach(name -> counts.merge(name, 1, Integer::sum));
    return new RemovedNodes(counts);
  }

  /** Writes no file before the first removal. */
  public void writeTo(Path directory) throws IOException {
    if (!removalCounts.isEmpty()) {
      ConfigurationFiles.writeYaml(directory.resolve(FILE_NAME), this);
    }
  }
}
