package dev.baton.controller.zookeeper;

import dev.baton.metadata.Table;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.protocol.SeenMetadata;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The histories from which restored metadata descends. Restores form a tree, because an operator
 * may repeat one from another image, so a later restore need not have an earlier one's changes.
 *
 * @param discardTimeMs the time of the latest restore that discarded the log, or 0
 * @param ancestors by ascending restore time
 */
public record Ancestry(long discardTimeMs, List<Ancestor> ancestors) {
  /** One entry, which an import writes in its last transaction. Earlier releases never read it. */
  public static final Table<Ancestry> TABLE = new Table<>("ancestry", Ancestry.class, 0);

  static final Ancestry EMPTY = new Ancestry(0, List.of());

  private static final int MAX_ANCESTOR_COUNT = 64;

  /** The tables with environments, keys, deletions and rules. */
  private static final Set<String> TENANT_TABLE_NAMES =
      Set.of(Tables.ENVIRONMENTS.name(), Tables.DELETIONS.name(), "rule-groups");

  /**
   * A history from its import, or from the cluster's creation, to an image.
   *
   * @param tenantZxid its last change of an environment, a key or a rule, or 0
   * @param routeZxid its last change of a route, or 0
   * @param discardTimeMs identifies its log, as the time of the restore that started it, or 0
   */
  public record Ancestor(
      HistoryPrefix prefix, long tenantZxid, long routeZxid, long discardTimeMs) {}

  /** Returns the ancestors of {@code image}, followed by its own history. */
  public static Ancestry ofImage(MetadataImage image) {
    LineageHistory history = LineageHistory.ofImage(image);
    LineageHistory.Restore restore = history.restore();
    long importZxid = image.findLastWriteZxid(TABLE.name()::equals);
    long tenantZxid = image.findLastWriteZxid(TENANT_TABLE_NAMES::contains);
    long routeZxid = image.findLastWriteZxid(Tables.ROUTES.name()::equals);
    long discardZxid = restore != null && restore.discardedLog() ? importZxid : 0;
    Ancestry stored = readStored(image, history);
    return stored.withAncestors(
        List.of(
            new Ancestor(
                history.toPrefix(image.zxid()),
                tenantZxid > importZxid ? tenantZxid : 0,
                routeZxid > importZxid ? routeZxid : discardZxid,
                stored.discardTimeMs)));
  }

  /** An earlier release's restore is recorded only in {@code history}. */
  static Ancestry readStored(MetadataImage image, LineageHistory history) {
    Ancestry stored = image.readTable(TABLE).getOrDefault(Tables.SINGLETON_KEY, EMPTY);
    LineageHistory.Restore restore = history.restore();
    if (restore == null) {
      return stored;
    }
    HistoryPrefix source = restore.source();
    return new Ancestry(
            restore.discardedLog() ? restore.timeMs() : stored.discardTimeMs, stored.ancestors)
        .withAncestors(
            List.of(new Ancestor(source, source.zxid(), source.zxid(), stored.discardTimeMs)));
  }

  /** Adds those of {@code added} whose restore times are not listed yet. */
  public Ancestry withAncestors(List<Ancestor> added) {
    SortedMap<Long, Ancestor> merged = new TreeMap<>();
    Stream.concat(ancestors.stream(), added.stream())
        .forEach(ancestor -> merged.putIfAbsent(ancestor.prefix.restoreTimeMs(), ancestor));
    return new Ancestry(
        discardTimeMs,
        merged.values().stream().skip(Math.max(0, merged.size() - MAX_ANCESTOR_COUNT)).toList());
  }

  /** Returns whether this has every change of an environment, a key or a rule in {@code other}. */
  public boolean includesTenantChanges(Ancestry other) {
    return includesChanges(other, Ancestor::tenantZxid);
  }

  /** Like {@link #includesTenantChanges}, but also for the changes of routes. */
  public boolean includesAllChanges(Ancestry other) {
    return includesTenantChanges(other) && includesChanges(other, Ancestor::routeZxid);
  }

  /**
   * Returns whether both images have changed the routes of one log without the other's changes, so
   * that their replicas can have different events at the same sequences. A restore that keeps the
   * log causes that if {@code --lost} hides the latest routes from it.
   */
  public static boolean haveLogsDiverged(MetadataImage first, MetadataImage second) {
    if (first.findSettings().isEmpty()
        || second.findSettings().isEmpty()
        || LineageHistory.ofImage(first).originId() != LineageHistory.ofImage(second).originId()) {
      return false;
    }
    return ofImage(first).hasLogDivergedFrom(ofImage(second));
  }

  /** Like {@link #haveLogsDiverged}, for two ancestries of one cluster. */
  public boolean hasLogDivergedFrom(Ancestry other) {
    List<Ancestor> ownChanges = other.listLackingChanges(this, Ancestor::routeZxid);
    return listLackingChanges(other, Ancestor::routeZxid).stream()
        .anyMatch(lacking ->
            ownChanges.stream()
                .anyMatch(own ->
                    own.discardTimeMs == lacking.discardTimeMs
                        && own.prefix.restoreTimeMs() != lacking.prefix.restoreTimeMs()));
  }

  /** Returns whether a node may continue that has {@code seen} an earlier restore's metadata. */
  boolean includesEssentials(SeenMetadata seen) {
    long restoreTimeMs = seen.lineage().restoreTimeMs();
    return restoreTimeMs < discardTimeMs
        || matchesPrefix(restoreTimeMs, prefix -> prefix.includesEssentials(seen));
  }

  private boolean includesChanges(Ancestry other, ToLongFunction<Ancestor> getChangeZxid) {
    return listLackingChanges(other, getChangeZxid).isEmpty();
  }

  /** Returns the ancestors of {@code other} whose last change this does not include. */
  private List<Ancestor> listLackingChanges(
      Ancestry other, ToLongFunction<Ancestor> getChangeZxid) {
    return other.ancestors.stream()
        .filter(ancestor -> {
          long zxid = getChangeZxid.applyAsLong(ancestor);
          return zxid != 0
              && !matchesPrefix(
                  ancestor.prefix.restoreTimeMs(),
                  prefix -> prefix.includesChange(ancestor.prefix, zxid));
        })
        .toList();
  }

  /** Nothing is known of the histories before the first ancestor, so they count as included. */
  private boolean matchesPrefix(long restoreTimeMs, Predicate<HistoryPrefix> condition) {
    return ancestors.stream().allMatch(ancestor -> restoreTimeMs < ancestor.prefix.restoreTimeMs())
        || ancestors.stream()
            .map(Ancestor::prefix)
            .anyMatch(prefix -> prefix.restoreTimeMs() == restoreTimeMs && condition.test(prefix));
  }
}
