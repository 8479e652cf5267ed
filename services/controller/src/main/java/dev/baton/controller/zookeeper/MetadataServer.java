package dev.baton.controller.zookeeper;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.CorruptDataException;
import dev.baton.common.FatalErrors;
import dev.baton.common.Service;
import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.protocol.MetadataProtocol;
import dev.baton.metadata.protocol.MetadataReply;
import dev.baton.metadata.protocol.MetadataRequest;
import dev.baton.node.NodeCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ZooKeeper server inside a controller, and the gateway through which nodes use it. */
public final class MetadataServer implements Service {
  /** The address of one server. */
  public record Member(String host, int quorumPort, int electionPort) {}

  /**
   * The configuration of one server.
   *
   * @param members all servers, in the same order on each
   */
  public record Settings(
      List<Member> members,
      int selfIndex,
      String bindHost,
      Path directory,
      ClusterCredentials credentials) {}

  /** Calls another member, and fails within about a second. */
  public interface MemberTransport {
    /** Calls {@link #readHistory}. */
    CompletableFuture<MemberHistory> fetchHistory(int memberIndex, String request);

    /** Calls {@link #getLoggedZxid}. */
    CompletableFuture<Long> fetchLoggedZxid(int memberIndex);
  }

  private static final Logger LOG = LoggerFactory.getLogger(MetadataServer.class);
  private static final Duration PEER_POLL_INTERVAL = Duration.ofMillis(200);
  private static final long VERIFICATION_INTERVAL_MS = 3_000;
  private static final int MIN_REDUNDANT_MEMBER_COUNT = 3;

  /** No member serves during an election, and a load balancer must not remove them all for it. */
  private static final long ELECTION_GRACE_MS = 2_000;

  private final Settings settings;
  private final MemberClient members;
  private final RefusedNodes refusedNodes = new RefusedNodes();
  private final MetadataGateway gateway;
  private volatile @Nullable EmbeddedZooKeeper zooKeeper;
  private volatile @Nullable String damage;
  private volatile boolean isClosed;
  private volatile long readyUntilMs = Long.MIN_VALUE;

  /** The distance to the member that a leader asks: the last one that answered in time. */
  private volatile int followerOffset = 1;

  private MetadataServer(Settings settings, MemberTransport transport) {
    this.settings = settings;
    this.members = new MemberClient(settings.members().size(), settings.selfIndex(), transport);
    this.gateway =
        new MetadataGateway(this::findServingZooKeeper, this::fetchQuorumZxid, refusedNodes);
  }

  /** Starts the server in the background. */
  public static MetadataServer start(Settings settings, MemberTransport transport)
      throws IOException {
    ZooKeeperConfiguration.configureProcess(settings.credentials());
    Files.createDirectories(settings.directory());
    MetadataServer server = new MetadataServer(settings, transport);
    Thread.ofPlatform().name("metadata-server").daemon().start(server::runServer);
    return server;
  }

  /** Returns whether this server is synchronized with a quorum. */
  public boolean isServing() {
    return findServingZooKeeper().isPresent();
  }

  /** Returns whether this server believes that it leads; after a pause, that may be out of date. */
  public boolean isLeader() {
    return findServingZooKeeper().filter(EmbeddedZooKeeper::isLeader).isPresent();
  }

  /** Makes the other servers elect one of themselves, if this one leads. */
  public void resignLeadership() {
    findServingZooKeeper().ifPresent(running -> running.peer().resignLeadership());
  }

  /** Leaves that member if it leads, and keeps it from being elected for about two seconds. */
  public void avoidLeader(int memberIndex) {
    EmbeddedZooKeeper running = zooKeeper;
    if (running != null) {
      running.peer().avoidLeader(memberIndex + 1L);
    }
  }

  /** Returns why this server does not vote. */
  public Optional<String> findVotingRefusal() {
    EmbeddedZooKeeper running = zooKeeper;
    return running != null
        ? running.peer().findRefusal()
        : Optional.ofNullable(damage)
            .map(cause ->
                "the metadata is damaged, and its repair waits until all other controllers run with theirs: "
                    + cause);
  }

  /** Returns the reasons why this server is not ready at the monotonic time {@code nowMs}. */
  public List<String> listProblems(long nowMs) {
    if (isServing()) {
      readyUntilMs = nowMs + ELECTION_GRACE_MS;
      return List.of();
    }
    return nowMs < readyUntilMs
        ? List.of()
        : List.of(
            "no metadata quorum" + findVotingRefusal().map(reason -> "; " + reason).orElse(""));
  }

  /** Returns why each node is refused that has seen other metadata than this server's. */
  public List<String> listRefusedNodes() {
    return refusedNodes.describeAll();
  }

  /** Returns a running node's proof that this server's metadata has lost committed changes. */
  public Optional<String> findProofOfLoss() {
    return refusedNodes.findProofOfLoss();
  }

  public List<NodeCondition> listConditions() {
    return Stream.concat(
            findDamage().stream(),
            listRefusedNodes().stream()
                .map(reason -> new NodeCondition(NodeCondition.Kind.DAMAGE, reason)))
        .toList();
  }

