package dev.baton.log.write;

import static java.util.Objects.requireNonNull;

import dev.baton.log.state.EnvironmentTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The callers that wait until a fence is confirmed. Confined to the writer's loop. */
final class FenceWaiters {
  private record Fence(int environmentId, long mapVersion) {}

  private final EnvironmentTable confirmed;
  private final Map<Fence, CompletableFuture<Void>> confirmations = new LinkedHashMap<>();

  FenceWaiters(EnvironmentTable confirmed) {
    this.confirmed = confirmed;
  }

  CompletableFuture<Void> awaitFence(int environmentId, long mapVersion) {
    Fence fence = new Fence(environmentId, mapVersion);
    return isConfirmed(fence)
        ? CompletableFuture.completedFuture(null)
        : confirmations.computeIfAbsent(fence, _ -> new CompletableFuture<>());
  }

  void completeConfirmedFences() {
    if (!confirmations.isEmpty()) {
      confirmations.keySet().stream()
          .filter(this::isConfirmed)
          .toList()
          .forEach(fence -> requireNonNull(confirmations.remove(fence)).complete(null));
    }
  }

  void failFences(Throwable failure) {
    List.copyOf(confirmations.values()).forEach(future -> future.completeExceptionally(failure));
    confirmations.clear();
  }

  private boolean isConfirmed(Fence fence) {
    return confirmed.getEntry(fence.environmentId()).mapVersion() >= fence.mapVersion();
  }
}
