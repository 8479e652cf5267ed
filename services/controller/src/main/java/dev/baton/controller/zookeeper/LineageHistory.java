package dev.baton.controller.zookeeper;

import static java.util.Objects.requireNonNull;

import dev.baton.common.Json;
import dev.baton.common.StoredFormat;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.protocol.Lineage;
import dev.baton.metadata.protocol.MetadataProtocol;
import dev.baton.metadata.protocol.SeenMetadata;
import dev.baton.metadata.protocol.StoredPage;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The page from which a controller tells whether its metadata includes what a node has seen. A
 * controller serves no request in an epoch before that epoch is listed here.
 *
 * @param restore the latest, or null
 */
public record LineageHistory(long originId, @Nullable Restore restore, List<Epoch> epochs) {
  public static final String PATH = "/_lineage/history";

  private static final StoredFormat FORMAT = new StoredFormat("BLIN", 1);
  private static final int MAX_EPOCH_COUNT = 256;

  /** One of ZooKeeper's epochs, and the last change before it. */
  public record Epoch(long number, long id, long previousZxid) {}

  /**
   * An import of an image.
   *
   * @param discardedLog the operator accepted the loss of everything after the image
   */
  public record Restore(long timeMs, HistoryPrefix source, boolean discardedLog) {}

  /** Why a process must not use this metadata. */
  enum Mismatch {
    OTHER_CLUSTER(
        "the controllers' metadata is empty or belongs to another cluster than %s; if they lost their disks, stop all nodes and run \"baton restore\" for every controller"),
    OUTDATED(
        "the controllers' metadata is older than what %s has seen; start them on their latest disks, or stop all nodes and run \"baton restore\" for every controller"),
    INCOMPLETE_RESTORE(
        "the restored metadata lacks routes or keys that %s has seen; repeat \"baton restore\" with all query nodes present, or else with --discard-log"),
    STALE_CACHES("the metadata was restored while %s " + MetadataProtocol.RESTART_ADVICE);

    private final String template;

    Mismatch(String template) {
      this.template = template;
    }

    String describeFor(@Nullable String nodeName) {
      return template.formatted(nodeName == null ? "this process" : "node " + nodeName);
    }
  }

  static LineageHistory createOrigin() {
    return new LineageHistory(new SecureRandom().nextLong(), null, List.of());
  }

  public static LineageHistory decodePage(StoredPage page) {
    String source = "metadata node " + PATH;
    return Json.parseStored(
        FORMAT.unwrapPayload(requireNonNull(page.data()), source), LineageHistory.class, source);
  }

  public static LineageHistory ofImage(MetadataImage image) {
    return decodePage(requireNonNull(image.pages().get(PATH)));
  }

  public byte[] toBytes() {
    return FORMAT.wrapPayload(Json.toBytes(this));
  }

  private long resolveRestoreTimeMs() {
    return restore == null ? 0 : restore.timeMs();
  }

  /** Returns this history up to the transaction {@code zxid} of its last epoch. */
  public HistoryPrefix toPrefix(long zxid) {
    return new HistoryPrefix(resolveRestoreTimeMs(), epochs, zxid);
  }

  Lineage toLineage() {
    return new Lineage(
        originId, resolveRestoreTimeMs(), epochs.getLast().number(), epochs.getLast().id());
  }

  boolean hasEpoch(long number) {
    return !epochs.isEmpty() && epochs.getLast().number() >= number;
  }

  LineageHistory withEpoch(long number, long previousZxid) {
    Epoch added = new Epoch(number, new SecureRandom().nextLong(), previousZxid);
    return new LineageHistory(
        originId,
        restore,
        Stream.concat(
                epochs.stream().skip(epochs.size() == MAX_EPOCH_COUNT ? 1 : 0), Stream.of(added))
            .toList());
  }

  Optional<Mismatch> findMismatch(SeenMetadata seen, boolean hasCaches, Ancestry ancestry) {
    Lineage lineage = seen.lineage();
    if (lineage.originId() != originId) {
      return Optional.of(Mismatch.OTHER_CLUSTER);
    }
    if (restore != null && lineage.restoreTimeMs() < restore.timeMs()) {
      if (!ancestry.includesEssentials(seen)) {
        return Optional.of(Mismatch.INCOMPLETE_RESTORE);
      }
      return hasCaches ? Optional.of(Mismatch.STALE_CACHES) : Optional.empty();
    }
    return includesTransactions(seen) ? Optional.empty() : Optional.of(Mismatch.OUTDATED);
  }

  /** Returns whether {@code seen} is a part of this history since its latest restore. */
  boolean includesTransactions(SeenMetadata seen) {
    if (seen.lineage().originId() != originId
        || seen.lineage().restoreTimeMs() != resolveRestoreTimeMs()) {
      return false;
    }
    OptionalLong endZxid = toPrefix(Long.MAX_VALUE).findEndZxid(seen.lineage().epochId());
    return endZxid.isPresent()
        ? seen.zxid() <= endZxid.getAsLong()
        : epochs.size() == MAX_EPOCH_COUNT && seen.lineage().epoch() < epochs.getFirst().number();
  }
}
