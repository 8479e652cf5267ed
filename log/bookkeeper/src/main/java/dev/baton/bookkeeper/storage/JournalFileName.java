package dev.baton.bookkeeper.storage;

import dev.baton.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names a journal file and its index. Each compaction raises the {@code generation}. */
record JournalFileName(long number, int generation) {
  private static final Pattern PATTERN = Pattern.compile("(\\d+)-(\\d+)\\.journal");

  /**
   * Returns the latest generation of each journal file, in order, and deletes what a crash left.
   */
  static List<JournalFileName> recoverNames(Path directory) throws IOException {
    List<Path> paths;
    try (Stream<Path> listing = Files.list(directory)) {
      paths = listing.toList();
    }
    SortedMap<Long, Integer> generations = new TreeMap<>();
    for (Path path : paths) {
      Matcher matcher = PATTERN.matcher(path.getFileName().toString());
      if (matcher.matches()) {
        generations.merge(
            Long.parseLong(matcher.group(1)), Integer.parseInt(matcher.group(2)), Math::max);
      }
    }
    List<JournalFileName> names =
        generations.entrySet().stream()
            .map(entry -> new JournalFileName(entry.getKey(), entry.getValue()))
            .toList();
    Set<Path> obsolete = new HashSet<>(paths);
    for (JournalFileName name : names) {
      obsolete.remove(name.resolveJournal(directory));
      obsolete.remove(name.resolveIndex(directory));
    }
    for (Path path : obsolete) {
      Files.delete(path);
    }
    DurableFiles.syncPath(directory);
    return names;
  }

  Path resolveJournal(Path directory) {
    return directory.resolve(number + "-" + generation + ".journal");
  }

  Path resolveIndex(Path directory) {
    return directory.resolve(number + "-" + generation + ".index");
  }
}
