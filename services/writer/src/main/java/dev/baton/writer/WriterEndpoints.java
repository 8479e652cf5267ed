package dev.baton.writer;

import dev.baton.common.Futures;
import dev.baton.common.MemoryPool;
import dev.baton.common.UnavailableException;
import dev.baton.log.Position;
import dev.baton.log.format.BinaryFields;
import dev.baton.log.state.StateDelta;
import dev.baton.log.write.PartitionWriter;
import dev.baton.logclient.protocol.AppendReply;
import dev.baton.logclient.protocol.AppendRequest;
import dev.baton.logclient.protocol.CapacityTrial;
import dev.baton.logclient.protocol.HandoffCommand;
import dev.baton.logclient.protocol.HeartbeatReply;
import dev.baton.logclient.protocol.HeartbeatRequest;
import dev.baton.logclient.protocol.SealRequest;
import dev.baton.logclient.protocol.TailReply;
import dev.baton.logclient.protocol.TailReport;
import dev.baton.logclient.protocol.TailRequest;
import dev.baton.logclient.protocol.WriterMethods;
import dev.baton.logclient.protocol.WriterTransport;
import dev.baton.node.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers the calls that an ingest node serves. No call ever starts a takeover. Confined to the
 * host's loop.
 */
final class WriterEndpoints {
  private static final long MAX_UNCONFIRMED_BYTES = MemoryPool.UNCONFIRMED_BATCHES.limitBytes();
  private static final long MAX_REQUEST_AGE_MS = 30_000;
  private static final int MAX_HEARTBEAT_ID_COUNT = 1 << 17;

  private final SupervisorContext host;
  private final List<PartitionAgent> agents;
  private final BooleanSupplier isStopping;

  private long unconfirmedBytes;
  private long maxIdCountPerWindow = Long.MAX_VALUE;

  WriterEndpoints(SupervisorContext host, List<PartitionAgent> agents, BooleanSupplier isStopping) {

    this.isStopping = isStopping;
    this.host = host;
    this.agents = agents;
  }

  void serveMethods(NodeContext node) {
    WriterTransport transport = host.transport();
    transport.serveProducerMethods(node, this::handleAppend, this::handleTails);
    transport.serveMethod(node, WriterMethods.TAIL, this::handleTails);
    transport.serveMethod(
        node,
        WriterMethods.HEARTBEAT,
        requests -> CompletableFuture.completedFuture(handleHeartbeats(requests)));
    transport.serveMethod(node, WriterMethods.SEAL, this::handleSeal);
    transport.serveMethod(node, HandoffCommand.METHOD, this::handleHandoff);
    transport.serveMethod(node, CapacityTrial.METHOD, this::handleTrial);
  }

  void setWindowLimit(long idCount) {
    maxIdCountPerWindow = idCount;
  }

  private CompletableFuture<AppendReply> handleAppend(AppendRequest request) {
    int partition = request.partition();
    return callWriter(partition, writing -> appendBatch(writing, request))
        .handle((position, failure) -> {
          long logTimeMs =
              findWriting(partition).map(writing -> writing.state().stamp().logTimeMs()).orElse(0L);
          return failure == null
              ? new AppendReply.Acked(logTimeMs, position)
              : new AppendReply.Retry(
                  logTimeMs,
                  host.directory().getOwnership(partition),
                  String.valueOf(Futures.unwrapCause(failure).getMessage()));
        });
  }

  private CompletableFuture<Position> appendBatch(
      PartitionAgent.Writing writing, AppendRequest request) {
    String refusal = findRefusal(writing, request);
    if (refusal != null) {
      return CompletableFuture.failedFuture(new UnavailableException(refusal));
    }
    int byteCount = BinaryFields.measureBatch(request.batch());
    unconfirmedBytes += byteCount;
    CompletableFuture<Position> ack = writing.writer().appendBatch(request.batch());
    if (!ack.isCompletedExceptionally()) {
      writing.senders().recordAccepted(request.order());
    }
    return ack.whenComplete((_, _) -> unconfirmedBytes -= byteCount);
  }

  private @Nullable String findRefusal(PartitionAgent.Writing writing, AppendRequest request) {
    if (writing.state().stamp().logTimeMs() - request.logTimeMs() > MAX_REQUEST_AGE_MS) {
      return "the request may be from before a pause";
    }
    if (!writing.senders().isInOrder(request.order())) {
      return "an earlier batch was refused";
    }
    if (writing.state().window().containsId(request.batch().id())) {
      return null;
    }
    if (unconfirmedBytes >= MAX_UNCONFIRMED_BYTES) {
      return "the writers' queues on " + host.nodeName() + " are full";
    }
    if (writing.state().window().idCount() >= maxIdCountPerWindow) {
      return "the deduplication windows on "
          + host.nodeName()
          + " are full; send larger batches, or add ingest nodes or heap";
    }
    return null;
  }

  private CompletableFuture<List<TailReply>> handleTails(List<TailRequest> requests) {
    return CompletableFuture.completedFuture(requests.stream().map(this::handleTail).toList());
  }

  private TailReply handleTail(TailRequest request) {
    return new TailReply(
        host.directory().getOwnership(request.partition()),
        findWriting(request.partition())
            .map(writing ->
                TailReport.fromTail(writing.writer().getTail(), host.loop().monotonicMs()))
            .orElse(null));
  }

  private List<HeartbeatReply> handleHeartbeats(List<HeartbeatRequest> requests) {
    List<HeartbeatReply> replies = new ArrayList<>();
    int remainingIdCount = MAX_HEARTBEAT_ID_COUNT;
    for (HeartbeatRequest request : requests) {
      int maxIdCount = remainingIdCount;
      StateDelta delta =
          findWriting(request.partition())
              .map(writing -> writing.state().createDelta(request.fromIndex(), maxIdCount))
              .orElse(null);
      remainingIdCount -= delta == null ? 0 : delta.idCount();
      replies.add(
          new HeartbeatReply(
              host.directory().getOwnership(request.partition()),
              isStopping.getAsBoolean(),
              delta));
    }
    return replies;
  }

  private CompletableFuture<StateDelta> handleSeal(SealRequest request) {
    return callWriter(
        request.successor().id().partition(),
        writing ->
            writing
                .handoff()
                .moveToNode(request.successor())
                .thenApply(
                    _ -> writing.state().createDelta(request.fromIndex(), Integer.MAX_VALUE)));
  }

  private CompletableFuture<Integer> handleHandoff(HandoffCommand command) {
    return callWriter(
        command.partition(),
        writing -> writing.handoff().moveToCluster(command.logCluster(), command.guards()));
  }

  private CompletableFuture<CapacityTrial.Result> handleTrial(CapacityTrial trial) {
    List<PartitionWriter> writers =
        trial.partitions().stream()
            .flatMap(partition -> findWriting(partition).stream())
            .map(PartitionAgent.Writing::writer)
            .toList();
    return CapacityTrialRun.runTrial(host.writers(), writers, trial.logCluster());
  }

  private <T> CompletableFuture<T> callWriter(
      int partition, Function<PartitionAgent.Writing, CompletableFuture<T>> call) {
    return findWriting(partition)
        .map(call)
        .orElseGet(() ->
            CompletableFuture.failedFuture(
                new UnavailableException(
                    host.nodeName() + " is not writing partition " + partition)));
  }

  private Optional<PartitionAgent.Writing> findWriting(int partition) {
    return partition >= 0 && partition < agents.size()
        ? agents.get(partition).getWriting()
        : Optional.empty();
  }
}
