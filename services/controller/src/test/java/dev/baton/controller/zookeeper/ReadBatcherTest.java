package dev.baton.controller.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.UnavailableException;
import dev.baton.metadata.protocol.PageVersion;
import dev.baton.metadata.protocol.StoredPage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadBatcherTest {
  private final Map<List<String>, CompletableFuture<List<StoredPage>>> requests =
      new LinkedHashMap<>();
  private final ReadBatcher batcher =
      new ReadBatcher(paths -> requests.computeIfAbsent(paths, _ -> new CompletableFuture<>()));

  @Test
  void laterReadsShareOneRequestAndNeverUseAnEarlierOne() {
    CompletableFuture<List<StoredPage>> first = batcher.readPages(List.of("/a"));
    CompletableFuture<List<StoredPage>> second = batcher.readPages(List.of("/a"));
    CompletableFuture<List<StoredPage>> third = batcher.readPages(List.of("/b", "/a"));
    requests.get(List.of("/a")).completeExceptionally(new UnavailableException("disconnected"));
    assertThat(first).isCompletedExceptionally();
    assertThat(second).isNotDone();

    StoredPage pageA = new StoredPage("/a", new PageVersion(PageVersion.ABSENT, 0), 0, null);
    StoredPage pageB = new StoredPage("/b", new PageVersion(PageVersion.ABSENT, 0), 0, null);
    requests.get(List.of("/a", "/b")).complete(List.of(pageA, pageB));
    assertThat(second).isCompletedWithValue(List.of(pageA));
    assertThat(third).isCompletedWithValue(List.of(pageB, pageA));
    assertThat(requests).hasSize(2);
  }
}
