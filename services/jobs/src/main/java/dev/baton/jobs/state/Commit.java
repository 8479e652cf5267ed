package dev.baton.jobs.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.baton.metadata.registry.PartitionProgress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A worker's results for the events between the commit {@code previousId} and {@code end}. It
 * counts only if that commit is the partition's last counted one.
 *
 * @param id random
 * @param end its checkpoint, and the epoch ends that it crossed
 * @param horizon what {@code end} covers. The next commit is computed with this rule-set version.
 * @param deltas see {@link Deltas}
 * @param deferredSequences by environment ID, the sequence from which {@code deltas} omit that
 *     environment's events; see {@link DeferredRange}
 * @param hasGap the log lacked some of the events. Needs version 4.
 */
public record Commit(
    int partition,
    long id,
    long previousId,
    PartitionProgress end,
    Watermark horizon,
    byte[] deltas,
    @Nullable Map<Integer, Long> deferredSequences,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasGap) {}
