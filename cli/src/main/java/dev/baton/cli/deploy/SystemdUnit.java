package dev.baton.cli.deploy;

import dev.baton.cli.config.NodeSpecification;
import dev.baton.cli.config.Topology;
import dev.baton.common.InvalidInputException;
import dev.baton.metadata.registry.Role;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Renders the systemd service of a node. */
public final class SystemdUnit {
  /** The rest of a machine's memory is for direct buffers and the page cache. */
  private static final int HEAP_PERCENT_PER_HOST = 45;

  private SystemdUnit() {}

  /** Refuses the characters to which a unit's path settings give a meaning. */
  static void requireSupportedPath(Path dataRoot) {
    if (Pattern.compile("[\"\\\\%:\\p{Cntrl}]").matcher(dataRoot.toString()).find()) {
      throw new InvalidInputException(
          "--data-root "
              + dataRoot
              + " must not contain '\"', '\\', '%', ':' or control characters");
    }
  }

  /**
   * {@code BindPaths} exposes a {@code dataRoot} that {@code ProtectHome} or {@code PrivateTmp}
   * hides.
   */
  public static String renderUnit(NodeSpecification node, Topology topology, Path dataRoot) {
    long colocatedCount =
        topology.nodes().stream().filter(other -> other.host().equals(node.host())).count();
    String heapOptions =
        node.heapMb() != null
            ? "-Xms%1$dm -Xmx%1$dm".formatted(node.heapMb())
            : "-XX:InitialRAMPercentage=%1$d -XX:MaxRAMPercentage=%1$d"
                .formatted(Math.max(1, HEAP_PERCENT_PER_HOST / colocatedCount));

    return """
    [Unit]
    Description=Baton %2$s node %1$s
    Wants=network-online.target
    After=network-online.target
    RequiresMountsFor="%4$s/%1$s"
    StartLimitIntervalSec=0

    [Service]
    User=baton
    UMask=0077
    BindPaths="%4$s"
    ReadWritePaths="%4$s"
    Environment="BATON_JAVA_OPTIONS=%3$s @/opt/baton/bin/server.options%5$s"
    ExecStart=/opt/baton/bin/baton server --config /etc/baton/%1$s/baton.yaml
    Restart=always
    RestartSec=1
    SuccessExitStatus=143
    TimeoutStopSec=%7$d
    LimitNOFILE=262144
    LimitNICE=-10
    CPUWeight=%6$d
    NoNewPrivileges=true
    PrivateTmp=true
    ProtectSystem=strict
    ProtectHome=tmpfs

    [Install]
    WantedBy=multi-user.target
    """
        .formatted(
            node.name(),
            node.role(),
            heapOptions,
            dataRoot,
            selectRoleOptions(node.role()),
            selectCpuWeight(node.role()),
            selectStopTimeoutSeconds(node.role()));
  }

  /** An ingest node may first have to copy its retained records to a log cluster. */
  private static int selectStopTimeoutSeconds(Role role) {
    return role == Role.INGEST ? 900 : 60;
  }

  /** A thread's nice value counts only within its service, so acks need a weight to go first. */
  private static int selectCpuWeight(Role role) {
    return role == Role.QUERY || role == Role.JOB ? 100 : 200;
  }

  private static String selectRoleOptions(Role role) {
    return switch (role) {
      // A failover runs code that is still cold, where profiling
      // and C2 take more CPU than they save.
      case CONTROLLER -> " -XX:TieredStopAtLevel=1";
      // No request waits for a job node. Short pauses would promote its buffers when it is behind.
      case JOB -> " -XX:MaxGCPauseMillis=400";
      // A restarted node, or the target of a switch, gets its full load at once, and C2 competes
      // with it. Warm code is at most 4% slower.
      case INGEST, LOG -> " -XX:FreqInlineSize=100 -XX:InlineSmallCode=800 -XX:MaxInlineLevel=6";
      case QUERY -> "";
    };
  }
}
