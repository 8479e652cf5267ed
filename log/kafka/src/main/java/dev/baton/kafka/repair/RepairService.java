package dev.baton.kafka.repair;

import dev.baton.common.UnavailableException;
import dev.baton.kafka.repair.RepairProtocol.Description;
import dev.baton.transport.rpc.RpcRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.raft.LeaderAndEpoch;

/** Serves {@link RepairProtocol} through the phases of each start of Kafka. Thread-safe. */
public final class RepairService {
  /** Each phase adds a better source of the logs' states. */
  public sealed interface Phase {
    /** The disk is not verified. */
    record Stopped() implements Phase {}

    /** KRaft is not running yet. */
    record Verified(DiskRecovery recovery) implements Phase {}

    /** KRaft runs, but not the broker. */
    record InQuorum(DiskRecovery recovery, RunningBroker broker) implements Phase {}

    /** The broker has started. */
    record Serving(DiskRecovery recovery, RunningBroker broker, Scrubber scrubber)
        implements Phase {}
  }

  private final int selfId;
  private volatile Phase phase = new Phase.Stopped();

  public RepairService(RpcRouter rpc, BrokerDirectory disk, int selfId) {
    this.selfId = selfId;
    rpc.addMethod(
        RepairProtocol.DESCRIBE_LOGS, request -> runAsync(() -> describeLogs(request.logs())));
    rpc.addMethod(
        RepairProtocol.READ_BATCHES,
        request ->
            runAsync(() ->
                disk.getLog(request.log()).readBatches(request.offset(), request.endOffset())));
    rpc.addMethod(
        RepairProtocol.READ_SNAPSHOT,
        fileName -> runAsync(() -> disk.getLog(LogDirectory.METADATA_LOG).readSnapshot(fileName)));
    rpc.addMethod(
        RepairProtocol.VERIFY_LOG,
        name ->
            phase instanceof Phase.Serving serving
                ? serving.scrubber().requestVerification(name)
                : CompletableFuture.completedFuture(false));
  }

  public Phase getPhase() {
    return phase;
  }

  public void setPhase(Phase phase) {
    this.phase = phase;
  }

  private Description describeLogs(List<String> names) {
    return switch (phase) {
      case Phase.Stopped _ -> throw new UnavailableException("the disk is not verified yet");
      case Phase.Verified(DiskRecovery recovery) ->
          describeLogs(names, recovery::describeLog, LeaderAndEpoch.UNKNOWN);
      case Phase.InQuorum(DiskRecovery recovery, RunningBroker broker) ->
          describeLogs(
              names, name -> describeLog(name, recovery, broker), broker.getQuorumLeader());
      case Phase.Serving(DiskRecovery recovery, RunningBroker broker, Scrubber scrubber) ->
          describeLogs(
              names,
              name -> {
                LogState state = describeLog(name, recovery, broker);
                return scrubber.getDamage(name).map(state::withDamage).orElse(state);
              },
              broker.getQuorumLeader());
    };
  }

  private Description describeLogs(
      List<String> names, Function<String, LogState> describer, LeaderAndEpoch leader) {
    return new Description(
        names.stream().collect(Collectors.toMap(name -> name, describer)),
        leader.epoch(),
        leader.isLeader(selfId));
  }

  private static LogState describeLog(String name, DiskRecovery recovery, RunningBroker broker) {
    return broker.describeLog(name).orElseGet(() -> recovery.describeLog(name));
  }

  private static <T> CompletableFuture<T> runAsync(Supplier<T> handler) {
    return CompletableFuture.supplyAsync(handler, Thread::startVirtualThread);
  }
}
