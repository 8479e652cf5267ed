package dev.baton.bookkeeper.storage;

import dev.baton.bookkeeper.client.StoredEntry;
import dev.baton.common.DurableFiles;
import dev.baton.common.UnavailableException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Indexes, rewrites and deletes the journal's complete files. One thread at a time uses it. */
final class JournalFiles {
  private static final Logger LOG = LoggerFactory.getLogger(JournalFiles.class);
  private static final int WRITE_BUFFER_BYTES = 256 << 10;

  private final Path directory;
  private final EntryIndex index;
  private final JournalReader reader;
  private final JournalInventory inventory;

  /** Files that have left the index, but not the disk. */
  private final List<JournalFile> obsoleteFiles = new ArrayList<>();

  JournalFiles(Path directory, EntryIndex index, JournalReader reader, JournalInventory inventory) {
    this.directory = directory;
    this.index = index;
    this.reader = reader;
    this.inventory = inventory;
  }

  /** Maintains the files below {@code fileNumber}. A failed rewrite does not stop the others. */
  void maintainFiles(long fileNumber, long nowMs, EntrySource source) throws IOException {
    List<JournalFile> deadFiles = index.listFiles(fileNumber, JournalFile::isDead);
    deadFiles.forEach(index::removeFile);
    obsoleteFiles.addAll(deadFiles);
    deleteObsoleteFiles(fileNumber);
    writeIndexFiles(fileNumber);
    for (JournalFile file : index.listFiles(fileNumber, file -> file.isRewriteDue(nowMs))) {
      try {
        rewriteFile(file, source);
        obsoleteFiles.add(file);
        deleteObsoleteFiles(fileNumber);
      } catch (ClosedByInterruptException e) {
        throw e;
      } catch (IOException | UnavailableException e) {
        LOG.warn("Cannot rewrite {}: {}", file.name.resolveJournal(directory), e.getMessage());
        file.postponeRewrite(nowMs, String.valueOf(e.getMessage()));
      }
    }
  }

  void writeManifest(long fileNumber) throws IOException {
    inventory.writeManifest(index.countEntriesByFile(fileNumber), fileNumber);
  }

  void writeIndexFiles(long fileNumber) throws IOException {
    for (JournalFile file :
        index.listFiles(fileNumber, file -> !file.hasIndexFile && !file.hasUnknownEntries)) {
      writeIndexFile(file.name, index.exportRuns(file));
      index.markIndexed(file);
    }
  }

  private void writeIndexFile(JournalFileName name, List<IndexFile.Run> runs) throws IOException {
    IndexFile.writeRuns(name.resolveIndex(directory), runs);
    reader.cacheIndexFile(name, runs);
  }

  /** Copies the live entries to the next generation, which both compacts and repairs the file. */
  private void rewriteFile(JournalFile file, EntrySource source) throws IOException {
    JournalFileName successor = new JournalFileName(file.name.number(), file.name.generation() + 1);
    Path path = successor.resolveJournal(directory);
    Path temporary = path.resolveSibling(path.getFileName() + ".tmp");
    try {
      List<IndexFile.Run> runs = copyLiveEntries(file, source, temporary);
      DurableFiles.syncPath(temporary);
      writeIndexFile(successor, runs);
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
      // The successor must not be written twice, so it is in use even if the next fsync fails.
      index.replaceFile(file, successor, runs);
      DurableFiles.syncPath(directory);
    } finally {
      Files.deleteIfExists(temporary);
    }
    if (file.damage != null) {
      LOG.info("Replaced the damaged file {} with {}", file.name.resolveJournal(directory), path);
    }
  }

  private List<IndexFile.Run> copyLiveEntries(JournalFile file, EntrySource source, Path target)
      throws IOException {
    EntryIndex copies = new EntryIndex();
    ByteBuf entry = Unpooled.buffer();
    try (DataOutputStream output =
        new DataOutputStream(
            new BufferedOutputStream(Files.newOutputStream(target), WRITE_BUFFER_BYTES))) {
      output.write(JournalFormat.createHeader());
      for (EntryIndex.Lookup lookup : index.listLiveRuns(file)) {
        for (long offset = lookup.run().firstOffset; offset < lookup.endOffset(); offset++) {
          if (readOrFetchEntry(lookup, offset, source, entry)) {
            int length = entry.readableBytes();
            int frameEnd = output.size() + JournalFormat.measureFrame(length);
            output.writeInt(length);
            copies.addEntry(
                file.name,
                lookup.run().ledgerId,
                offset,
                new EntryRun.Location(output.size(), length));
            entry.readBytes(output, length);
            output.write(new byte[frameEnd - output.size()]);
          }
        }
      }
    }
    return copies.exportRuns(copies.addFile(file.name));
  }

  /** Returns false if the entry is damaged and not needed. */
  private boolean readOrFetchEntry(
      EntryIndex.Lookup lookup, long offset, EntrySource source, ByteBuf target)
      throws IOException {
    EntryRun.Location location = reader.locateEntry(lookup, offset);
    try {
      reader.readEntry(lookup.run(), offset, location, target);
      return true;
    } catch (ClosedByInterruptException e) {
      throw e;
    } catch (IOException _) {
      Optional<StoredEntry> copy = source.fetchEntry(lookup.run().ledgerId, offset);
      copy.ifPresent(
          entry -> target.clear().writeBytes(entry.header()).writeBytes(entry.payload()));
      return copy.isPresent();
    }
  }

  /** The manifest goes first, because a listed file that is missing proves a loss. */
  private void deleteObsoleteFiles(long fileNumber) throws IOException {
    writeManifest(fileNumber);
    for (JournalFile file : obsoleteFiles) {
      // An index without its journal file is evidence of a loss.
      Files.deleteIfExists(file.name.resolveIndex(directory));
      Files.deleteIfExists(file.name.resolveJournal(directory));
      reader.evictIndexFile(file.name);
    }
    obsoleteFiles.clear();
  }
}
