package dev.baton.replica.lifecycle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Searches for the layout with the smallest fullest node, in which each partition is on two nodes
 * of different failure domains. That is NP-hard, so the search is bounded, and reports what it has
 * proven. Not thread-safe.
 */
final class ReplicaPacking {
  /**
   * The best layout that the search has found.
   *
   * @param nodes for each node, the indexes of its partitions
   * @param provenBytes no layout has a smaller fullest node
   */
  record Layout(List<List<Integer>> nodes, long fullestBytes, long provenBytes) {}

  private static final class Node {
    final String failureDomain;
    final List<Integer> partitions = new ArrayList<>();
    long sizeBytes;

    Node(String failureDomain) {
      this.failureDomain = failureDomain;
    }
  }

  /** Smaller partitions than the largest this many only go to the emptiest nodes. */
  private static final int MAX_SEARCH_DEPTH = 64;

  /** Bounds the search for one capacity: it visits about this many nodes. */
  private static final int MAX_VISIT_COUNT = 200_000;

  private final long[] sizes;

  /** Element i is the sum of the sizes before index i. */
  private final long[] prefixBytes;

  private final List<Node> nodes = new ArrayList<>();
  private final int copyCount;
  private long remainingVisitCount;
  private Layout best = new Layout(List.of(), Long.MAX_VALUE, 0);

  /** Takes the nodes' {@code zones} by name, and the partitions' {@code sizes}, largest first. */
  ReplicaPacking(Map<String, String> zones, long[] sizes) {
    this.sizes = sizes;
    prefixBytes = LongStream.concat(LongStream.of(0), Arrays.stream(sizes)).toArray();
    Arrays.parallelPrefix(prefixBytes, Long::sum);
    boolean hasSeveralZones = zones.values().stream().distinct().count() > 1;
    zones.forEach((name, zone) -> nodes.add(new Node(hasSeveralZones ? zone : name)));
    copyCount = Math.min(2, nodes.size());
  }

  /** Bisects the capacity of a node to a thousandth, or until a layout fits {@code maxBytes}. */
  Layout findLayout(long maxBytes) {
    completeGreedily(0);
    long provenBytes = 0;
    for (long upperBytes = best.fullestBytes();
        upperBytes > maxBytes && upperBytes - provenBytes > upperBytes / 1000; ) {
      long capacityBytes = provenBytes <= maxBytes ? maxBytes : (provenBytes + upperBytes) / 2;
      if (mayFit(capacityBytes)) {
        upperBytes = Math.min(capacityBytes, best.fullestBytes());
      } else {
        provenBytes = capacityBytes + 1;
      }
    }
    return new Layout(best.nodes(), best.fullestBytes(), provenBytes);
  }

  /** Returns false only if no layout keeps every node within {@code capacityBytes}. */
  private boolean mayFit(long capacityBytes) {
    remainingVisitCount = MAX_VISIT_COUNT;
    return IntStream.rangeClosed(1, sizes.length).allMatch(count -> hasSlots(count, capacityBytes))
        && mayFitFrom(0, capacityBytes);
  }

  /**
   * Returns whether the nodes can hold as many copies as the {@code count} largest partitions have.
   */
  private boolean hasSlots(int count, long capacityBytes) {
    long slotCount =
        IntStream.range(0, count)
            .filter(first -> prefixBytes[count] - prefixBytes[first] <= capacityBytes)
            .count();
    return hasCapacity(count, _ -> slotCount);
  }

  /** Returns whether all copies of {@code demand} fit, if no failure domain takes more than one. */
  private boolean hasCapacity(long demand, ToLongFunction<Node> getCapacity) {
    Map<String, Long> capacities = new HashMap<>();
    nodes.forEach(
        node -> capacities.merge(node.failureDomain, getCapacity.applyAsLong(node), Long::sum));
    return capacities.values().stream().mapToLong(capacity -> Math.min(capacity, demand)).sum()
        >= copyCount * demand;
  }

  private boolean mayFitFrom(int index, long capacityBytes) {
    remainingVisitCount -= nodes.size();
    if (!hasCapacity(
        prefixBytes[sizes.length] - prefixBytes[index], node -> capacityBytes - node.sizeBytes)) {
      return false;
    }
    if (index == Math.min(sizes.length, MAX_SEARCH_DEPTH) || remainingVisitCount < 0) {
      completeGreedily(index);
      return true;
    }
    for (List<Node> holders : listHolders(capacityBytes - sizes[index], Integer.MAX_VALUE)) {
      holders.forEach(node -> addPartition(node, index));
      boolean mayFit = mayFitFrom(index + 1, capacityBytes);
      holders.forEach(node -> removePartitionsFrom(node, index));
      if (mayFit) {
        return true;
      }
    }
    return false;
  }

  /**
   * Records the layout in which the partitions from {@code firstIndex} on take the emptiest nodes.
   */
  private void completeGreedily(int firstIndex) {
    for (int index = firstIndex; index < sizes.length; index++) {
      for (Node node : listHolders(Long.MAX_VALUE, 1).getFirst()) {
        addPartition(node, index);
      }
    }
    long fullestBytes = nodes.stream().mapToLong(node -> node.sizeBytes).max().orElse(0);
    if (fullestBytes < best.fullestBytes()) {
      best =
          new Layout(
              nodes.stream().map(node -> List.copyOf(node.partitions)).toList(), fullestBytes, 0);
    }
    nodes.forEach(node -> removePartitionsFrom(node, firstIndex));
  }

  /**
   * Returns up to {@code maxCount} choices of nodes with at most {@code maxUsedBytes}, emptiest
   * first.
   */
  private List<List<Node>> listHolders(long maxUsedBytes, int maxCount) {
    List<Node> emptiestFirst =
        nodes.stream()
            .filter(node -> node.sizeBytes <= maxUsedBytes)
            .sorted(Comparator.comparingLong(node -> node.sizeBytes))
            .toList();
    if (copyCount == 1) {
      return emptiestFirst.stream().map(List::of).toList();
    }
    List<List<Node>> choices = new ArrayList<>();
    for (int second = 1; second < emptiestFirst.size(); second++) {
      for (int first = 0; first < second && choices.size() < maxCount; first++) {
        if (!emptiestFirst
            .get(first)
            .failureDomain
            .equals(emptiestFirst.get(second).failureDomain)) {
          choices.add(List.of(emptiestFirst.get(first), emptiestFirst.get(second)));
        }
      }
    }
    return choices;
  }

  private void addPartition(Node node, int index) {
    node.partitions.add(index);
    node.sizeBytes += sizes[index];
  }

  private void removePartitionsFrom(Node node, int firstIndex) {
    while (!node.partitions.isEmpty() && node.partitions.getLast() >= firstIndex) {
      node.sizeBytes -= sizes[node.partitions.removeLast()];
    }
  }
}
