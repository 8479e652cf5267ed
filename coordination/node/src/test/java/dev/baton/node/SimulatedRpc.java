package dev.baton.node;

import static java.util.Objects.requireNonNull;

import dev.baton.common.Endpoint;
import dev.baton.common.UnavailableException;
import dev.baton.log.simulation.SimulatedNetwork;
import dev.baton.log.simulation.SimulatedProcess;
import dev.baton.transport.rpc.LossHistory;
import dev.baton.transport.rpc.LossSampler;
import dev.baton.transport.rpc.PacketLoss;
import dev.baton.transport.rpc.RpcClient;
import dev.baton.transport.rpc.RpcMethod;
import dev.baton.transport.rpc.RpcRouter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Internal calls over the simulated network, with their real codecs. An endpoint's host is a
 * process name.
 */
public final class SimulatedRpc {
  private record Server(
      SimulatedProcess process, Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers)
      implements RpcRouter {
    @Override
    public <Q, R> void addMethod(
        RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      handlers.put(method.name(), method.wrapHandler(handler));
    }
  }

  private record ConnectionKey(Endpoint target, String methodName) {}

  private static final class Connection {
    private final LossSampler sampler;
    private int pendingCount;

    Connection(LossSampler sampler) {
      this.sampler = sampler;
    }

    void sampleCall(int requestBytes, CompletableFuture<byte[]> reply) {
      sampler.recordRequest(requestBytes, pendingCount++ == 0);
      reply.whenComplete((_, failure) -> {
        pendingCount--;
        if (failure == null) {
          sampler.recordReply();
        }
      });
    }
  }

  private final SimulatedNetwork network;
  private final Map<String, Server> servers = new HashMap<>();

  public SimulatedRpc(SimulatedNetwork network) {
    this.network = network;
  }

  /** Returns the port of {@code process}, which replaces that of its earlier incarnation. */
  public RpcRouter createRouter(SimulatedProcess process) {
    Server server = new Server(process, new HashMap<>());
    servers.put(process.name(), server);
    return server;
  }

  /** Returns the port of {@code host}, on which a test can replace a handler. */
  public RpcRouter getRouter(String host) {
    return requireNonNull(servers.get(host));
  }

  /** Returns a client that, unlike the real one, may deliver a request twice. */
  public RpcClient createClient(SimulatedProcess process) {
    return new RpcClient() {
      private final Map<Endpoint, LossHistory> lossHistories = new HashMap<>();
      private final Map<ConnectionKey, Connection> connections = new HashMap<>();

      // A run without stalls is spared the cost of the probes.
      @Override
      public PacketLoss getPacketLoss(Endpoint target) {
        return network.hasStalledAnyLink()
            ? getLossHistory(target).classifyLoss(process.monotonicMs())
            : PacketLoss.UNMEASURED;
      }

      @Override
      public <Q, R> CompletableFuture<R> call(
          Endpoint target, RpcMethod<Q, R> method, Q request, long timeoutMs) {
        byte[] encoded = method.requestCodec().encoder().apply(request);
        CompletableFuture<byte[]> reply =
            network.callWithDuplicates(
                process,
                target.host(),
                encoded.length,
                timeoutMs,
                () -> dispatchCall(target.host(), method.name(), encoded));
        if (network.hasStalledAnyLink()) {
          connections
              .computeIfAbsent(
                  new ConnectionKey(target, method.name()),
                  _ ->
                      new Connection(
                          new LossSampler(
                              process,
                              getLossHistory(target),
                              () -> network.countRetransmissions(process.name(), target.host()))))
              .sampleCall(encoded.length, reply);
        }
        return reply.thenApply(method.replyCodec().decoder());
      }

      private LossHistory getLossHistory(Endpoint target) {
        return lossHistories.computeIfAbsent(target, _ -> new LossHistory());
      }
    };
  }

  private CompletableFuture<byte[]> dispatchCall(String host, String methodName, byte[] request) {
    Server server = servers.get(host);
    if (server == null || !server.handlers().containsKey(methodName)) {
      return CompletableFuture.failedFuture(
          new UnavailableException(host + " does not serve " + methodName));
    }
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(server.handlers().get(methodName), server.process());
  }
}
