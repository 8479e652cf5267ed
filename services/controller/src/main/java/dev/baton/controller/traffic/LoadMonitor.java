package dev.baton.controller.traffic;

import dev.baton.common.Futures;
import dev.baton.common.ThreadEventLoop;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.logclient.protocol.UsageMethods;
import dev.baton.logclient.protocol.UsageMethods.FlowLoad;
import dev.baton.logclient.protocol.UsageMethods.LoadRequest;
import dev.baton.transport.rpc.RpcClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Polls the writers for their largest flows. Thread-safe. */
final class LoadMonitor {
  static final long INTERVAL_MS = 500;
  private static final long REPLY_WAIT_MS = 100;
  private static final long MAX_REPORT_AGE_MS = 2_000;

  private record Report(long requestMs, List<FlowLoad> flows) {}

  private final RpcClient rpc;
  private final Map<String, Report> reportsByNode = new ConcurrentHashMap<>();

  LoadMonitor(RpcClient rpc) {
    this.rpc = rpc;
  }

  /** Blocks briefly. A later reply counts from its arrival. */
  void pollWriters(List<NodeObservation> ingestNodes, LoadRequest request) {
    long nowMs = ThreadEventLoop.readMonotonicMs();
    Futures.collectAll(
            ingestNodes.stream()
                .map(node ->
                    rpc.call(
                            node.info().rpcEndpoint(),
                            UsageMethods.LOAD,
                            request,
                            MAX_REPORT_AGE_MS)
                        .thenAccept(report ->
                            reportsByNode.put(node.name(), new Report(nowMs, report.flows())))
                        .exceptionally(_ -> null))
                .toList())
        .completeOnTimeout(List.of(), REPLY_WAIT_MS, TimeUnit.MILLISECONDS)
        .join();
  }

  List<FlowLoad> listLoads() {
    long nowMs = ThreadEventLoop.readMonotonicMs();
    reportsByNode.values().removeIf(report -> nowMs - report.requestMs() > MAX_REPORT_AGE_MS);
    return reportsByNode.values().stream().flatMap(report -> report.flows().stream()).toList();
  }

  /** Returns the sums of {@code getValue} by environment ID. */
  Map<Integer, Long> sumLoads(ToLongFunction<FlowLoad> getValue) {
    return listLoads().stream()
        .collect(
            Collectors.groupingBy(
                load -> load.flow().environmentId(), Collectors.summingLong(getValue)));
  }
}
