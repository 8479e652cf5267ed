package dev.baton.testing.damage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes reads or fsyncs of chosen files fail in the nodes that start with {@link #getEnvironment}.
 */
final class IoFaults {
  private static final Path SOURCE = Path.of("src/test/c/io-faults.c");

  private final Path library;
  private final Path switchFile;
  private final List<String> syncPatterns = new ArrayList<>();

  /** By inode. An open file keeps its replacement from getting the same inode. */
  private final Map<String, FileChannel> unreadableFiles = new HashMap<>();

  IoFaults(Path directory) throws IOException, InterruptedException {
    library = directory.resolve("io-faults.so");
    switchFile = directory.resolve("io-faults.on");
    Process compiler =
        new ProcessBuilder(
                "cc", "-shared", "-fPIC", "-o", library.toString(), SOURCE.toString(), "-ldl")
            .redirectErrorStream(true)
            .start();
    String output = new String(compiler.getInputStream().readAllBytes(), UTF_8);
    assertThat(compiler.waitFor()).as(output).isZero();
  }

  /** Like a bad sector, the fault follows the file through renames, and ends with its deletion. */
  synchronized void failReads(Path file) throws IOException {
    unreadableFiles.put(Files.getAttribute(file, "unix:ino").toString(), FileChannel.open(file));
    Files.writeString(switchFile, "");
  }

  /** Also fails new files of the same kind, and the temporary files that would replace them. */
  synchronized void failSyncs(StoredFile file) throws IOException {
    syncPatterns.add(
        "/"
            + file.dataDirectory().getFileName()
            + "/"
            + file.getKind().replace(".", "\\.").replace("*", "[^/]+")
            + "(\\.tmp|\\.part)?$");
    Files.writeString(switchFile, "");
  }

  synchronized Map<String, String> getEnvironment() {
    Map<String, String> environment =
        new HashMap<>(
            Map.of("LD_PRELOAD", library.toString(), "IO_FAULT_SWITCH", switchFile.toString()));
    if (!unreadableFiles.isEmpty()) {
      environment.put("IO_FAULT_INODES", "," + String.join(",", unreadableFiles.keySet()) + ",");
    }
    if (!syncPatterns.isEmpty()) {
      environment.put("IO_FAULT_FSYNC", String.join("|", syncPatterns));
    }
    return environment;
  }

  synchronized void clearFaults() throws IOException {
    Files.deleteIfExists(switchFile);
    for (FileChannel file : unreadableFiles.values()) {
      file.close();
    }
    unreadableFiles.clear();
    syncPatterns.clear();
  }
}
