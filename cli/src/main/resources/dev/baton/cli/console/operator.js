// The entry point of the operator's view.
import { renderCharts } from "./cluster-charts.js";
import { initializeAudit, renderTables } from "./cluster-tables.js";
import { createElement, setBadge, setChildren } from "./dom.js";
import { renderPartitionMap } from "./partition-map.js";
import { callApi, pollWhileVisible, signIn } from "./session.js";
import { initializeSwitchPanel, renderSwitchPanel } from "./switch-panel.js";

const REFRESH_INTERVAL_MS = 500;

async function refreshStatus() {
  try {
    const status = await callApi("GET", "/admin/status");
    setBadge(
      "health",
      status.healthy ? "Healthy" : "Needs attention",
      status.healthy ? "good" : "warning",
    );
    renderProblems(status.problems);
    renderSwitchPanel(status);
    renderPartitionMap(status);
    renderCharts(status);
    renderTables(status);
  } catch (error) {
    setBadge("health", "Disconnected", "bad");
    renderProblems([
      `This page is out of date: ${error.message}. Any other controller serves it too.`,
    ]);
  }
}

function renderProblems(problems) {
  setChildren("problems", ...problems.map((problem) => createElement("li", {}, problem)));
}

await signIn("/admin/status");
initializeSwitchPanel();
initializeAudit();
pollWhileVisible(REFRESH_INTERVAL_MS, refreshStatus);
