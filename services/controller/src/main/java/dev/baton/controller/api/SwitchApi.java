package dev.baton.controller.api;

import dev.baton.common.Futures;
import dev.baton.common.Json;
import dev.baton.common.Polling;
import dev.baton.controller.cluster.Messages;
import dev.baton.controller.switching.Preflight;
import dev.baton.controller.switching.SwitchAction;
import dev.baton.controller.switching.SwitchPlan;
import dev.baton.controller.switching.SwitchRequest;
import dev.baton.controller.switching.SwitchState;
import dev.baton.controller.switching.SwitchStore;
import dev.baton.controller.switching.SwitchView;
import dev.baton.log.segment.HealthCheck;
import dev.baton.transport.http.HttpResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@code /admin/switches}. */
public final class SwitchApi {
  /** The reply to a dry run, and to a switch whose preflight failed. */
  record PreflightReport(
      @Nullable String error,
      boolean passed,
      String target,
      int totalCount,
      List<HealthCheck> checks) {}

  private static final Logger LOG = LoggerFactory.getLogger(SwitchApi.class);

  /** How long a pause or an abort waits for the handoffs in progress before it replies. */
  private static final long HANDOFF_TIMEOUT_MS = 2_000;

  private final SwitchStore switches;
  private final Preflight preflight;

  public SwitchApi(SwitchStore switches, Preflight preflight) {
    this.switches = switches;
    this.preflight = preflight;
  }

  public void addRoutes(AdminRouter router) {
    router.addRoute(
        "POST",
        "/switches",
        request -> startSwitch(Json.parse(request.body(), SwitchRequest.class)));
    router.addRoute("GET", "/switches", _ -> Futures.awaitResult(switches.readSwitches()));
    router.addRoute("GET", "/switches/{id}", request -> readSwitch(request.pathParameter("id")));
    for (SwitchAction action : SwitchAction.values()) {
      router.addRoute(
          "POST",
          "/switches/{id}/" + action,
          request -> applyAction(request.pathParameter("id"), action));
    }
  }

  private HttpResponse startSwitch(SwitchRequest request) {
    SwitchPlan plan = Futures.awaitResult(switches.validateRequest(request));
    int totalCount = switches.countDataPartitions(plan);
    List<HealthCheck> checks = preflight.runChecks(plan);
    List<String> failures =
        checks.stream()
            .filter(check -> check.outcome() == HealthCheck.Outcome.FAILED)
            .map(Messages::describeCheck)
            .toList();
    if (!failures.isEmpty()) {
      String error =
          "target \"%s\" failed the preflight: %s"
              .formatted(request.target(), String.join("; ", failures));
      return HttpResponse.ofJson(
          request.dryRun() ? 200 : 409,
          new PreflightReport(error, false, request.target(), totalCount, checks));
    }
    if (request.dryRun()) {
      return HttpResponse.ofJson(
          200, new PreflightReport(null, true, request.target(), totalCount, checks));
    }
    String id = Futures.awaitResult(switches.startSwitch(request));
    LOG.info("Started switch {} of {} partitions to {}", id, totalCount, request.target());
    return HttpResponse.ofJson(200, readSwitch(id));
  }

  private SwitchView applyAction(String id, SwitchAction action) {
    Futures.awaitResult(switches.applyAction(id, action));
    LOG.info("Applied action {} to switch {}", action, id);
    if (action == SwitchAction.PAUSE) {
      Polling.waitUntil(HANDOFF_TIMEOUT_MS, () -> readSwitch(id).pendingCount() == 0);
    } else if (action == SwitchAction.ABORT) {
      Polling.waitUntil(HANDOFF_TIMEOUT_MS, () -> readSwitch(id).state() != SwitchState.PAUSED);
    }
    return readSwitch(id);
  }

  private SwitchView readSwitch(String id) {
    return Futures.awaitResult(switches.readSwitch(id));
  }
}
