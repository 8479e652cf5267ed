// Charts of the statuses that this page has received. Prometheus keeps the longer history.
import { drawChart } from "./chart.js";
import { createElement, getElement } from "./dom.js";
import { formatCompact, formatDuration } from "./format.js";

const MIN_WINDOW_MS = 30_000;
const MAX_WINDOW_MS = 300_000;
const charts = [
  createChart("Events per second", formatCompact, (status) => status.events_per_second),
  createChart("Slowest ack", formatDuration, (status) =>
    findMaximum(status.partitions, "ack_latency_ms"),
  ),
  createChart("Stalest partition", formatDuration, (status) =>
    findMaximum(status.partitions, "staleness_ms"),
  ),
  createChart("Consumer lag (events)", formatCompact, (status) =>
    findMaximum(status.consumers, "lag_event_count"),
  ),
];

export function renderCharts(status) {
  const endMs = Date.now();
  for (const chart of charts) {
    const value = chart.getValue(status);
    chart.points = [
      ...chart.points.filter(([timeMs]) => timeMs >= endMs - MAX_WINDOW_MS),
      [endMs, value],
    ];
    chart.figure.textContent = chart.formatValue(value);
    const startMs = Math.min(chart.points[0][0], endMs - MIN_WINDOW_MS);
    drawChart(chart.container, [chart.points], { startMs, endMs, formatValue: chart.formatValue });
  }
}

function createChart(title, formatValue, getValue) {
  const figure = createElement("span", { className: "figure" });
  const container = createElement("div", { className: "chart" });
  getElement("charts").append(
    createElement(
      "section",
      { className: "card span-3" },
      createElement("h2", {}, title, figure),
      container,
    ),
  );
  return { figure, container, formatValue, getValue, points: [] };
}

function findMaximum(objects, field) {
  return Math.max(0, ...objects.map((object) => object[field] ?? 0));
}
