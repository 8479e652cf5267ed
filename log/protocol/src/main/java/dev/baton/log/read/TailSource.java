package dev.baton.log.read;

import dev.baton.common.Cancellable;
import dev.baton.log.Tail;
import java.util.function.Consumer;

/** Tells readers what the partitions' writers have confirmed. Confined to the readers' loop. */
public interface TailSource {
  /**
   * Calls {@code listener} several times a second while a writer of {@code partition} is reachable.
   * A report may be older than an earlier one.
   */
  Cancellable subscribe(int partition, Consumer<Tail> listener);
}
