package dev.baton.jobs.node;

import static dev.baton.jobs.node.SimulatedJobCluster.NODE_NAMES;

import dev.baton.jobs.TestEvents.Request;
import dev.baton.jobs.rule.TriggerSpec;
import dev.baton.jobs.state.Notification;
import dev.baton.jobs.state.RuleStatus;
import dev.baton.log.simulation.Simulation;
import java.util.Collections;
import java.util.List;

/** A simulated cluster whose one rule has the ID "rule". */
abstract class SingleRuleFixture {
  final Simulation simulation = new Simulation(1);
  final SimulatedJobCluster cluster = new SimulatedJobCluster(simulation);

  /** Takes no virtual time, so that steady traffic stays steady. */
  void putTrigger(String json) {
    cluster.alignRevisionWithClock();
    cluster.putRule("rule", TriggerSpec.class, json);
  }

  /** Sends 10 events per second. */
  void sendTraffic(int secondCount) {
    sendTraffic(secondCount, Collections.nCopies(10, Request.ofStatus(200)));
  }

  void sendTraffic(int secondCount, List<Request> requestsPerSecond) {
    for (int second = 0; second < secondCount; second++) {
      cluster.sendEvents(0, requestsPerSecond);
      simulation.advanceTime(1_000);
    }
  }

  void stopNodes() {
    NODE_NAMES.forEach(name -> cluster.getProcess(name).crash());
  }

  void startNodes() {
    NODE_NAMES.forEach(cluster::restartNode);
  }

  RuleStatus readStatus() {
    return cluster.readStatus("job-1", "rule").orElseThrow();
  }

  List<Notification.Status> listNotifications() {
    return cluster.listNotifications("rule");
  }
}
