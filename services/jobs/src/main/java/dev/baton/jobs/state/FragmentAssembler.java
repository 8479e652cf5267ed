package dev.baton.jobs.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Joins {@link JobRecord.Fragment}s, which may be interleaved with other records. Deterministic,
 * and not thread-safe.
 */
public final class FragmentAssembler {
  /** The job time after which a record whose next fragment has not arrived is discarded. */
  private static final long TIMEOUT_MS = 30_000;

  private record PartialRecord(List<byte[]> fragments, long deadlineMs) {}

  private final Map<Long, PartialRecord> partialRecordsById = new HashMap<>();

  public boolean hasPartialRecord() {
    return !partialRecordsById.isEmpty();
  }

  /** Returns the record that {@code record} is or completes at the job time {@code timeMs}. */
  public Optional<JobRecord> addRecord(JobRecord record, long timeMs) {
    partialRecordsById.values().removeIf(partial -> partial.deadlineMs() < timeMs);

    if (!(record instanceof JobRecord.Fragment fragment)) {
      return Optional.of(record);
    }
    PartialRecord partial = partialRecordsById.remove(fragment.recordId());
    List<byte[]> fragments = partial == null ? new ArrayList<>() : partial.fragments();
    if (fragment.index() != fragments.size()) {
      return Optional.empty();
    }
    fragments.add(fragment.bytes());
    if (fragments.size() < fragment.count()) {
      partialRecordsById.put(
          fragment.recordId(), new PartialRecord(fragments, timeMs + TIMEOUT_MS));
      return Optional.empty();
    }
    return Optional.of(JobCodec.decodeFragments(fragments));
  }
}
