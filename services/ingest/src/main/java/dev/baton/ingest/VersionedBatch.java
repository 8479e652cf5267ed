package dev.baton.ingest;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.block.Block;
import dev.baton.block.BlockSubset;
import dev.baton.block.StringDictionary;
import dev.baton.common.Futures;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.map.MappedAppender;
import dev.baton.metadata.registry.DatasetDeletion;
import dev.baton.scan.DatasetFilter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A batch whose ID includes the version of the latest deletion of any of its datasets, so that it
 * is no duplicate of deleted events. Some of its events may exist under other IDs: a deletion
 * spares the other datasets, and whatever was stored after its end sequences. Those are left out.
 *
 * <p>The rest is stored in {@link Part}s, whose IDs name their content. So each event is stored
 * once whichever of them a deletion or an abandonment has erased. Immutable.
 */
final class VersionedBatch {
  private static final int MAX_RECENT_DELETION_COUNT = 32;

  /**
   * The events of all datasets of the batch, of one deleted dataset, or of all undeleted ones.
   *
   * @param version of the latest deletion of one of {@code datasetHashes} at the time, or 0
   */
  private record Part(Set<String> datasetHashes, long version) {}

  private final Batch batch;
  private final Block block;
  private final List<String> hashesByCode;
  private final int[] eventCountsByCode;
  private final Set<String> allHashes;

  /** Those of the batch's datasets, oldest first. */
  private final List<DatasetDeletion> deletions;

  private VersionedBatch(Batch batch, List<DatasetDeletion> allDeletions) {
    this.batch = batch;
    block = Block.open(batch.payload());
    StringDictionary names = block.datasetColumn().readDictionary();
    hashesByCode =
        IntStream.range(0, names.size())
            .mapToObj(
                code -> DatasetDeletion.hashName(DatasetFilter.foldName(names.getString(code))))
            .toList();
    eventCountsByCode = new int[names.size()];
    for (int code : block.datasetColumn().readCodes()) {
      eventCountsByCode[code]++;
    }
    allHashes = Set.copyOf(hashesByCode);
    deletions =
        allDeletions.stream()
            .filter(deletion -> allHashes.contains(deletion.datasetHash()))
            .toList();
  }

  /** {@code deletions} are the environment's, and no older than the map of {@code attempt}. */
  static CompletableFuture<MappedAppender.Ack> appendBatch(
      MappedAppender.Attempt attempt, Batch batch, List<DatasetDeletion> deletions) {
    return deletions.isEmpty()
        ? attempt.appendBatch(batch)
        : new VersionedBatch(batch, deletions).appendMissingEvents(attempt);
  }

  private CompletableFuture<MappedAppender.Ack> appendMissingEvents(
      MappedAppender.Attempt attempt) {
    List<Part> candidates = listPossibleParts();
    return Futures.collectAll(
            candidates.stream()
                .map(part ->
                    attempt.findBatch(batch.environmentId(), computeId(part), countEvents(part)))
                .toList())
        .thenCompose(results -> {
          Set<String> missingHashes = new HashSet<>(allHashes);
          List<MappedAppender.Ack> acks = new ArrayList<>();
          for (int index = 0; index < results.size(); index++) {
            MappedAppender.StoredBatch stored = results.get(index).orElse(null);
            if (stored != null
                && missingHashes.removeAll(findSurvivingHashes(candidates.get(index), stored))) {
              acks.add(stored.ack());
            }
          }
          Set<String> lostHashes = findLostHashes(attempt, candidates);
          return acks.isEmpty() && lostHashes.isEmpty()
              ? attempt.appendBatch(createBatch(createWholePart(deletions.size())))
              : appendParts(attempt, missingHashes, lostHashes, acks);
        });
  }

  /**
   * Returns the datasets whose undeleted events the replicas have lost, and consumers have read.
   */
  private Set<String> findLostHashes(MappedAppender.Attempt attempt, List<Part> candidates) {
    Set<String> lostHashes = new HashSet<>();
    for (Part part : candidates) {
      if (attempt.isBatchLost(computeId(part))) {
        Set<String> hashes = new HashSet<>(part.datasetHashes());
        deletions.stream()
            .filter(deletion -> deletion.version() > part.version())
            .forEach(deletion -> hashes.remove(deletion.datasetHash()));
        lostHashes.addAll(hashes);
      }
    }
    return lostHashes;
  }

