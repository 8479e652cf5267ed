package dev.baton.metadata.client;

import dev.baton.common.ConflictException;
import dev.baton.common.UnavailableException;
import dev.baton.common.Versioned;
import dev.baton.metadata.Change;
import dev.baton.metadata.protocol.MetadataRequest;
import dev.baton.metadata.protocol.PageWrite;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One commit: reads the pages, checks the entries' versions, and rewrites the pages on condition
 * that they are unchanged. A repetition on another channel recognizes an earlier attempt by the
 * entries' version. Owned by the loop.
 */
final class Transaction {
  private static final SecureRandom VERSIONS = new SecureRandom();

  private final Map<String, List<Change>> changesByPath;
  private final long version = generateVersion();
  private int unansweredWriteCount;

  Transaction(List<Change> changes) {
    changesByPath =
        changes.stream()
            .collect(Collectors.groupingBy(change -> Page.getPath(change.table(), change.key())));
  }

  static long generateVersion() {
    return VERSIONS.nextLong(1, Long.MAX_VALUE);
  }

  CompletableFuture<Long> commitOn(ControllerChannel channel) {
    return readAndWrite(channel, false);
  }

  /** A stale read cannot cause a wrong write, so only a conflict needs a linearizable one. */
  private CompletableFuture<Long> readAndWrite(ControllerChannel channel, boolean isLinearizable) {
    return channel
        .readPages(new MetadataRequest.Read(List.copyOf(changesByPath.keySet()), isLinearizable))
        .thenCompose(pages -> {
          if (pages.stream().anyMatch(this::isAppliedTo)) {
            return CompletableFuture.completedFuture(version);
          }
          Optional<Change> conflict = pages.stream().flatMap(this::findConflicts).findFirst();
          if (conflict.isEmpty()) {
            return writePages(channel, pages);
          }
          if (!isLinearizable) {
            return readAndWrite(channel, true);
          }
          String message =
              "%s entry \"%s\" has changed"
                  .formatted(conflict.get().table().name(), conflict.get().key());
          // An unanswered write may have been applied and then overwritten.
          throw unansweredWriteCount == 0
              ? new ConflictException(message)
              : new UnavailableException("the outcome of a commit is unknown: " + message);
        });
  }

  private CompletableFuture<Long> writePages(ControllerChannel channel, List<Page> pages) {
    unansweredWriteCount++;
    return channel
        .sendRequest(new MetadataRequest.Write(pages.stream().map(this::buildWrite).toList()))
        .thenCompose(reply -> {
          if (reply.applied()) {
            return CompletableFuture.completedFuture(version);
          }
          unansweredWriteCount--;
          return readAndWrite(channel, true);
        });
  }

  private boolean isAppliedTo(Page page) {
    return getChanges(page).stream().anyMatch(change -> page.getVersion(change.key()) == version);
  }

  private Stream<Change> findConflicts(Page page) {
    return getChanges(page).stream()
        .filter(change -> page.getVersion(change.key()) != change.expectedVersion());
  }

  private List<Change> getChanges(Page page) {
    return changesByPath.getOrDefault(page.path(), List.of());
  }

  private PageWrite buildWrite(Page page) {
    Map<String, Versioned<byte[]>> entries = new LinkedHashMap<>(page.entries());
    for (Change change : getChanges(page)) {
      switch (change) {
        case Change.Put put -> entries.put(put.key(), new Versioned<>(put.json(), version));
        case Change.Delete delete -> entries.remove(delete.key());
        case Change.Check _ -> {}
      }
    }
    if (entries.equals(page.entries())) {
      return new PageWrite(page.path(), page.version(), null);
    }
    return new PageWrite(
        page.path(), page.version(), entries.isEmpty() ? new byte[0] : Page.encodeEntries(entries));
  }
}
