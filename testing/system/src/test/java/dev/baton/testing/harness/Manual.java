package dev.baton.testing.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The examples in the README and in {@code docs}. Page names are relative to the checkout. */
public final class Manual {
  private static final Path CHECKOUT = Path.of("../..");

  private Manual() {}

  public static List<String> listPages() throws IOException {
    try (Stream<Path> files = Files.list(CHECKOUT.resolve("docs"))) {
      return Stream.concat(Stream.of("README.md"), files.map(file -> "docs/" + file.getFileName()))
          .filter(page -> page.endsWith(".md"))
          .sorted()
          .toList();
    }
  }

  /** Returns the content of each code block of {@code language}. */
  public static List<String> listExamples(String page, String language) {
    try {
      return Pattern.compile("```" + language + "\n(.*?) *```", Pattern.DOTALL)
          .matcher(Files.readString(CHECKOUT.resolve(page)))
          .results()
          .map(block -> block.group(1))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
