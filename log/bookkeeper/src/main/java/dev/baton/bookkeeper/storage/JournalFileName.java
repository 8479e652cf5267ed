package dev.baton.bookkeeper.storage;

import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a journal file and its index. Each rewrite raises the {@code generation}. */
record JournalFileName(long number, int generation) {
  private static final Pattern PATTERN =
      Pattern.compile("(\\d{1,11})-(\\d{1,9})\\.(journal|index)(\\.tmp)?");

  /** Returns the name of a journal file, an index file, or a temporary file of either. */
  static Optional<JournalFileName> parsePath(Path path) {
    Matcher matcher = PATTERN.matcher(path.getFileName().toString());
    return matcher.matches()
        ? Optional.of(
            new JournalFileName(
                Long.parseLong(matcher.group(1)), Integer.parseInt(matcher.group(2))))
        : Optional.empty();
  }

  Path resolveJournal(Path directory) {
    return directory.resolve(number + "-" + generation + ".journal");
  }

  Path resolveIndex(Path directory) {
    return directory.resolve(number + "-" + generation + ".index");
  }
}
