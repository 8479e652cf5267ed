package dev.baton.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Futures;
import dev.baton.common.Versioned;
import dev.baton.metadata.InMemoryMetadataStore;
import dev.baton.metadata.Table;
import dev.baton.transport.http.HttpRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RequestGuardTest {
  private static final Table<String> TABLE = new Table<>("values", String.class, 0);

  private final InMemoryMetadataStore metadata = new InMemoryMetadataStore();
  private final AtomicLong clockMs = new AtomicLong();
  private final Request request = new Request(new CompletableFuture<>());
  @AutoClose private final RequestGuard guard = new RequestGuard(clockMs::get);

  @Test
  void requestThatArrivedDuringAPauseWaitsForItsDisconnection() {
    clockMs.addAndGet(10_000);
    CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS)
        .execute(() -> request.abandonment().complete(null));

    assertThatThrownBy(() -> updateValue(_ -> "late"))
        .hasMessageContaining("the client disconnected");
    assertThat(metadata.readTable(TABLE).join()).isEmpty();
  }

  @Test
  void disconnectionDuringTheHandlerPreventsItsCommit() {
    assertThatThrownBy(() ->
            updateValue(_ -> {
              request.abandonment().complete(null);
              return "late";
            }))
        .hasMessageContaining("the client disconnected");
    assertThat(metadata.readTable(TABLE).join()).isEmpty();
  }

  @Test
  void handlerFinishesAfterItsFirstCommit() {
    Versioned<String> entry =
        guard.handleRequest(
            request,
            _ -> {
              metadata.updateEntry(TABLE, "a", _ -> "first").join();
              request.abandonment().complete(null);
              return metadata.updateEntry(TABLE, "a", _ -> "second").join();
            });

    assertThat(entry.value()).isEqualTo("second");
  }

  private void updateValue(Function<Optional<String>, String> update) {
    guard.handleRequest(
        request, _ -> Futures.awaitResult(metadata.updateEntry(TABLE, "a", update)));
  }

  private record Request(CompletableFuture<Void> abandonment) implements HttpRequest {
    @Override
    public byte[] body() {
      return new byte[0];
    }

    @Override
    public String header(String name) {
      return "";
    }

    @Override
    public String pathParameter(String name) {
      return "";
    }

    @Override
    public String queryParameter(String name) {
      return "";
    }
  }
}
