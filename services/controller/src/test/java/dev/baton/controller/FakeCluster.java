package dev.baton.controller;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.Endpoint;
import dev.baton.common.UnavailableException;
import dev.baton.common.Versioned;
import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.controller.cluster.MetadataReads;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.route.SegmentState;
import dev.baton.log.segment.HealthCheck;
import dev.baton.log.segment.InMemorySegmentStore;
import dev.baton.log.segment.SegmentAppender;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentStores;
import dev.baton.metadata.InMemoryMetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Placement;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import dev.baton.node.Headroom;
import dev.baton.node.NodeStatus;
import dev.baton.node.PartitionStatus;
import dev.baton.transport.rpc.RpcClient;
import dev.baton.transport.rpc.RpcMethod;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Metadata, log clusters and node reports that a test edits directly. */
public final class FakeCluster {
  private static final HealthCheck UNREACHABLE =
      new HealthCheck("reachability", HealthCheck.Outcome.FAILED, "no answer", "Start it.");

  public final InMemoryMetadataStore metadata = new InMemoryMetadataStore();
  public final ClusterSettings settings;
  public final Map<String, NodeObservation> nodes = new TreeMap<>();
  public final Map<String, List<HealthCheck>> health = new HashMap<>();
  private final Map<String, InMemorySegmentStore> stores = new HashMap<>();

  /**
   * Creates a cluster with one system partition, log clusters blue and green, and no nodes or
   * routes.
   */
  public FakeCluster(int partitionCount) {
    settings = new ClusterSettings("test", partitionCount, 1, "blue");
    List.of("blue", "green").forEach(this::addLogCluster);
  }

  public static NodeInfo createNodeInfo(String name, Role role, String zone) {
    return new NodeInfo(name, role, zone, new Endpoint(name, 1), "http://" + name, null);
  }

  /** Returns a checkpoint of a log that has 100 records of one event in each sealed epoch. */
  public static Checkpoint createCheckpoint(int epoch, long offset) {
    long sequence = (epoch - 1) * 100L + offset;
    return new Checkpoint(new Position(epoch, offset), sequence, sequence * 31);
  }

