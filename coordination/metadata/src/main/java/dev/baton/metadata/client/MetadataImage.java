package dev.baton.metadata.client;

import static java.util.Objects.requireNonNull;

import dev.baton.common.Futures;
import dev.baton.common.Json;
import dev.baton.common.Versioned;
import dev.baton.metadata.Table;
import dev.baton.metadata.protocol.MetadataReply;
import dev.baton.metadata.protocol.MetadataRequest;
import dev.baton.metadata.protocol.PageVersion;
import dev.baton.metadata.protocol.StoredPage;
import dev.baton.metadata.protocol.TableChanges;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.Tables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Every page of the metadata as of one transaction, by path.
 *
 * @param deletionZxid no page was deleted after this transaction
 */
public record MetadataImage(long zxid, long deletionZxid, Map<String, StoredPage> pages) {
  public static final MetadataImage EMPTY =
      new MetadataImage(
          MetadataRequest.Poll.INITIAL_ZXID, MetadataRequest.Poll.INITIAL_ZXID, Map.of());

  /** Answers a {@link MetadataRequest.ReadImage}. */
  public MetadataReply answerRequest(MetadataRequest.ReadImage request) {
    return MetadataReply.ofChanges(
        Map.of(
            MetadataRequest.ReadImage.ALL_TABLES,
            TableChanges.collectChanges(pages, request.afterZxid(), deletionZxid, zxid)
                .truncateToReplySize()));
  }

  /** Returns the present image of {@code source}, of which this is an earlier one. Blocks. */
  public MetadataImage fetchChanges(
      Function<MetadataRequest.ReadImage, CompletableFuture<MetadataReply>> source) {
    MetadataImage image = this;
    while (true) {
      MetadataReply reply =
          Futures.awaitResult(source.apply(new MetadataRequest.ReadImage(image.zxid)));
      TableChanges changes =
          requireNonNull(reply.changesByTable().get(MetadataRequest.ReadImage.ALL_TABLES));
      image = image.applyChanges(changes);
      if (!changes.truncated()) {
        return image;
      }
    }
  }

  public <T> SortedMap<String, T> readTable(Table<T> table) {
    SortedMap<String, T> values = new TreeMap<>();
    readEntries(table).forEach((key, entry) -> values.put(key, entry.value()));
    return values;
  }

  public <T> Map<String, Versioned<T>> readEntries(Table<T> table) {
    Map<String, Versioned<T>> entries = new TreeMap<>();
    pages.values().stream()
        .filter(page -> getTableName(page.path()).equals(table.name()))
        .forEach(page ->
            Page.decodePage(page)
                .entries()
                .forEach((key, entry) -> entries.put(key, Page.parseEntry(table, entry))));
    return entries;
  }

  /** Returns the last write of a page in the tables whose names pass {@code isIncluded}, or 0. */
  public long findLastWriteZxid(Predicate<String> isIncluded) {
    return filterTables(isIncluded).pages.values().stream()
        .mapToLong(StoredPage::zxid)
        .max()
        .orElse(0);
  }

  public Optional<ClusterSettings> findSettings() {
    return Optional.ofNullable(readTable(Tables.SETTINGS).get(Tables.SINGLETON_KEY));
  }

  /** Returns the image with only those tables whose names pass {@code isKept}. */
  public MetadataImage filterTables(Predicate<String> isKept) {
    Map<String, StoredPage> kept = new HashMap<>(pages);
    kept.keySet().removeIf(path -> !isKept.test(getTableName(path)));
    return new MetadataImage(zxid, deletionZxid, kept);
  }

  /** Returns the image in which {@code table} has exactly {@code values}. */
  public <T> MetadataImage replaceTable(Table<T> table, Map<String, T> values) {
    long version = Transaction.generateVersion();
    Map<String, Map<String, Versioned<byte[]>>> entriesByPath = new HashMap<>();
    values.forEach((key, value) ->
        entriesByPath
            .computeIfAbsent(Page.getPath(table, key), _ -> new TreeMap<>())
            .put(key, new Versioned<>(Json.toBytes(value), version)));
    Map<String, StoredPage> replaced =
        new HashMap<>(filterTables(name -> !name.equals(table.name())).pages);
    entriesByPath.forEach((path, entries) ->
        replaced.put(
            path, new StoredPage(path, new PageVersion(0, 0), zxid, Page.encodeEntries(entries))));
    return new MetadataImage(zxid, deletionZxid, replaced);
  }

  /** Returns whether any page was deleted, or one outside {@code ignoredTables} was written. */
  boolean hasChangesAfter(long afterZxid, List<Table<?>> ignoredTables) {
    return zxid > afterZxid
        && (deletionZxid > afterZxid
            || pages.values().stream()
                .filter(page -> page.zxid() > afterZxid)
                .map(page -> getTableName(page.path()))
                .anyMatch(
                    name -> ignoredTables.stream().noneMatch(table -> table.name().equals(name))));
  }

  TableChanges collectChangesAfter(long afterZxid) {
    return TableChanges.collectChanges(pages, afterZxid, deletionZxid, zxid);
  }

  MetadataImage applyChanges(TableChanges changes) {
    if (changes.zxid() <= zxid) {
      return this;
    }
    Map<String, StoredPage> merged = new HashMap<>(pages);
    changes.pages().forEach(page -> merged.put(page.path(), page));
    Set<String> presentPaths = changes.presentPaths();
    boolean hasDeletion = presentPaths != null && merged.keySet().retainAll(presentPaths);
    return new MetadataImage(changes.zxid(), hasDeletion ? changes.zxid() : deletionZxid, merged);
  }

  private static String getTableName(String path) {
    return path.substring(1, path.lastIndexOf('/'));
  }
}
