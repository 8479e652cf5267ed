package dev.baton.controller.restore;

import dev.baton.common.UnavailableException;
import dev.baton.controller.zookeeper.Ancestry;
import dev.baton.controller.zookeeper.HistoryPrefix;
import dev.baton.metadata.client.MetadataImage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds the newest of a backup, the query nodes' copies and the controllers' earlier metadata. It
 * has no timeout, because a holder that does not answer may have the newest. One thread at a time
 * may call it, and blocks.
 */
final class ImageSelection {
  /** The image to restore, and the histories whose changes it includes. */
  record Result(MetadataImage image, Ancestry ancestry) {}

  /** The {@code source} of an image is its holder's name, or {@link #BACKUP_SOURCE}. */
  private record Candidate(
      String source, MetadataImage image, HistoryPrefix prefix, Ancestry ancestry) {
    Candidate(String source, MetadataImage image) {
      this(source, image, MetadataRestore.readPrefix(image), Ancestry.ofImage(image));
    }

    String clusterId() {
      return image.findSettings().orElseThrow().clusterId();
    }
  }

  private static final String BACKUP_SOURCE = "the backup";

  private final RestoreRequest request;
  private final MetadataImage backup;
  private final Set<String> unresponsiveHolders;
  private final Set<String> controllerNames;
  private final Set<String> unresponsiveControllers;
  private final Function<String, MetadataImage> fetchCopy;
  private final List<Candidate> copies = new ArrayList<>();

  /**
   * {@code fetchCopy} reads the copy of one of {@code holderNames} or {@code controllerNames}, or
   * throws {@link UnavailableException}. No controller is awaited, since those of the quorum run.
   */
  ImageSelection(
      RestoreRequest request,
      MetadataImage backup,
      Set<String> holderNames,
      Set<String> controllerNames,
      Function<String, MetadataImage> fetchCopy) {
    this.request = request;
    this.backup = backup;
    this.unresponsiveHolders = new TreeSet<>(holderNames);
    this.controllerNames = controllerNames;
    this.unresponsiveControllers = new TreeSet<>(controllerNames);
    this.fetchCopy = fetchCopy;
  }

  void addHolder(String name) {
    unresponsiveHolders.add(name);
  }

  /** Throws {@link UnavailableException} with the reason if it cannot decide yet. */
  Result selectImage() {
    unresponsiveHolders.removeIf(this::tryFetchCopy);
    List<String> awaited =
        unresponsiveHolders.stream().filter(name -> !request.lostNodes().contains(name)).toList();
    if (!awaited.isEmpty()) {
      throw new UnavailableException(
          "the restore waits for the copies of the metadata on %s; start those nodes, on empty disks if necessary, or stop the controllers and repeat \"baton restore\" with --lost %s"
              .formatted(awaited, String.join(",", unresponsiveHolders)));
    }
    unresponsiveControllers.removeIf(this::tryFetchCopy);
    List<Candidate> candidates = listCandidates();
    if (!request.discardLog()
        && candidates.stream().allMatch(candidate -> candidate.source().equals(BACKUP_SOURCE))) {
      throw new UnavailableException(
          "no query node has a copy of the metadata, and a backup does not describe the present log; start those query nodes on their disks, or repeat \"baton restore\" with --from and --discard-log");
    }
    List<String> clusterIds = candidates.stream().map(Candidate::clusterId).distinct().toList();
    if (clusterIds.size() != 1) {
      throw new UnavailableException(
          clusterIds.isEmpty()
              ? "no query node has a copy of the metadata; repeat \"baton restore\" with --from"
              : "the backup and the query nodes' copies belong to different clusters: "
                  + clusterIds);
    }
    if (request.discardLog()) {
      requireUndivergedLogs(candidates);
    }
    Candidate selected = selectCandidate(candidates);
    Ancestry ancestry = selected.ancestry();
    for (Candidate other : listNewestPerRestore(candidates)) {
      // The nodes that accepted a restore without changes can continue from the selected image.
      if (selected.ancestry().includesAllChanges(other.ancestry())) {
        ancestry = ancestry.withAncestors(other.ancestry().ancestors());
      }
    }
    return new Result(selected.image(), ancestry);
  }

