package dev.baton.replica.file;

import dev.baton.common.Json;
import dev.baton.common.StoredFormat;
import java.io.IOException;

/** Reads and replaces the stored {@link Manifest}. */
public final class ManifestFile {
  static final String NAME = "manifest";
  static final String TEMPORARY_NAME = "manifest.tmp";

  private static final StoredFormat FORMAT_1 = new StoredFormat("BMAN", 1);
  private static final StoredFormat FORMAT = new StoredFormat("BMAN", 2);
  private static final int MAX_BYTES = 64 << 20;

  private ManifestFile() {}

  public static Manifest readManifest(ShardDirectory directory) throws IOException {
    String source = directory + "/" + NAME;
    try (ShardDirectory.InputFile input = directory.openFile(NAME)) {
      byte[] stored = new byte[(int) Math.min(input.getSize(), MAX_BYTES)];
      DataFile.readFully(input, source, 0, stored, stored.length);
      return Json.parseStored(FORMAT.unwrapPayload(stored, source), Manifest.class, source);
    }
  }

  /** After an exception, either the old or the new manifest may survive a crash. */
  static void writeManifest(ShardDirectory directory, Manifest manifest) throws IOException {
    try (ShardDirectory.OutputFile output = directory.createFile(TEMPORARY_NAME)) {
      output.appendBytes(
          (manifest.fitsVersion1() ? FORMAT_1 : FORMAT).wrapPayload(Json.toBytes(manifest)));
      output.syncFile();
    }
    directory.renameFile(TEMPORARY_NAME, NAME);
    directory.syncDirectory();
  }
}
