package dev.baton.jobs;

import dev.baton.common.Service;
import dev.baton.common.ThreadEventLoop;
import dev.baton.jobs.delivery.AddressGuard;
import dev.baton.jobs.delivery.HttpNotificationSender;
import dev.baton.jobs.node.JobContext;
import dev.baton.jobs.node.JobNode;
import dev.baton.jobs.rule.RuleGroup;
import dev.baton.jobs.state.RuleStatus;
import dev.baton.log.PartitionedLog;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import dev.baton.node.NodeContext;
import io.micrometer.core.instrument.Gauge;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.IntStream;

/** The job role: runs a {@link JobNode} on threads, with notifications over HTTP. */
public final class JobService {
  private static final int MAX_WORKER_THREADS = 16;

  private JobService() {}

  /**
   * Blocks until the metadata has loaded. The node is ready once it has recovered the job state.
   */
  public static Service start(NodeContext node, PartitionedLog log, JobSettings settings) {
    ClusterAccess cluster = node.cluster();
    HttpNotificationSender sender =
        new HttpNotificationSender(
            new AddressGuard(settings.webhookAllow(), InetAddress::getAllByName));
    ThreadEventLoop loop = new ThreadEventLoop("job-state");
    List<ThreadEventLoop> workerLoops =
        IntStream.range(0, Math.min(MAX_WORKER_THREADS, Runtime.getRuntime().availableProcessors()))
            .mapToObj(index -> new ThreadEventLoop("job-worker-" + index))
            .toList();
    JobNode jobNode =
        new JobNode(
            new JobContext(
                node.self().name(),
                cluster.awaitSettings(),
                loop,
                workerLoops,
                new SecureRandom(),
                log,
                cluster.metadata(),
                cluster.awaitTable(Tables.PLACEMENTS),
                cluster.awaitTable(RuleGroup.TABLE),
                sender,
                cluster.meters()));
    node.rpc().addMethod(RuleStatus.METHOD, jobNode::readStatuses);
    node.health().addReadinessCheck(jobNode::listProblems);
    node.health().addPartitionSource(jobNode::listPartitions);
    Gauge.builder("baton.jobs.lag", () -> jobNode.getLagMs() / 1000.0)
        .baseUnit("seconds")
        .description(
            "Upper bound on the age of an acked event that the jobs have not counted, on this node's partitions")
        .register(cluster.meters());
    return () -> {
      jobNode.close();
      // The loops run the tasks that close the cursors before they stop.
      loop.execute(() -> workerLoops.forEach(ThreadEventLoop::close));
      loop.close();
      sender.close();
    };
  }
}