  /** Omits a new cluster that the controllers have created on empty disks. */
  private List<Candidate> listCandidates() {
    List<Candidate> candidates = new ArrayList<>(copies);
    backup.findSettings().ifPresent(_ -> candidates.add(new Candidate(BACKUP_SOURCE, backup)));
    Set<String> clusterIds =
        candidates.stream()
            .filter(candidate -> !controllerNames.contains(candidate.source()))
            .map(Candidate::clusterId)
            .collect(Collectors.toSet());
    return candidates.stream()
        .filter(candidate -> clusterIds.isEmpty() || clusterIds.contains(candidate.clusterId()))
        .toList();
  }

  /**
   * A restore that discards the log keeps the replicas and batch IDs of every node that answers,
   * also of a lost one, so it must not combine two continuations of one log.
   */
  private static void requireUndivergedLogs(List<Candidate> candidates) {
    List<Candidate> diverged =
        candidates.stream()
            .filter(candidate ->
                candidates.stream()
                    .anyMatch(other -> candidate.ancestry().hasLogDivergedFrom(other.ancestry())))
            .toList();
    if (!diverged.isEmpty()) {
      throw new UnavailableException(
          "an earlier restore continued the log without its latest routes, so these can have different events at the same sequences: %s; stop all nodes, move the data_dir of those on one side away, or omit --from for the backup, and repeat \"baton restore\""
              .formatted(describeCandidates(diverged)));
    }
  }

  private Candidate selectCandidate(List<Candidate> candidates) {
    Optional<Candidate> complete = findIncludingAll(candidates, Ancestry::includesAllChanges);
    if (!request.discardLog()) {
      // Only the latest restore can describe the log. A node that has seen more refuses it.
      return complete.orElseGet(() -> listNewestPerRestore(candidates).getFirst());
    }
    List<Candidate> required =
        candidates.stream()
            .filter(candidate -> !request.lostNodes().contains(candidate.source()))
            .toList();
    return complete
        .or(() -> findIncludingAll(candidates, Ancestry::includesTenantChanges))
        .or(() -> findIncludingAll(required, Ancestry::includesTenantChanges))
        .orElseThrow(() -> new UnavailableException(describeDivergence(required)));
  }

  private static Optional<Candidate> findIncludingAll(
      List<Candidate> candidates, BiPredicate<Ancestry, Ancestry> includes) {
    List<Candidate> newest = listNewestPerRestore(candidates);
    return newest.stream()
        .filter(candidate ->
            newest.stream()
                .allMatch(other -> includes.test(candidate.ancestry(), other.ancestry())))
        .findFirst();
  }

  /** Returns one candidate for each restore time, the latest first. */
  private static List<Candidate> listNewestPerRestore(List<Candidate> candidates) {
    SortedMap<Long, Candidate> newest = new TreeMap<>(Comparator.reverseOrder());
    for (Candidate candidate : candidates) {
      newest.merge(
          candidate.prefix().restoreTimeMs(),
          candidate,
          (best, next) -> next.prefix().isAheadOf(best.prefix()) ? next : best);
    }
    return List.copyOf(newest.values());
  }

  private static String describeDivergence(List<Candidate> candidates) {
    return "the metadata has diverged since an earlier restore, and each version lacks changes of environments, keys or rules that another has: %s; stop all nodes and repeat \"baton restore\" with --lost for the nodes, or without --from for the backup, whose changes you give up"
        .formatted(describeCandidates(candidates));
  }

  private static String describeCandidates(List<Candidate> candidates) {
    return candidates.stream()
        .map(candidate ->
            candidate.source()
                + (candidate.prefix().restoreTimeMs() == 0
                    ? " (never restored)"
                    : " (restored at %s)"
                        .formatted(Instant.ofEpochMilli(candidate.prefix().restoreTimeMs()))))
        .collect(Collectors.joining(", "));
  }

  private boolean tryFetchCopy(String holderName) {
    try {
      MetadataImage copy = fetchCopy.apply(holderName);
      boolean ignoresRehearsal = request.replacesRehearsal(backup.findSettings().isPresent());
      copy.findSettings()
          .filter(settings -> !(ignoresRehearsal && settings.describesRehearsal()))
          .ifPresent(_ -> copies.add(new Candidate(holderName, copy)));
      return true;
    } catch (UnavailableException _) {
      return false;
    }
  }
}
