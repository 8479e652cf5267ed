package dev.baton.bookkeeper.storage;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.baton.bookkeeper.client.StoredEntry;
import dev.baton.common.CorruptDataException;
import dev.baton.common.DurableFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads, reads, indexes, compacts and deletes the journal's files. Reads are thread-safe; one
 * thread at a time does the rest.
 */
final class JournalFiles {
  private static final Logger LOG = LoggerFactory.getLogger(JournalFiles.class);
  private static final int MAX_CACHED_LOCATION_COUNT = 2 << 20;
  private static final int LOCATIONS_PER_RUN_OBJECT = 12;

  private final Path directory;
  private final EntryIndex index;
  private final Cache<JournalFileName, List<IndexFile.Run>> indexFiles =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_LOCATION_COUNT)
          .<JournalFileName, List<IndexFile.Run>>weigher((_, runs) ->
              runs.stream().mapToInt(run -> LOCATIONS_PER_RUN_OBJECT + run.entryCount()).sum())
          .build();

  JournalFiles(Path directory, EntryIndex index) {
    this.directory = directory;
    this.index = index;
  }

  /** Fills the index from the disk, and returns the first unused file number. */
  long loadFiles() throws IOException {
    List<JournalFileName> names = JournalFileName.recoverNames(directory);
    for (JournalFileName name : names) {
      try {
        index.addIndexedFile(name, IndexFile.readRuns(name.resolveIndex(directory)));
      } catch (NoSuchFileException _) {
        scanFile(name);
      } catch (CorruptDataException e) {
        LOG.warn("Rebuilding an index: {}", e.getMessage());
        scanFile(name);
      }
    }
    return names.isEmpty() ? 0 : names.getLast().number() + 1;
  }

  /** Returns the locations of a run whose file has an index file. */
  ByteBuffer readLocations(EntryRun run) throws IOException {
    List<IndexFile.Run> runs = indexFiles.getIfPresent(run.file.name);
    if (runs == null) {
      runs = IndexFile.readRuns(run.file.name.resolveIndex(directory));
      indexFiles.put(run.file.name, runs);
    }
    return runs.get(run.ordinal).locations();
  }

  void readEntry(JournalFileName name, EntryRun.Location location, ByteBuf target)
      throws IOException {
    try (FileChannel file = FileChannel.open(name.resolveJournal(directory))) {
      int readBytes = 0;
      while (readBytes < location.length()) {
        int byteCount =
            target.writeBytes(
                file, (long) location.position() + readBytes, location.length() - readBytes);
        if (byteCount < 0) {
          throw new EOFException(name.resolveJournal(directory) + " ends before " + location);
        }
        readBytes += byteCount;
      }
    }
  }

  /**
   * Deletes, indexes and compacts the files below {@code fileNumber}. Deleting needs no free space.
   */
  void maintainFiles(long fileNumber, long nowMs) throws IOException {
    for (JournalFile file : index.listFiles(fileNumber, JournalFile::isDead)) {
      deleteFile(file);
    }
    writeIndexFiles(fileNumber);
    for (JournalFile file : index.listFiles(fileNumber, file -> file.isCompactionDue(nowMs))) {
      compactFile(file);
    }
  }

  void writeIndexFiles(long fileNumber) throws IOException {
    for (JournalFile file : index.listFiles(fileNumber, file -> !file.hasIndexFile)) {
      List<IndexFile.Run> runs = index.exportRuns(file);
      IndexFile.writeRuns(file.name.resolveIndex(directory), runs);
      indexFiles.put(file.name, runs);
      index.markIndexed(file);
    }
  }

  private void scanFile(JournalFileName name) throws IOException {
    // An add of an entry that is found here is acknowledged without another write.
    DurableFiles.syncPath(name.resolveJournal(directory));
    index.addFile(name);
    JournalFormat.scanFile(
        name.resolveJournal(directory),
        (entry, position) ->
            index.addEntry(
                name,
                StoredEntry.getLedgerId(entry),
                StoredEntry.getOffset(entry),
                new EntryRun.Location(position, entry.readableBytes())));
  }

  private void compactFile(JournalFile file) throws IOException {
    ByteBuf content = Unpooled.buffer().writeBytes(JournalFormat.createHeader());
    List<IndexFile.Run> copies = new ArrayList<>();
    for (EntryRun run : index.listLiveRuns(file)) {
      copies.add(copyRun(run, content));
    }
    JournalFileName successor = new JournalFileName(file.name.number(), file.name.generation() + 1);
    IndexFile.writeRuns(successor.resolveIndex(directory), copies);
    DurableFiles.replaceFile(successor.resolveJournal(directory), ByteBufUtil.getBytes(content));
    index.addIndexedFile(successor, copies);
    deleteFile(file);
  }

  private IndexFile.Run copyRun(EntryRun run, ByteBuf content) throws IOException {
    ByteBuffer locations = readLocations(run);
    ByteBuffer copiedLocations = ByteBuffer.allocate(locations.limit());
    for (int entryIndex = 0; copiedLocations.hasRemaining(); entryIndex++) {
      EntryRun.Location location = EntryRun.Location.readFrom(locations, entryIndex);
      int frameEnd = content.writerIndex() + JournalFormat.measureFrame(location.length());
      content.writeInt(location.length());
      copiedLocations.putInt(content.writerIndex()).putInt(location.length());
      readEntry(run.file.name, location, content);
      content.writeZero(frameEnd - content.writerIndex());
    }
    return new IndexFile.Run(run.ledgerId, run.firstOffset, copiedLocations.flip());
  }

  private void deleteFile(JournalFile file) throws IOException {
    Files.deleteIfExists(file.name.resolveJournal(directory));
    Files.deleteIfExists(file.name.resolveIndex(directory));
    indexFiles.invalidate(file.name);
    index.removeFile(file);
  }
}
