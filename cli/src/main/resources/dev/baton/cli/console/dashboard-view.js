// A dashboard: one live chart for each of its queries.
import { buildAddress, openView } from "./address.js";
import { watchAnswer } from "./answer-status.js";
import { removeChart } from "./chart.js";
import {
  deleteDashboard,
  findDashboard,
  listDashboardNames,
  saveDashboard,
} from "./dashboard-store.js";
import {
  createButton,
  createElement,
  createLink,
  getElement,
  setChildren,
  setOptions,
} from "./dom.js";
import { applyQueryDefaults, describeRange, loadAggregation } from "./query.js";
import { describeChart, describeQuery, drawAnswer } from "./query-chart.js";

/** Makes the form below the chart add the result of `readQuery`, if any, to a saved or new dashboard. */
export function initializePanelForm(readQuery) {
  setOptions("dashboard-names", listDashboardNames());
  getElement("panel-form").onsubmit = (event) => {
    event.preventDefault();
    const input = getElement("panel-dashboard");
    const name = input.value.trim() || input.defaultValue;
    const query = readQuery();
    if (query) {
      saveAndOpenDashboard({ name, queries: [...(findDashboard(name)?.queries ?? []), query] });
    }
  };
}

/** Without a `name`, shows only the list of saved dashboards. */
export function showDashboard({ name, queries = [] }, signal) {
  const dashboard = { name, queries };
  getElement("dashboard-title").textContent = name ? `Dashboard: ${name}` : "Dashboards";
  setChildren(
    "saved-dashboards",
    ...listDashboardNames().map((savedName) =>
      createLink(savedName, buildAddress("dashboard", findDashboard(savedName))),
    ),
  );
  renderActions(dashboard);
  getElement("panels").replaceChildren(
    ...queries.map((_, index) => createPanel(dashboard, index, signal)),
  );
}

function renderActions(dashboard) {
  const { name } = dashboard;
  const saved = findDashboard(name);
  getElement("dashboard-actions").hidden = !name;
  getElement("dashboard-unsaved").hidden = !name || isSaved(dashboard);
  getElement("save-dashboard").disabled = isSaved(dashboard);
  getElement("save-dashboard").onclick = () => {
    if (!saved || confirm(`Replace the saved dashboard "${name}"?`)) {
      saveAndOpenDashboard(dashboard);
    }
  };
  getElement("delete-dashboard").disabled = !saved;
  getElement("delete-dashboard").onclick = () => {
    if (confirm(`Delete the dashboard "${name}" from this browser?`)) {
      deleteDashboard(name);
      openView("dashboard", {});
    }
  };
}

function isSaved(dashboard) {
  return JSON.stringify(findDashboard(dashboard.name)) === JSON.stringify(dashboard);
}

/** A dashboard that came from a link does not replace the saved one of its name. */
function removePanel({ name, queries }, index) {
  const remaining = { name, queries: queries.toSpliced(index, 1) };
  if (isSaved({ name, queries })) {
    saveDashboard(remaining);
  }
  openView("dashboard", remaining);
}

function saveAndOpenDashboard(dashboard) {
  saveDashboard(dashboard);
  openView("dashboard", dashboard);
}

function createPanel({ name, queries }, index, signal) {
  const query = applyQueryDefaults(queries[index]);
  const badge = createElement("span");
  const notices = createElement("div", { className: "stack" });
  const chart = createElement("div", { className: "chart" });
  const caption = createElement("p", { className: "muted" });
  signal.addEventListener("abort", () => removeChart(chart));
  // The second click of a double click reaches the panel that has moved here.
  const handleRemoval = ({ detail }) => detail <= 1 && removePanel({ name, queries }, index);
  watchAnswer({
    display: { badge, notices, contents: [chart] },
    signal,
    isLive: () => query.end_time === undefined,
    load: (nowMs) => loadAggregation(query, nowMs, signal, { alignsRange: true }),
    render: (answer) => {
      drawAnswer(chart, query, answer);
      caption.textContent = describeChart(answer);
    },
  });
  return createElement(
    "section",
    { className: "card span-6" },
    createElement("h2", {}, describeQuery(query)),
    createElement(
      "div",
      { className: "row centered" },
      badge,
      createLink("Open query", buildAddress("query", query)),
      createButton("Remove", handleRemoval, { className: "remove-panel" }),
    ),
    createElement("p", { className: "time-range" }, describeRange(query)),
    notices,
    chart,
    caption,
  );
}
