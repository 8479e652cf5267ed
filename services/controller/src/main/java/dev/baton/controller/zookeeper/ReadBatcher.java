package dev.baton.controller.zookeeper;

import dev.baton.metadata.protocol.StoredPage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one read outstanding, and combines those that arrive meanwhile into the next. The takeovers
 * after a zone's loss thus share their requests. Each read is sent after its call, so it is as
 * fresh as a separate one. Owned by the loop.
 */
final class ReadBatcher {
  private final Function<List<String>, CompletableFuture<List<StoredPage>>> sendRead;
  private final Set<String> waitingPaths = new LinkedHashSet<>();
  private @Nullable CompletableFuture<Map<String, StoredPage>> nextResult;
  private boolean isReading;

  ReadBatcher(Function<List<String>, CompletableFuture<List<StoredPage>>> sendRead) {
    this.sendRead = sendRead;
  }

  CompletableFuture<List<StoredPage>> readPages(List<String> paths) {
    if (nextResult == null) {
      nextResult = new CompletableFuture<>();
    }
    waitingPaths.addAll(paths);
    CompletableFuture<List<StoredPage>> result =
        nextResult.thenApply(pages -> paths.stream().map(pages::get).toList());
    maybeSendRead();
    return result;
  }

  private void maybeSendRead() {
    CompletableFuture<Map<String, StoredPage>> result = nextResult;
    if (isReading || result == null) {
      return;
    }
    List<String> paths = List.copyOf(waitingPaths);
    waitingPaths.clear();
    nextResult = null;
    isReading = true;
    sendRead
        .apply(paths)
        .whenComplete((pages, failure) -> {
          if (failure == null) {
            result.complete(
                pages.stream().collect(Collectors.toMap(StoredPage::path, page -> page)));
          } else {
            result.completeExceptionally(failure);
          }
          isReading = false;
          maybeSendRead();
        });
  }
}
