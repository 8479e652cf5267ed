package dev.baton.bookkeeper.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class EntryStoreTest {
  private static final long LEDGER_ID = 1_000;
  private static final long IDLE_LEDGER_ID = 2_000;
  private static final int LARGE_BYTES = 1_000_003;

  @TempDir Path directory;
  private EntryStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = new EntryStore(getJournalDirectory(), EntryStore.MIN_BUFFER_BYTES);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void lastEntryIsTheHighestAfterALowerOneIsRewritten() throws Exception {
    for (long offset : List.of(0L, 1L, 4L, 2L, 1L)) {
      addEntry(LEDGER_ID, offset, 10).join();
    }

    assertThat(store.getLastOffset(LEDGER_ID)).isEqualTo(4);
    assertThat(store.getAddedEntryCount()).isEqualTo(4);
    assertThat(store.readEntry(LEDGER_ID, 3)).isNull();
  }

  @Test
  void keepsTheEntriesBeforeAWriteThatIsTornAtAnySector() throws Exception {
    addEntry(LEDGER_ID, 0, 100).join();
    addEntry(LEDGER_ID, 1, 6_000).join();
    store.close();
    Path file = getJournalDirectory().resolve("0-0.journal");
    byte[] intact = Files.readAllBytes(file);

    for (int position = JournalFormat.BLOCK_BYTES;
        position < JournalFormat.BLOCK_BYTES + 6_000;
        position += 512) {
      byte[] withHole = intact.clone();
      Arrays.fill(withHole, position, position + 512, (byte) 0);
      for (byte[] torn : List.of(withHole, Arrays.copyOf(intact, position))) {
        Files.write(file, torn);
        Files.delete(getJournalDirectory().resolve("0-0.index"));
        openStore();

        assertStored(LEDGER_ID, 0, 100);
        assertThat(store.containsEntry(LEDGER_ID, 1)).isFalse();
        store.close();
      }
    }
  }

  @Test
  void noAddSucceedsAfterAWriteHasFailed() throws Exception {
    Path away = Files.move(getJournalDirectory(), directory.resolve("away"));
    assertThatThrownBy(addEntry(LEDGER_ID, 0, 10)::join).hasCauseInstanceOf(IOException.class);
    Files.move(away, getJournalDirectory());

    assertThat(store.hasFailed()).isTrue();
    assertThat(addEntry(LEDGER_ID, 0, 10)).isCompletedExceptionally();
    assertThatThrownBy(() -> addEntry(LEDGER_ID, 1, 10)).hasMessageContaining("stopped");
  }

  @Test
  void refusesADamagedEntry() {
    assertThatThrownBy(() -> store.addEntry(createEntry(LEDGER_ID, 0, 10).setLong(36, 0)))
        .hasMessageContaining("checksum");
  }

  @Test
  void crashAtTheEndOfACompactionLeavesOneCopy() throws Exception {
    for (int offset = 0; offset < 70; offset++) {
      addEntry(LEDGER_ID, offset, LARGE_BYTES);
      addEntry(IDLE_LEDGER_ID, offset, 50).join();
    }
    store.trimLedger(LEDGER_ID, 70);
    Path original = getJournalDirectory().resolve("0-0.journal");
    Path backup = Files.createLink(directory.resolve("backup"), original);
    store.maintainFiles(0);
    store.maintainFiles(1_000);
    assertThat(original).doesNotExist();
    assertThat(Files.size(getJournalDirectory().resolve("0-1.journal"))).isLessThan(10_000);
    store.close();
    Files.move(backup, original);

    openStore();

    assertThat(original).doesNotExist();
    for (int offset = 0; offset < 70; offset++) {
      assertStored(IDLE_LEDGER_ID, offset, 50);
    }
  }

  /** Covers the ring's wrap, file changes, gaps that fill later, compaction and damaged indexes. */
  @Test
  void agreesWithAModelThroughRandomAddsTrimsAndRestarts() throws Exception {
    long seed = new Random().nextLong();
    Random random = new Random(seed);
    List<NavigableMap<Long, Integer>> sizes =
        Stream.<NavigableMap<Long, Integer>>generate(TreeMap::new).limit(4).toList();
    for (int round = 0; round < 24; round++) {
      CompletableFuture<Void> lastAdd = CompletableFuture.completedFuture(null);
      for (int step = 0; step < 100; step++) {
        int ledgerId = random.nextInt(sizes.size());
        long offset = 10L * round + random.nextInt(20);
        int size =
            sizes
                .get(ledgerId)
                .computeIfAbsent(offset, _ -> random.nextInt(ledgerId == 0 ? 3 << 20 : 9_000));
        lastAdd = addEntry(ledgerId, offset, size);
      }
      lastAdd.join();
      for (int ledgerId : List.of(0, random.nextInt(sizes.size() - 1))) {
        store.trimLedger(ledgerId, 10L * round);
        sizes.get(ledgerId).headMap(10L * round).clear();
      }
      store.maintainFiles(round * 60_000L);
      if (random.nextInt(8) == 0) {
        restartWithDamagedIndexes(random);
      }
      for (int ledgerId = 0; ledgerId < sizes.size(); ledgerId++) {
        for (Map.Entry<Long, Integer> entry : sizes.get(ledgerId).entrySet()) {
          assertThat(isStored(ledgerId, entry.getKey(), entry.getValue()))
              .as("seed %d, round %d, ledger %d, entry %s", seed, round, ledgerId, entry)
              .isTrue();
        }
      }
    }
  }

  private void restartWithDamagedIndexes(Random random) throws IOException {
    store.close();
    for (JournalFileName name : JournalFileName.recoverNames(getJournalDirectory())) {
      if (random.nextBoolean()) {
        Files.write(name.resolveIndex(getJournalDirectory()), new byte[3]);
      }
    }
    openStore();
  }

  private Path getJournalDirectory() {
    return directory.resolve("journal");
  }

  private CompletableFuture<Void> addEntry(long ledgerId, long offset, int payloadBytes)
      throws Exception {
    return store.addEntry(createEntry(ledgerId, offset, payloadBytes));
  }

  private void assertStored(long ledgerId, long offset, int payloadBytes) throws IOException {
    assertThat(isStored(ledgerId, offset, payloadBytes))
        .as("entry %d of ledger %d", offset, ledgerId)
        .isTrue();
  }

  private boolean isStored(long ledgerId, long offset, int payloadBytes) throws IOException {
    ByteBuf stored = store.readEntry(ledgerId, offset);
    boolean isEqual = createEntry(ledgerId, offset, payloadBytes).equals(stored);
    ReferenceCountUtil.release(stored);
    return isEqual;
  }

  private static ByteBuf createEntry(long ledgerId, long offset, int payloadBytes) {
    ByteBuf entry =
        Unpooled.buffer(36 + payloadBytes)
            .writeLong(ledgerId)
            .writeLong(offset)
            .writeLong(offset - 1)
            .writeLong(0);
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(ledgerId << 32 | offset).nextBytes(payload);
    CRC32C checksum = new CRC32C();
    checksum.update(entry.nioBuffer());
    checksum.update(payload);
    return entry.writeInt((int) checksum.getValue()).writeBytes(payload);
  }
}
