package dev.baton.kafka.repair;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.baton.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Kafka's small text files, which may contain any bytes once they are damaged. */
final class TextFiles {
  private TextFiles() {}

  /** Returns an empty string if {@code file} is missing or unreadable. */
  static String readOrEmpty(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }

  static void writeIfChanged(Path file, String content) throws IOException {
    if (!readOrEmpty(file).equals(content)) {
      DurableFiles.replaceFile(file, content.getBytes(ISO_8859_1));
    }
  }
}
