// Converts the series of an answer to a line chart or a heatmap.
import { toDouble } from "./api.js";
import { COLOR_COUNT } from "./chart.js";
import { formatGroupValue, formatNumber, truncateText } from "./format.js";
import { drawHeatmap } from "./heatmap.js";
import { drawLines } from "./line-chart.js";
import { describeScope, formatCalculation } from "./query.js";

const MAX_LABEL_LENGTH = 100;
const MAX_TITLE_LENGTH = 300;

export function describeQuery(query) {
  return truncateText(
    `${formatCalculation(query)} ${describeScope(query.dataset, query)}`,
    MAX_TITLE_LENGTH,
  );
}

export function describeChart({ results, granularity }) {
  const limit =
    results.length > COLOR_COUNT ? `Only the top ${COLOR_COUNT} groups are drawn. ` : "";
  return `${limit}Buckets of ${granularity} s; the shaded ones may be partial.`;
}

export function drawAnswer(container, query, answer, onZoom) {
  const times = listBucketTimes(answer);
  const model = {
    times,
    timeRange: [times[0], times.at(-1)],
    partialRanges: [times.slice(0, 2), times.slice(-2)],
    onZoom,
  };
  const calculation = formatCalculation(query);
  const getGroup = (row) => query.breakdowns.map((field) => row.data[field]);
  const getKey = (row) => JSON.stringify(getGroup(row));
  const values = new Map(
    answer.series.map((row) => [
      `${Date.parse(row.time) / 1000} ${getKey(row)}`,
      row.data[calculation],
    ]),
  );
  const listValues = (key) => times.map((time) => values.get(`${time} ${key}`) ?? null);
  if (query.op === "HEATMAP") {
    drawHeatmap(container, { ...model, columns: listValues("[]").map((cells) => cells ?? []) });
    return;
  }
  const emptyValue = query.op.startsWith("COUNT") ? 0 : null;
  const rows = answer.results.slice(0, COLOR_COUNT);
  const labels = shortenLabels(
    rows.map((row) => getGroup(row).map(formatGroupValue).join(", ") || calculation),
  );
  const lines = rows.map((row, index) => ({
    key: getKey(row),
    label: labels[index],
    values: listValues(getKey(row)).map((value) => (value === null ? emptyValue : toDouble(value))),
  }));
  drawLines(container, { ...model, lines, formatValue: formatNumber });
}

/** Returns the start of each bucket that overlaps the range, and at least the two that an axis needs. */
function listBucketTimes({ startTime, endTime, granularity }) {
  const firstIndex = Math.floor(startTime / granularity);
  const length = Math.max(2, Math.ceil(endTime / granularity) - firstIndex);
  return Array.from({ length }, (_, index) => (firstIndex + index) * granularity);
}

/** Labels that become equal get the number of their row in the results. */
function shortenLabels(labels) {
  const shortened = labels.map((label) => truncateText(label, MAX_LABEL_LENGTH));
  return shortened.map((label, index) =>
    shortened.indexOf(label) === shortened.lastIndexOf(label)
      ? label
      : `${label} (row ${index + 1})`,
  );
}
