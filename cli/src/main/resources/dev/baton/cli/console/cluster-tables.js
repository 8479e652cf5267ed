import {
  createBadge,
  createElement,
  createTable,
  getElement,
  setBadge,
  setChildren,
} from "./dom.js";
import { formatDuration, formatNumber, formatState } from "./format.js";
import { callApi } from "./session.js";
import { OUTCOME_TONES } from "./switch-panel.js";

const MAX_AUDIT_ROW_COUNT = 1000;
const NODE_TONES = { ready: "good", down: "bad" };

export function renderTables(status) {
  renderLogClusters(status.log_clusters);
  renderNodes(status.nodes);
  renderConsumers(status.consumers);
  renderAuditSummary(status.audit);
}

export function initializeAudit() {
  getElement("audit").ontoggle = maybeLoadAudit;
}

function renderLogClusters(clusters) {
  setChildren(
    "log-clusters",
    createTable(clusters, [
      { title: "Name", getCell: (cluster) => cluster.name },
      { title: "Engine", getCell: (cluster) => cluster.engine },
      { title: "Health", getCell: createHealthBadge },
      {
        title: "Partitions",
        isNumeric: true,
        getCell: (cluster) => formatNumber(cluster.partition_count),
      },
      {
        title: "Evacuated",
        isNumeric: true,
        getCell: (cluster) => formatNumber(cluster.evacuated_count),
      },
      { title: "", isNumeric: true, getCell: createRetireButton },
    ]),
  );
}

function createHealthBadge({ retired, checks }) {
  if (retired || checks.length === 0) {
    return createBadge(retired ? "retired" : "unknown", "neutral");
  }
  const worst =
    checks.find((check) => check.outcome === "failed") ??
    checks.find((check) => check.outcome === "warning");
  if (!worst) {
    return createBadge("healthy", "good");
  }
  return Object.assign(
    createBadge(`${worst.outcome}: ${worst.name}`, OUTCOME_TONES[worst.outcome]),
    { title: `${worst.detail}\n${worst.remedy}` },
  );
}

function createRetireButton(cluster) {
  return createElement(
    "button",
    {
      id: `retire-cluster-${cluster.name}`,
      type: "button",
      className: "danger",
      disabled: cluster.retired || cluster.partition_count > 0,
      onclick: () => retireCluster(cluster.name),
    },
    "Retire",
  );
}

async function retireCluster(name) {
  if (
    !confirm(`Retire ${name}? Its segments are deleted, and no switch can be rolled back to it.`)
  ) {
    return;
  }
  getElement("retire-error").textContent = "";
  try {
    await callApi("POST", `/admin/log-clusters/${encodeURIComponent(name)}/retire`);
  } catch (error) {
    getElement("retire-error").textContent = error.message;
  }
}

function renderNodes(nodes) {
  const zones = [...new Set(nodes.map((node) => node.zone))].sort();
  const createNodeBadge = ({ name, state }) =>
    createBadge(
      state === "ready" ? name : `${name}: ${formatState(state)}`,
      NODE_TONES[state] ?? "warning",
    );
  setChildren(
    "nodes",
    createTable(zones, [
      { title: "Zone", getCell: (zone) => zone },
      {
        title: "Members",
        getCell: (zone) =>
          createElement(
            "div",
            { className: "row" },
            ...nodes.filter((node) => node.zone === zone).map(createNodeBadge),
          ),
      },
    ]),
  );
}

function renderConsumers(consumers) {
  setChildren(
    "consumers",
    createTable(consumers, [
      { title: "Consumer", getCell: (consumer) => consumer.id },
      {
        title: "Partitions",
        isNumeric: true,
        getCell: (consumer) => formatNumber(consumer.partition_count),
      },
      {
        title: "Lag (events)",
        isNumeric: true,
        getCell: (consumer) => formatNumber(consumer.lag_event_count),
      },
      {
        title: "Staleness",
        isNumeric: true,
        getCell: (consumer) => formatDuration(consumer.staleness_ms),
      },
    ]),
  );
}

function renderAuditSummary(audit) {
  const isConsistent = audit.mismatch_count === 0;
  setBadge(
    "audit-result",
    isConsistent ? "consistent" : "inconsistent",
    isConsistent ? "good" : "bad",
  );
  const summary = `${audit.handoff_count} epoch boundaries, ${audit.pending_count} pending, ${audit.mismatch_count} mismatched`;
  if (getElement("audit-summary").textContent !== summary) {
    getElement("audit-summary").textContent = summary;
    maybeLoadAudit();
  }
}

async function maybeLoadAudit() {
  if (!getElement("audit").open) {
    return;
  }
  try {
    renderHandoffs((await callApi("GET", "/admin/audit")).handoffs);
  } catch (error) {
    setChildren("audit-handoffs", createElement("p", { className: "notice bad" }, error.message));
  }
}

function renderHandoffs(handoffs) {
  const listConsumers = (handoff, state) =>
    handoff.consumers.filter((result) => result.state === state).map((result) => result.consumer);
  const compareCounts = (first, second, state) =>
    listConsumers(second, state).length - listConsumers(first, state).length;
  const rows = handoffs
    .toSorted(
      (first, second) =>
        compareCounts(first, second, "mismatched") || compareCounts(first, second, "pending"),
    )
    .slice(0, MAX_AUDIT_ROW_COUNT);
  setChildren(
    "audit-handoffs",
    createTable(rows, [
      { title: "Partition", getCell: (handoff) => handoff.partition },
      {
        title: "Epochs",
        getCell: (handoff) =>
          `${handoff.source} ${handoff.epoch} → ${handoff.target} ${handoff.next_epoch}`,
      },
      { title: "Ending", getCell: (handoff) => handoff.ending ?? "sealed" },
      { title: "Sequence", isNumeric: true, getCell: (handoff) => formatNumber(handoff.sequence) },
      {
        title: "Matched",
        isNumeric: true,
        getCell: (handoff) => listConsumers(handoff, "matched").length,
      },
      { title: "Pending", getCell: (handoff) => listConsumers(handoff, "pending").join(", ") },
      {
        title: "Mismatched",
        getCell: (handoff) => listConsumers(handoff, "mismatched").join(", "),
      },
    ]),
  );
}
