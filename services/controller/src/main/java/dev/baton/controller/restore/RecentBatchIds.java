package dev.baton.controller.restore;

import dev.baton.common.BatonException;
import dev.baton.common.Futures;
import dev.baton.log.BatchId;
import dev.baton.log.SequenceRange;
import dev.baton.log.format.IdRun;
import dev.baton.logclient.protocol.AbandonMethods;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.transport.rpc.RpcClient;
import dev.baton.transport.rpc.RpcMethod;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Batch IDs of one partition, with which a new log starts its deduplication window. Not
 * thread-safe.
 */
public final class RecentBatchIds {
  /**
   * Like {@link AbandonMethods#READ_IDS}, for the saved IDs of the batches that a query node's
   * files hold. Served while a restore is pending, which all nodes run with this release.
   */
  public static final RpcMethod<AbandonMethods.IdRequest, List<IdRun>> READ_SAVED =
      new RpcMethod<>(
          "restore.read-ids",
          AbandonMethods.READ_IDS.requestCodec(),
          AbandonMethods.READ_IDS.replyCodec());

  private static final Logger LOG = LoggerFactory.getLogger(RecentBatchIds.class);
  private static final long CALL_TIMEOUT_MS = 10_000;

  /** A node reads the data files of the IDs in its reply to {@link #READ_SAVED}. */
  private static final long READ_SAVED_TIMEOUT_MS = 120_000;

  /** A run fits one record of the log. */
  private static final int MAX_RUN_ID_COUNT = 32_768;

  private final NavigableMap<Long, BatchId> idsByEndSequence = new TreeMap<>();

  /**
   * Adds all IDs that {@code nodes} have. Blocks. Removes the nodes that do not answer from that
   * set, so that they delay no further partition.
   */
  public void fetchFrom(
      RpcClient rpc,
      Set<NodeInfo> nodes,
      RpcMethod<AbandonMethods.IdRequest, List<IdRun>> method,
      int partition) {
    for (NodeInfo node : List.copyOf(nodes)) {
      try {
        fetchFromNode(rpc, node, method, partition);
      } catch (BatonException e) {
        LOG.warn("Continuing without the batch IDs of {}: {}", node.name(), e.getMessage());
        nodes.remove(node);
      }
    }
  }

  private void fetchFromNode(
      RpcClient rpc,
      NodeInfo node,
      RpcMethod<AbandonMethods.IdRequest, List<IdRun>> method,
      int partition) {
    long fromSequence = 0;
    while (true) {
      List<IdRun> runs =
          Futures.awaitResult(
              rpc.call(
                  node.rpcEndpoint(),
                  method,
                  new AbandonMethods.IdRequest(partition, fromSequence),
                  method.equals(READ_SAVED) ? READ_SAVED_TIMEOUT_MS : CALL_TIMEOUT_MS));
      if (runs.isEmpty()) {
        return;
      }
      addRuns(runs);
      fromSequence = runs.getLast().getEndSequence(runs.getLast().idCount() - 1);
    }
  }

  /** Each ID of {@code runs} must have its sequence. */
  public void addRuns(List<IdRun> runs) {
    for (IdRun run : runs) {
      for (int offset = 0; offset < run.idCount(); offset++) {
        idsByEndSequence.put(
            run.getEndSequence(offset),
            new BatchId(run.words()[2 * offset], run.words()[2 * offset + 1]));
      }
    }
  }

  /** Keeps only the batches whose last event is in {@code ranges}, which hold whole batches. */
  public void retainRanges(List<SequenceRange> ranges) {
    Map<Long, BatchId> kept = new TreeMap<>();
    ranges.forEach(range ->
        kept.putAll(
            idsByEndSequence.subMap(range.firstSequence(), false, range.endSequence(), true)));
    idsByEndSequence.clear();
    idsByEndSequence.putAll(kept);
  }

  /** Returns the IDs that end above {@code fromSequence}, from index 0 on and at log time 0. */
  public Stream<IdRun> streamRuns(long fromSequence) {
    AtomicLong nextIndex = new AtomicLong();
    return idsByEndSequence.tailMap(fromSequence, false).entrySet().stream()
        .gather(Gatherers.windowFixed(MAX_RUN_ID_COUNT))
        .map(entries ->
            new IdRun(
                nextIndex.getAndAdd(entries.size()),
                0,
                entries.stream()
                    .map(Map.Entry::getValue)
                    .flatMapToLong(id -> LongStream.of(id.high(), id.low()))
                    .toArray(),
                entries.stream().mapToLong(Map.Entry::getKey).toArray()));
  }
}