  /** All parts share their owner, so the latest position there covers the new ones. */
  private CompletableFuture<MappedAppender.Ack> appendParts(
      MappedAppender.Attempt attempt,
      Set<String> hashes,
      Set<String> lostHashes,
      List<MappedAppender.Ack> earlierAcks) {
    // This may be the log's thread, which must not encode a block.
    return Futures.collectAll(
            splitIntoParts(deletions.size()).stream()
                .filter(part -> hashes.containsAll(part.datasetHashes()))
                .map(part ->
                    CompletableFuture.supplyAsync(() -> createBatch(part))
                        .thenApply(created ->
                            lostHashes.containsAll(part.datasetHashes())
                                ? created.markReplacement()
                                : created)
                        .thenCompose(attempt::appendBatch))
                .toList())
        .thenApply(acks ->
            Collections.max(
                acks.isEmpty() ? earlierAcks : acks,
                Comparator.comparing(MappedAppender.Ack::position)));
  }

  /** Returns what may have been stored since just before the recent deletions. */
  private List<Part> listPossibleParts() {
    long minVersion = System.currentTimeMillis() - DatasetDeletion.MAX_RESEND_AGE_MS;
    int recentCount =
        (int)
            deletions.stream()
                .filter(deletion -> deletion.version() >= minVersion)
                .limit(MAX_RECENT_DELETION_COUNT)
                .count();
    if (recentCount == 0) {
      return List.of();
    }
    Set<Part> parts = new LinkedHashSet<>();
    for (int count = deletions.size() - recentCount; count <= deletions.size(); count++) {
      parts.add(createWholePart(count));
      parts.addAll(splitIntoParts(count));
    }
    // It exists only if no other part has surviving events, and its append finds it.
    parts.remove(createWholePart(deletions.size()));
    return List.copyOf(parts);
  }

  /** Returns the whole batch as of its first {@code deletionCount} deletions. */
  private Part createWholePart(int deletionCount) {
    return new Part(allHashes, deletionCount == 0 ? 0 : deletions.get(deletionCount - 1).version());
  }

  /** Returns the disjoint parts of the batch as of its first {@code deletionCount} deletions. */
  private List<Part> splitIntoParts(int deletionCount) {
    Map<String, Part> partsByHash = new LinkedHashMap<>();
    for (DatasetDeletion deletion : deletions.subList(0, deletionCount)) {
      partsByHash.put(
          deletion.datasetHash(), new Part(Set.of(deletion.datasetHash()), deletion.version()));
    }
    List<Part> parts = new ArrayList<>(partsByHash.values());
    Set<String> undeletedHashes = new HashSet<>(allHashes);
    undeletedHashes.removeAll(partsByHash.keySet());
    if (!undeletedHashes.isEmpty()) {
      parts.add(new Part(undeletedHashes, 0));
    }
    return parts;
  }

  private Set<String> findSurvivingHashes(Part part, MappedAppender.StoredBatch stored) {
    Set<String> hashes = new HashSet<>(part.datasetHashes());
    for (DatasetDeletion deletion : deletions) {
      if (deletion.version() > part.version()
          && deletion.coversBatch(stored.ack().partition(), stored.endSequence())) {
        hashes.remove(deletion.datasetHash());
      }
    }
    return hashes;
  }

  /** Keeps the sum of the two words, which selects the partition. */
  private BatchId computeId(Part part) {
    if (part.equals(createWholePart(0))) {
      return batch.id();
    }
    HashStream64 stream =
        Hashing.xxh3_64().hashStream().putLong(batch.id().high()).putLong(part.version());
    part.datasetHashes().stream().sorted().forEach(stream::putString);
    long high = stream.getAsLong();
    return new BatchId(high, batch.id().high() + batch.id().low() - high);
  }

  private Batch createBatch(Part part) {
    if (part.datasetHashes().equals(allHashes)) {
      return new Batch(computeId(part), batch.environmentId(), batch.eventCount(), batch.payload());
    }
    int[] codes = block.datasetColumn().readCodes();
    BitSet rows = new BitSet();
    for (int row = 0; row < codes.length; row++) {
      rows.set(row, part.datasetHashes().contains(hashesByCode.get(codes[row])));
    }
    return new Batch(
        computeId(part),
        batch.environmentId(),
        rows.cardinality(),
        BlockSubset.encodeRows(block, rows));
  }

  private int countEvents(Part part) {
    return IntStream.range(0, eventCountsByCode.length)
        .filter(code -> part.datasetHashes().contains(hashesByCode.get(code)))
        .map(code -> eventCountsByCode[code])
        .sum();
  }
}