  /**
   * Returns a client whose calls get the encoded reply that {@code server} returns for their target
   * and request.
   */
  public static RpcClient createRpcClient(BiFunction<Endpoint, Object, byte[]> server) {
    return new RpcClient() {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Endpoint target, RpcMethod<Q, R> method, Q request, long timeoutMs) {
        return CompletableFuture.completedFuture(
            method.replyCodec().decoder().apply(server.apply(target, request)));
      }
    };
  }

  public void addLogCluster(String name) {
    putEntry(
        Tables.LOG_CLUSTERS,
        name,
        new LogCluster(name, "memory", "localhost:1", Map.of("password", "secret"), false));
    stores.put(name, new InMemorySegmentStore());
  }

  /**
   * Registers the started nodes, and returns a controller's access. A call gets what {@code server}
   * returns for its node's name and its request, or fails with what it throws.
   */
  public ClusterAccess connectController(BiFunction<String, Object, Object> server) {
    nodes.values().forEach(node -> putEntry(Tables.NODES, node.name(), node.info()));
    RpcClient rpc =
        new RpcClient() {
          @Override
          @SuppressWarnings("unchecked") // The test returns the method's reply type.
          public <Q, R> CompletableFuture<R> call(
              Endpoint target, RpcMethod<Q, R> method, Q request, long timeoutMs) {
            return CompletableFuture.completedFuture(request)
                .thenApply(_ -> (R) server.apply(target.host(), request));
          }
        };
    return new ClusterAccess(
        "a", new ClusterCredentials("", null), metadata, rpc, new SimpleMeterRegistry());
  }

  public InMemorySegmentStore getStore(String name) {
    return stores.get(name);
  }

  public SegmentStores getStores() {
    return name ->
        health.getOrDefault(name, List.of()).contains(UNREACHABLE)
            ? CompletableFuture.failedFuture(new UnavailableException(name + " is down"))
            : CompletableFuture.completedFuture(stores.get(name));
  }

  public <T> void putEntry(Table<T> table, Object key, T value) {
    metadata.updateEntry(table, key.toString(), _ -> value).join();
  }

  public <T> T getEntry(Table<T> table, Object key) {
    return metadata.readEntry(table, key.toString()).join().orElseThrow().value();
  }

  public void startNode(String name, Role role, String zone) {
    startNode(createNodeInfo(name, role, zone));
  }

  public void startNode(NodeInfo info) {
    nodes.put(
        info.name(),
        new NodeObservation(
            info, new NodeStatus(NodeStatus.Phase.RUNNING, List.of(), List.of()), 0, 60_000, 0, 0));
  }

  /** Adds a server of {@code logCluster} that answers, but has not finished its start. */
  public void addStartingServer(String name, String logCluster) {
    startNode(
        new NodeInfo(name, Role.LOG, "a", new Endpoint(name, 1), "http://" + name, logCluster));
    setStatus(name, NodeStatus.Phase.STARTING, List.of());
  }

  public void setHeadroom(String name, Headroom headroom) {
    NodeStatus status =
        new NodeStatus(NodeStatus.Phase.RUNNING, List.of(), List.of(), List.of(), null, headroom);
    nodes.compute(
        name, (_, node) -> new NodeObservation(node.info(), status, 0, node.uptimeMs(), 0, 0));
  }

  public void setSilence(String name, long replyDelayMs) {
    nodes.compute(
        name,
        (_, node) ->
            new NodeObservation(node.info(), node.status(), replyDelayMs, node.uptimeMs(), 0, 0));
  }

  public void setStatus(String name, NodeStatus.Phase phase, List<PartitionStatus> partitions) {
    nodes.compute(
        name,
        (_, node) ->
            new NodeObservation(
                node.info(),
                new NodeStatus(phase, List.of(), partitions),
                node.replyDelayMs(),
                node.uptimeMs(),
                0,
                0));
  }

  /** Makes the node {@code name} report on every partition that has a route. */
  public void setReports(String name, Function<Route, PartitionStatus> createReport) {
    setStatus(
        name,
        NodeStatus.Phase.RUNNING,
        MetadataReads.readRoutes(metadata).join().values().stream().map(createReport).toList());
  }

  /**
   * Starts epoch 1 of every partition on blue, with writer ingest-1, replicas query-1 and query-2,
   * and job-1.
   */
  public FakeCluster createPartitions() {
    startNode("ingest-1", Role.INGEST, "a");
    startNode("query-1", Role.QUERY, "a");
    startNode("query-2", Role.QUERY, "b");
    startNode("job-1", Role.JOB, "a");
    for (int partition = 0; partition < settings.totalPartitionCount(); partition++) {
      putEntry(
          Tables.ROUTES,
          partition,
          new Route(partition, 2, List.of(createSegment(partition, 1, "blue", false))));
      putEntry(
          Tables.PLACEMENTS,
          partition,
          new Placement(
              partition,
              List.of("ingest-1"),
              partition < settings.partitionCount() ? List.of("query-1", "query-2") : List.of(),
              List.of("job-1")));
    }
    return this;
  }

  public void prepareHandoff(int partition, String logCluster) {
    Route route = getEntry(Tables.ROUTES, partition);
    List<Segment> segments = new ArrayList<>(route.segments());
    segments.add(createSegment(partition, route.nextEpoch(), logCluster, true));
    putEntry(Tables.ROUTES, partition, new Route(partition, route.nextEpoch() + 1, segments));
  }

  public void completeHandoff(int partition) {
    Route route = getEntry(Tables.ROUTES, partition);
    List<Segment> segments = new ArrayList<>(route.segments());
    Segment successor = segments.removeLast();
    Segment sealed = segments.removeLast();
    segments.add(
        sealed.withState(new SegmentState.Sealed(createCheckpoint(sealed.id().epoch(), 100))));
    segments.add(successor.withState(new SegmentState.Open()));
    putEntry(Tables.ROUTES, partition, new Route(partition, route.nextEpoch(), segments));
  }

  public void movePartition(int partition, String logCluster) {
    prepareHandoff(partition, logCluster);
    completeHandoff(partition);
  }

  public void evacuatePartition(int partition, String logCluster) {
    Route route = getEntry(Tables.ROUTES, partition);
    Checkpoint end = createCheckpoint(route.currentSegment().id().epoch(), 100);
    putEntry(
        Tables.ROUTES,
        partition,
        route.withSuccessor(
            new SegmentState.Evacuated(end, "no quorum"),
            createSegment(partition, route.nextEpoch(), logCluster, false)));
  }

  /** Makes {@code name} fail its health check and every call, until {@link #health} is cleared. */
  public void failLogCluster(String name) {
    health.put(name, List.of(UNREACHABLE));
  }

  public ClusterSnapshot takeSnapshot() {
    SortedMap<Integer, Versioned<Placement>> placements = new TreeMap<>();
    metadata
        .readTable(Tables.PLACEMENTS)
        .join()
        .values()
        .forEach(entry -> placements.put(entry.value().partition(), entry));
    return ClusterSnapshot.of(
        settings,
        List.copyOf(nodes.values()),
        metadata.readTable(Tables.LOG_CLUSTERS).join(),
        health,
        MetadataReads.readRoutes(metadata).join(),
        placements,
        MetadataReads.readValues(metadata, Tables.CONSUMERS).join(),
        metadata.readTable(Tables.DEMOTIONS).join(),
        metadata.readTable(Tables.DRAINS).join().keySet());
  }

  private Segment createSegment(int partition, int epoch, String logCluster, boolean isPending) {
    SegmentId id = new SegmentId(partition, epoch, 7);
    SegmentAppender appender = stores.get(logCluster).createSegment(id).join();
    IntStream.range(0, 100).forEach(_ -> appender.appendRecord(new byte[1]));
    return new Segment(
        id,
        logCluster,
        "ingest-1",
        isPending ? new SegmentState.Pending() : new SegmentState.Open(),
        null);
  }
}
