package dev.baton.replica.file;

import dev.baton.block.Block;
import dev.baton.block.BlockHeader;
import dev.baton.block.BlockMerger;
import dev.baton.common.CorruptDataException;
import dev.baton.common.UnsupportedVersionException;
import dev.baton.log.SequenceRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the missing events that the intact blocks of a damaged file have. A file holds all events
 * of its range, so each range between the damaged blocks' events becomes one. Calls block.
 */
final class FileSalvage implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileSalvage.class);

  /** Each part is an open file and a gap in every answer, so only the largest are stored. */
  private static final int MAX_PART_COUNT = 1_024;

  private final DataFile file;
  private final BlockMerger merger = new BlockMerger();
  private final SortedMap<Integer, List<EncodedBlock>> intactBlocks = new TreeMap<>();
  private final List<SequenceRange> intactRanges = new ArrayList<>();

  /** They contain all events of the damaged blocks, and those of other environments between. */
  private final List<SequenceRange> damagedRanges = new ArrayList<>();

  private FileSalvage(ShardLoader loader, FileInfo info) throws IOException {
    file = openFile(loader, info);
  }

  private DataFile openFile(ShardLoader loader, FileInfo info) throws IOException {
    try {
      return new DataFile(loader.directory(), info);
    } catch (CorruptDataException _) {
      // An environment without a marker may have events anywhere.
      damagedRanges.addAll(info.content().toSequences().ranges());
      return new DataFile(
          loader.directory(), info, new EnvironmentMarkers(loader.clusterId(), loader.partition()));
    }
  }

  @Override
  public void close() {
    file.close();
  }

  /** {@code info} is a file in the directory of {@code loader}. */
  static void salvageFile(ShardFiles shard, ShardLoader loader, FileInfo info) throws IOException {
    try (FileSalvage salvage = new FileSalvage(loader, info)) {
      SequenceSet missing = shard.getManifest().findMissingSequences();
      for (SequenceRange range : salvage.selectParts(loader, missing)) {
        List<FileInfo> part = List.of(salvage.writePart(shard, range));
        shard.commitChange(part, manifest -> manifest.replaceFiles(List.of(), part));
      }
    } catch (CorruptDataException | UnsupportedVersionException e) {
      LOG.warn("Cannot use the blocks of a damaged file: {}", e.getMessage());
    }
  }

  /** Returns what {@link #salvageFile} stores if all events of the file are missing. */
  static SequenceSet findIntactSequences(ShardLoader loader, FileInfo info) throws IOException {
    try (FileSalvage salvage = new FileSalvage(loader, info)) {
      return new SequenceSet(salvage.selectParts(loader, info.content().toSequences()));
    } catch (CorruptDataException | UnsupportedVersionException _) {
      return new SequenceSet(List.of());
    }
  }

  private List<SequenceRange> selectParts(ShardLoader loader, SequenceSet missing) {
    FileInfo.Content content = file.info().content();
    // Another file's content under this name would have intact blocks too.
    if (!file.findLabel()
        .map(label -> label.content().equals(content) && loader.ownsLabel(label))
        .orElse(true)) {
      return List.of();
    }
    file.listEnvironmentIds().forEach(this::inspectEnvironment);
    SequenceSet lost = new SequenceSet(damagedRanges).subtract(new SequenceSet(intactRanges));
    return missing.intersect(content.toSequences()).subtract(lost).ranges().stream()
        .sorted(Comparator.comparingLong(each -> each.firstSequence() - each.endSequence()))
        .limit(MAX_PART_COUNT)
        .toList();
  }

  private void inspectEnvironment(int environmentId) {
    FileInfo.Content content = file.info().content();
    List<EncodedBlock> blocks;
    try {
      blocks = file.listBlocks(BlockFilter.ofEnvironment(environmentId), EventFilter.ALL);
    } catch (CorruptDataException _) {
      damagedRanges.addAll(content.toSequences().ranges());
      return;
    }
    long firstSequence = content.firstSequence();
    for (EncodedBlock block : blocks) {
      try {
        encodeAgain(block);
        intactRanges.addAll(block.readBatchAddresses().listRanges());
        intactBlocks.computeIfAbsent(environmentId, _ -> new ArrayList<>()).add(block);
      } catch (CorruptDataException | UnsupportedVersionException _) {
        damagedRanges.add(new SequenceRange(firstSequence, block.endSequence()));
      }
      firstSequence = block.endSequence();
    }
  }

  private FileInfo writePart(ShardFiles shard, SequenceRange range) throws IOException {
    FileInfo.Content whole = file.info().content();
    try (PendingFile output = shard.createFile(0)) {
      DataFileWriter writer = new DataFileWriter(output);
      for (Map.Entry<Integer, List<EncodedBlock>> environment : intactBlocks.entrySet()) {
        EventFilter kept = shard.getFilter(environment.getKey()).limitTo(range);
        for (EncodedBlock block : kept.filterBlocks(environment.getValue())) {
          byte[] encoded = encodeAgain(block);
          writer.writeBlock(encoded, BlockHeader.parse(encoded), block.readBatchAddresses());
        }
        writer.endEnvironment(environment.getKey());
      }
      return writer.finishFile(
          new FileInfo.Content(
              range.firstSequence(), range.endSequence(), whole.level(), whole.arrivalTimeMs()));
    }
  }

  /** Verifies the checksum of each value, and rebuilds the rest, such as the Bloom filters. */
  private byte[] encodeAgain(EncodedBlock block) {
    try {
      merger.addBlock(Block.open(block.readEncoded()));
      return merger.build();
    } finally {
      merger.reset();
    }
  }
}
