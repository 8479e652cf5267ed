// The last preflight report. It is outdated after a minute, or once the cluster's state changes.
import { createBadge, createTable, getElement, setBadge, setChildren } from "./dom.js";
import { formatTime } from "./format.js";

export const OUTCOME_TONES = { passed: "good", warning: "warning", failed: "bad" };
const REPORT_LIFETIME_MS = 60_000;
let clusterFingerprint;
let currentReport;

export function expirePreflight(status) {
  const fingerprint = JSON.stringify([
    status.current_switch?.id,
    status.nodes.map((node) => node.state),
    status.log_clusters.map((cluster) => cluster.checks.map((check) => check.outcome)),
  ]);
  if (
    currentReport &&
    (fingerprint !== clusterFingerprint || Date.now() > currentReport.expiryMs)
  ) {
    setBadge("preflight-result", `outdated: ${currentReport.summary}`, "neutral");
    getElement("preflight-checks").classList.add("stale");
    currentReport = undefined;
  }
  clusterFingerprint = fingerprint;
}

export function renderPreflight(report) {
  getElement("preflight-card").hidden = !report?.checks;
  if (!report?.checks) {
    return;
  }
  const outcome = report.passed ? "passed" : "failed";
  const summary = `${report.target} ${outcome} at ${formatTime(Date.now())}`;
  currentReport = { summary, expiryMs: Date.now() + REPORT_LIFETIME_MS };
  setBadge("preflight-result", summary, OUTCOME_TONES[outcome]);
  getElement("preflight-checks").classList.remove("stale");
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
