import { createBadge, createTable, getElement, setBadge, setChildren, setOptions } from "./dom.js";
import { formatState } from "./format.js";
import { getClusterColor } from "./partition-map.js";
import { callApi } from "./session.js";

export const OUTCOME_TONES = { passed: "good", warning: "warning", failed: "bad" };
const STATE_TONES = {
  running: "active",
  rolling_back: "active",
  paused: "warning",
  completed: "good",
  aborted: "neutral",
  rolled_back: "neutral",
};
const ACTIONS = {
  pause: {
    isAllowed: (view) => !view.finished_at && view.goal !== "abort" && view.pause !== "operator",
  },
  resume: { isAllowed: (view) => view.pause !== "none" },
  abort: {
    isAllowed: (view) => !view.finished_at && view.goal !== "abort",
    confirmation: "Abort the switch? Moved partitions stay on the target.",
  },
  rollback: {
    isAllowed: (view) => view.goal !== "roll_back",
    confirmation: "Return every moved partition to its source?",
  },
};
let switchId;

export function initializeSwitchPanel() {
  for (const [action, { confirmation }] of Object.entries(ACTIONS)) {
    getElement(action).onclick = () => {
      if (!confirmation || confirm(confirmation)) {
        sendRequest(`/admin/switches/${switchId}/${action}`);
      }
    };
  }
  getElement("switch-form").onsubmit = submitForm;
}

export function renderSwitchPanel(status) {
  const view = status.current_switch;
  const partitions = [...status.partitions, ...status.system_partitions];
  const targets = status.log_clusters.filter(
    ({ name, retired }) =>
      !retired && partitions.some((partition) => partition.log_cluster !== name),
  );
  setOptions(
    "target",
    targets.map((cluster) => cluster.name),
  );
  getElement("switch-form").hidden = targets.length === 0 || Boolean(view && !view.finished_at);
  getElement("current-switch").hidden = !view;
  if (!view) {
    return;
  }
  switchId = view.id;
  setBadge("switch-state", formatState(view.state), STATE_TONES[view.state]);
  getElement("switch-count").textContent = `${view.moved_count} / ${view.total_count}`;
  getElement("switch-summary").textContent =
    `moved from ${view.sources.join(", ")} to ${view.target}`;
  getElement("switch-reason").textContent = view.reason;
  Object.assign(getElement("switch-progress"), {
    max: view.total_count,
    value: view.moved_count,
    className: getClusterColor(status, view.target),
  });
  for (const [action, { isAllowed }] of Object.entries(ACTIONS)) {
    getElement(action).disabled = !isAllowed(view);
  }
}

async function submitForm(event) {
  event.preventDefault();
  const request = {
    target: getElement("target").value,
    max_wave_size: getElement("max-wave-size").valueAsNumber,
    wave_interval_ms: getElement("wave-interval").valueAsNumber,
    dry_run: event.submitter.id === "preflight",
  };
  if (request.dry_run || confirm(`Move all partitions to ${request.target}?`)) {
    event.submitter.disabled = true;
    renderPreflight(await sendRequest("/admin/switches", request));
    event.submitter.disabled = false;
  }
}

/** Returns the reply, also that of a refusal, whose message it displays. */
async function sendRequest(path, body) {
  getElement("switch-error").textContent = "";
  try {
    return await callApi("POST", path, body);
  } catch (error) {
    getElement("switch-error").textContent = error.message;
    return error.reply;
  }
}

function renderPreflight(report) {
  getElement("preflight-card").hidden = !report?.checks;
  if (!report?.checks) {
    return;
  }
  const outcome = report.passed ? "passed" : "failed";
  setBadge("preflight-result", `${report.target} ${outcome}`, OUTCOME_TONES[outcome]);
  setChildren(
    "preflight-checks",
    createTable(report.checks, [
      { title: "Check", getCell: (check) => check.name },
      {
        title: "Outcome",
        getCell: (check) => createBadge(check.outcome, OUTCOME_TONES[check.outcome]),
      },
      { title: "Detail", getCell: (check) => check.detail },
      { title: "Remedy", getCell: (check) => check.remedy },
    ]),
  );
}
