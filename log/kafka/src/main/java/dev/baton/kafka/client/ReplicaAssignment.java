package dev.baton.kafka.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Chooses the replicas of a topic's partitions. The first replica is the preferred leader. */
public final class ReplicaAssignment {
  private ReplicaAssignment() {}

  /**
   * Leaders are shuffled, because writers are placed in rotation, and all partitions of one ingest
   * node would otherwise have the same leader.
   *
   * @param racks the brokers of each rack, in the order of the racks' names
   */
  public static <T> Map<Integer, List<T>> assignReplicas(List<List<T>> racks, int partitionCount) {
    List<Integer> partitions = new ArrayList<>(IntStream.range(0, partitionCount).boxed().toList());
    Collections.shuffle(partitions, new Random(0));
    return IntStream.range(0, partitionCount)
        .boxed()
        .collect(Collectors.toMap(partitions::get, rank -> chooseReplicas(racks, rank)));
  }

  /**
   * The followers' order alternates, so that a failed leader's partitions go to both other zones.
   */
  private static <T> List<T> chooseReplicas(List<List<T>> racks, int rank) {
    int round = rank / racks.size();
    return (round % 2 == 0 ? IntStream.of(0, 1, 2) : IntStream.of(0, 2, 1))
        .mapToObj(step -> racks.get((rank + step) % racks.size()))
        .map(brokers -> brokers.get(round % brokers.size()))
        .toList();
  }
}