  private Optional<NodeCondition> findDamage() {
    EmbeddedZooKeeper running = zooKeeper;
    boolean isRepairing = running != null && !running.isVerified();
    NodeCondition.Kind kind = isRepairing ? NodeCondition.Kind.REPAIR : NodeCondition.Kind.DAMAGE;
    return (running == null || isRepairing ? Optional.ofNullable(damage) : running.findDamage())
        .map(cause -> new NodeCondition(kind, cause));
  }

  /** Serves {@link MetadataProtocol#METHOD}. Thread-safe and non-blocking. */
  public CompletableFuture<MetadataReply> handleRequest(MetadataRequest request) {
    return gateway.handleRequest(request);
  }

  /** Answers a member's {@code request}. Blocks for an fsync. */
  public MemberHistory readHistory(String request) {
    EmbeddedZooKeeper running = zooKeeper;
    if (running == null) {
      throw new UnavailableException(
          "controller %d has not loaded its metadata".formatted(settings.selfIndex() + 1));
    }
    return running.peer().readHistory(request);
  }

  /** Returns an upper bound of the transactions that this server has acknowledged. */
  public long getLoggedZxid() {
    return findServingZooKeeper()
        .orElseThrow(() -> new UnavailableException("the controller is in no quorum"))
        .peer()
        .getLoggedZxid();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    gateway.close();
    Optional.ofNullable(zooKeeper).ifPresent(EmbeddedZooKeeper::close);
  }

  Optional<EmbeddedZooKeeper> findServingZooKeeper() {
    return Optional.ofNullable(zooKeeper).filter(running -> running.peer().isServing());
  }

  /** A follower asks its leader, so that its reads depend on the same link as its writes. */
  private CompletableFuture<Long> fetchQuorumZxid(GuardedQuorumPeer peer) {
    int memberCount = members.memberCount();
    if (memberCount != MIN_REDUNDANT_MEMBER_COUNT) {
      return CompletableFuture.failedFuture(
          new UnavailableException("a quorum read needs 3 controllers, not " + memberCount));
    }
    int offset = followerOffset;
    int leaderIndex = (int) peer.getCurrentVote().getId() - 1;
    long deadlineMs = ThreadEventLoop.readMonotonicMs() + QuorumRead.BARRIER_DELAY_MS;
    followerOffset = memberCount - offset;
    return members
        .transport()
        .fetchLoggedZxid(
            leaderIndex == settings.selfIndex()
                ? (leaderIndex + offset) % memberCount
                : leaderIndex)
        .thenApply(zxid -> {
          if (ThreadEventLoop.readMonotonicMs() < deadlineMs) {
            followerOffset = offset;
          }
          return Math.max(zxid, peer.getLoggedZxid());
        });
  }

  private void runServer() {
    MemberDisk disk = new MemberDisk(settings.directory(), settings.selfIndex());
    try {
      while (!tryRunOnOwnFiles(disk)) {
        if (awaitIntactPeers()) {
          runZooKeeper(disk, disk.quarantineFiles());
          return;
        }
      }
    } catch (Exception e) {
      if (!isClosed) {
        FatalErrors.haltProcess(e);
      }
    }
  }

  /** Returns false if the files are damaged, or if an I/O error, which may end, hides them. */
  private boolean tryRunOnOwnFiles(MemberDisk disk) throws Exception {
    String previousDamage = damage;
    try {
      MemberState state = disk.verifyFiles();
      damage = null;
      runZooKeeper(disk, state);
      return true;
    } catch (CorruptDataException e) {
      if (!Objects.equals(previousDamage, e.getMessage())) {
        LOG.error(
            "The metadata is damaged, and will be copied from the other controllers: {}",
            e.getMessage());
      }
      damage = e.getMessage();
      zooKeeper = null;
      return false;
    }
  }

  private void runZooKeeper(MemberDisk disk, MemberState state) throws Exception {
    EmbeddedZooKeeper created;
    synchronized (this) {
      if (isClosed) {
        return;
      }
      created = new EmbeddedZooKeeper(settings, disk.openStateFile(state), members);
      zooKeeper = created;
    }
    created.runUntilClosed();
  }

  /**
   * Every committed transaction is on a second disk, but it could be any of them. Returns false
   * after {@link #VERIFICATION_INTERVAL_MS}.
   */
  private boolean awaitIntactPeers() throws InterruptedException {
    long deadlineMs = ThreadEventLoop.readMonotonicMs() + VERIFICATION_INTERVAL_MS;
    int requiredCount = Math.max(members.memberCount(), MIN_REDUNDANT_MEMBER_COUNT) - 1;
    while (members.fetchAvailablePeers(null).stream().filter(peer -> peer.lastZxid() > 0).count()
        < requiredCount) {
      Thread.sleep(PEER_POLL_INTERVAL);
      if (isClosed) {
        throw new CancellationException("the metadata server has stopped");
      }
      if (ThreadEventLoop.readMonotonicMs() >= deadlineMs) {
        return false;
      }
    }
    return true;
  }
}
