// Charts of the statuses that this page has received. Prometheus keeps the longer history.
import { createElement, getElement } from "./dom.js";
import { formatCompact, formatDuration } from "./format.js";
import { drawLines } from "./line-chart.js";
import { hasAllWriters } from "./partition-map.js";

const MIN_WINDOW_SECONDS = 30;
const MAX_WINDOW_SECONDS = 300;
const RATE_WINDOW_MS = 10_000;
let rateSamples = [];
const charts = [
  createChart("Events/s (10 s mean)", formatCompact, computeMeanRate),
  createChart("Slowest ack", formatDuration, (status) =>
    findMaximum(status.partitions, "ack_latency_ms"),
  ),
  createChart("Stalest partition", formatDuration, (status) =>
    findMaximum(status.partitions, "staleness_ms"),
  ),
  createChart("Consumer lag (events)", formatCompact, (status) =>
    hasAllWriters(status) ? findMaximum(status.consumers, "lag_event_count") : null,
  ),
];

/** Appends a point to each chart. An unknown value, or an absent `status`, is a gap. */
export function renderCharts(status) {
  const endTime = Date.now() / 1000;
  for (const chart of charts) {
    const value = status ? chart.getValue(status) : null;
    chart.points = [
      ...chart.points.filter(({ time }) => time >= endTime - MAX_WINDOW_SECONDS && time < endTime),
      { time: endTime, value },
    ];
    chart.figure.textContent = value === null ? "unknown" : chart.formatValue(value);
    drawLines(chart.container, {
      times: chart.points.map((point) => point.time),
      lines: [{ key: "value", label: "Value", values: chart.points.map((point) => point.value) }],
      timeRange: [Math.min(chart.points[0].time, endTime - MIN_WINDOW_SECONDS), endTime],
      formatValue: chart.formatValue,
      formatTick: chart.formatValue,
    });
  }
}

/** A status has the rate of one second, which varies widely with senders that batch. */
function computeMeanRate(status) {
  if (!hasAllWriters(status)) {
    return null;
  }
  const nowMs = performance.now();
  rateSamples = [
    ...rateSamples.filter(({ timeMs }) => timeMs > nowMs - RATE_WINDOW_MS),
    { timeMs: nowMs, rate: status.events_per_second },
  ];
  return rateSamples.reduce((sum, { rate }) => sum + rate, 0) / rateSamples.length;
}

function createChart(title, formatValue, getValue) {
  const figure = createElement("span", { className: "figure" });
  const container = createElement("div", { className: "chart" });
  getElement("charts").append(
    createElement(
      "section",
      { className: "card span-3" },
      createElement("h2", {}, createElement("span", { className: "truncated" }, title), figure),
      container,
    ),
  );
  return { figure, container, formatValue, getValue, points: [] };
}

/** Returns null if any of `objects` lacks `field`, because that one may have the maximum. */
function findMaximum(objects, field) {
  const maximum = Math.max(0, ...objects.map((object) => object[field] ?? Number.NaN));
  return Number.isNaN(maximum) ? null : maximum;
}
