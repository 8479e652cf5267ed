// The states of the environment's triggers and SLOs.
import { createBadge, createElement, createTable, setChildren } from "./dom.js";
import { formatNumber } from "./format.js";
import { callApi } from "./session.js";

const TRIGGER_COLUMNS = [
  { title: "Name", getCell: (trigger) => trigger.name },
  { title: "State", getCell: (trigger) => createStateBadge(trigger, trigger.triggered, "firing") },
  {
    title: "Threshold",
    getCell: ({ threshold }) => `${threshold.op} ${formatNumber(threshold.value)}`,
  },
  {
    title: "Matched events",
    isNumeric: true,
    getCell: (trigger) => formatNumber(trigger.matched_count),
  },
];
const SLO_COLUMNS = [
  { title: "Name", getCell: (slo) => slo.name },
  {
    title: "State",
    getCell: (slo) => createStateBadge(slo, slo.budget_remaining <= 0, "exhausted"),
  },
  { title: "Target", isNumeric: true, getCell: (slo) => `${slo.target_per_million / 10_000}%` },
  {
    title: "Good / total",
    isNumeric: true,
    getCell: (slo) => `${formatNumber(slo.good_count)} / ${formatNumber(slo.total_count)}`,
  },
  {
    title: "Budget left",
    isNumeric: true,
    getCell: (slo) => `${formatNumber(slo.budget_remaining * 100)}%`,
  },
];

export function refreshRules() {
  return Promise.all([
    refreshTable("triggers", TRIGGER_COLUMNS),
    refreshTable("slos", SLO_COLUMNS),
  ]);
}

async function refreshTable(kind, columns) {
  try {
    setChildren(
      kind,
      createTable(
        await callApi("GET", `/1/${kind}/__all__`),
        columns,
        `None. POST /1/${kind}/{dataset} creates one.`,
      ),
    );
  } catch (error) {
    setChildren(kind, createElement("p", { className: "notice bad" }, error.message));
  }
}

function createStateBadge(rule, isViolated, violationLabel) {
  if (!rule.active) {
    return createBadge("activating", "neutral");
  }
  return isViolated ? createBadge(violationLabel, "bad") : createBadge("ok", "good");
}
