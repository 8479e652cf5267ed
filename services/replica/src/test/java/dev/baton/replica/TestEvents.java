package dev.baton.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.block.BlockBuilder;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.InMemoryPartitionedLog;
import dev.baton.log.Position;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.LongStream;

/** Batches whose rows carry their own sequence, and the comparison of a snapshot with the log. */
public final class TestEvents {
  private static final byte[] FIELD = "id".getBytes(UTF_8);

  /**
   * One event. Its {@code id} field and its time in nanoseconds are both written as its sequence.
   */
  public record Event(long id, long sequence, Position position) {}

  private TestEvents() {}

  public static String getDataset(long sequence) {
    return sequence % 2 == 0 ? "even" : "odd";
  }

  public static Batch createBatch(int environmentId, long firstSequence, int eventCount) {
    return createWideBatch(environmentId, firstSequence, eventCount, 0);
  }

  public static Batch createWideBatch(
      int environmentId, long firstSequence, int eventCount, int extraFieldCount) {
    BlockBuilder builder = new BlockBuilder();

    for (long sequence = firstSequence; sequence < firstSequence + eventCount; sequence++) {
      byte[] dataset = getDataset(sequence).toUpperCase(Locale.ROOT).getBytes(UTF_8);
      builder.setDataset(dataset, 0, dataset.length);
      builder.beginRow();
      builder.setTimeNs(sequence);
      builder.putLong(builder.resolveField(FIELD), sequence);
      for (int field = 0; field < extraFieldCount; field++) {
        builder.putLong(builder.resolveField(("field" + field).getBytes(UTF_8)), field);
      }
      builder.endRow();
    }
    return new Batch(
        new BatchId(environmentId, firstSequence), environmentId, eventCount, builder.build());
  }

  /** Appends a batch. Only one thread may append to a partition. */
  public static void appendEvents(
      InMemoryPartitionedLog log, int partition, int environmentId, int eventCount) {
    log.appendBatch(
            partition, createBatch(environmentId, log.getEnd(partition).sequence(), eventCount), 0)
        .join();
  }

  /** Appends to partition 0 a batch whose events have {@code randomByteCount} random bytes each. */
  public static void appendRandomEvents(
      InMemoryPartitionedLog log,
      int environmentId,
      String dataset,
      int eventCount,
      int randomByteCount) {
    long firstSequence = log.getEnd(0).sequence();
    Random random = new Random(firstSequence);
    byte[] randomBytes = new byte[randomByteCount];
    BlockBuilder builder = new BlockBuilder();
    builder.setDataset(dataset.getBytes(UTF_8), 0, dataset.length());
    for (int row = 0; row < eventCount; row++) {
      random.nextBytes(randomBytes);
      byte[] payload = Base64.getEncoder().encode(randomBytes);
      builder.beginRow();
      builder.putLong(builder.resolveField(FIELD), firstSequence + row);
      builder.putString(
          builder.resolveField("payload".getBytes(UTF_8)), payload, 0, payload.length);
      builder.endRow();
    }
    BatchId id = new BatchId(environmentId, firstSequence);
    log.appendBatch(0, new Batch(id, environmentId, eventCount, builder.build()), 0).join();
  }

  /** Returns an environment's events in the log below {@code endSequence}. */
  public static List<Event> listLoggedEvents(
      InMemoryPartitionedLog log, int partition, int environmentId, long endSequence) {
    return log.listBatches(partition).stream()
        .filter(logged ->
            logged.batch().environmentId() == environmentId && logged.firstSequence() < endSequence)
        .flatMap(logged ->
            LongStream.range(
                    logged.firstSequence(), logged.firstSequence() + logged.batch().eventCount())
                .mapToObj(sequence -> new Event(sequence, sequence, logged.position())))
        .toList();
  }

  public static List<Event> readEvents(ShardSnapshot snapshot, int environmentId) {
    return readEvents(snapshot.listBlocks(environmentId, 0, Long.MIN_VALUE, Long.MAX_VALUE));
  }

  public static List<Event> readEvents(Iterable<StoredBlock> blocks) {
    List<Event> events = new ArrayList<>();
    for (StoredBlock block : blocks) {
      long[] ids = block.openBlock().findColumns(FIELD).getFirst().readLongs();
      RowAddresses addresses = block.readAddresses();
      for (int row = 0; row < ids.length; row++) {
        events.add(new Event(ids[row], addresses.getSequence(row), addresses.getPosition(row)));
      }
    }
    return events;
  }
}
