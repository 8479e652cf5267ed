package dev.baton.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.UnavailableException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConflictRetryTest {
  private static final Table<Integer> TABLE = new Table<>("values", Integer.class, 0);

  @Test
  void failsAfterTheLastAttempt() {
    InMemoryMetadataStore store = new InMemoryMetadataStore();

    CompletableFuture<?> result =
        store.updateEntry(
            TABLE,
            "a",
            _ -> -store.updateEntry(TABLE, "a", count -> count.orElse(0) + 1).join().value());

    assertThat(result.exceptionNow())
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("values/a");
    assertThat(store.readEntry(TABLE, "a").join().orElseThrow().value())
        .isEqualTo(ConflictRetry.MAX_ATTEMPT_COUNT);
  }
}
