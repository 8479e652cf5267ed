package dev.baton.kafka.client;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The settings of brokers and controllers that keep the stall after a zone failure under 5 s. They
 * work only together: with some of them, a new controller fences healthy brokers. See
 * journal/kafka-engine.md.
 */
public final class FailureTimeouts {
  /** In milliseconds, by name. */
  public static final SortedMap<String, Integer> SETTINGS =
      Collections.unmodifiableSortedMap(
          new TreeMap<>(
              Map.ofEntries(
                  Map.entry("broker.session.timeout.ms", 1_250),
                  Map.entry("broker.heartbeat.interval.ms", 200),
                  Map.entry("controller.quorum.fetch.timeout.ms", 600),
                  Map.entry("controller.quorum.election.timeout.ms", 300),
                  Map.entry("controller.quorum.election.backoff.max.ms", 250),
                  Map.entry("controller.quorum.request.timeout.ms", 300),
                  Map.entry("controller.socket.timeout.ms", 500),
                  // Its records end a controller's long poll of 500 ms
                  // before the request times out.
                  Map.entry("metadata.max.idle.interval.ms", 100),
                  Map.entry("replica.fetch.backoff.ms", 100),
                  Map.entry("replica.fetch.wait.max.ms", 100),
                  // Acks also wait for a returning broker that is not in
                  // sync, if it was within this time.
                  Map.entry("replica.lag.time.max.ms", 1_500))));

  private FailureTimeouts() {}
}
