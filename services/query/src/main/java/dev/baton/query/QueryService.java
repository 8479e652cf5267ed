package dev.baton.query;

import dev.baton.common.CallerRunsLoop;
import dev.baton.common.Service;
import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.registry.ApiKey;
import dev.baton.node.KeyAuthenticator;
import dev.baton.node.NodeContext;
import dev.baton.query.coordination.Coordinator;
import dev.baton.query.execution.ShardExecutor;
import dev.baton.query.limits.QueryAdmission;
import dev.baton.query.limits.QueryMemoryPool;
import dev.baton.query.limits.QueryScheduler;
import dev.baton.replica.Shards;
import dev.baton.transport.http.HttpRequest;
import dev.baton.transport.http.HttpResponse;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The query role: coordinates clients' queries, and scans this node's replicas for all
 * coordinators.
 */
public final class QueryService implements Service {

  private final ThreadEventLoop loop = new ThreadEventLoop("query-coordinator");
  private final QueryScheduler scheduler =
      new QueryScheduler(Math.max(1, Runtime.getRuntime().availableProcessors() * 3 / 4));
  private final QueryAdmission admission = new QueryAdmission();

  private final KeyAuthenticator authenticator;
  private final QueryRunner runner;
  private final MeterRegistry meters;

  private QueryService(
      NodeContext node, KeyAuthenticator authenticator, Shards shards, QueryMemoryPool memory) {
    ShardExecutor executor = new ShardExecutor(shards, scheduler, memory);
    executor.addMethods(node.rpc());
    this.authenticator = authenticator;
    this.runner =
        new QueryRunner(
            new Coordinator(
                node.cluster(),
                new CallerRunsLoop(loop),
                new Coordinator.LocalNode(node.self().name(), executor::executeRequest)),
            scheduler,
            memory);
    this.meters = node.cluster().meters();
  }

  public static QueryService start(
      NodeContext node, KeyAuthenticator authenticator, Shards shards) {
    return start(node, authenticator, shards, QueryMemoryPool.ofHeap());
  }

  static QueryService start(
      NodeContext node, KeyAuthenticator authenticator, Shards shards, QueryMemoryPool memory) {
    QueryService service = new QueryService(node, authenticator, shards, memory);
    service.meters.gauge("baton.query.memory.bytes", memory, QueryMemoryPool::getReservedBytes);

    for (QueryRoutes.QueryRoute route : QueryRoutes.ROUTES) {
      node.http().addRoute(route.method(), route.path(), service.createHandler(route));
    }
    return service;
  }

  @Override
  public void close() {
    scheduler.close();
    loop.close();
  }

  private Function<HttpRequest, HttpResponse> createHandler(QueryRoutes.QueryRoute route) {
    Timer timer =
        Timer.builder("baton.query.duration")
            .tag("operation", route.name())
            .serviceLevelObjectives(
                Stream.of(10, 50, 250, 1000, 2000, 10_000)
                    .map(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(meters);
    return request -> {
      Coordinator.Query query =
          route
              .parser()
              .apply(request, authenticator.authenticateRequest(request, ApiKey.Kind.QUERY));
      Timer.Sample sample = Timer.start();
      try (Service _ = admission.admitQuery(query.environmentId())) {
        return HttpResponse.of(200, "application/json", runner.runQuery(query));
      } catch (UnavailableException e) {
        meters.counter("baton.query.unavailable").increment();
        throw e;
      } finally {
        sample.stop(timer);
      }
    };
  }
}
