package dev.baton.metadata;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A check before each attempt of an action's first commit. It runs after the attempt's versions
 * were read, so whatever is committed after the check fails the attempt. Later commits only finish
 * the action, and are not checked. Thread-safe.
 */
public final class CommitGuard {
  private static final ScopedValue<CommitGuard> CURRENT = ScopedValue.newInstance();
  private static final CommitGuard NONE = new CommitGuard(CompletableFuture::allOf);

  private final Supplier<CompletableFuture<Void>> check;
  private volatile boolean hasCommitted;

  private CommitGuard(Supplier<CompletableFuture<Void>> check) {
    this.check = check;
  }

  /** Runs {@code action}. The commits that it starts on this thread fail if {@code check} does. */
  public static <T> T runAction(Supplier<CompletableFuture<Void>> check, Supplier<T> action) {
    return ScopedValue.where(CURRENT, new CommitGuard(check)).call(action::get);
  }

  /** Returns the guard of the calling thread's action, or one that permits every commit. */
  public static CommitGuard getCurrent() {
    return CURRENT.orElse(NONE);
  }

  public CompletableFuture<Long> runCommit(Supplier<CompletableFuture<Long>> commit) {
    if (hasCommitted || equals(NONE)) {
      return commit.get();
    }
    return check
        .get()
        .thenCompose(_ -> commit.get())
        .thenApply(version -> {
          hasCommitted = true;
          return version;
        });
  }
}
