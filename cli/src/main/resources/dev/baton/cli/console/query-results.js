import { COLOR_COUNT, drawChart } from "./chart.js";
import { createElement, createLegendItem, createTable, getElement, setChildren } from "./dom.js";
import { formatCompact, formatField, formatNumber, formatTime } from "./format.js";

const NO_MATCH_TEXT = "No events match in this time range.";

export function renderAnswer(specification, answer) {
  const { op, column } = specification.calculations[0];
  const calculation = column ? `${op}(${column})` : op;
  getElement("chart-title").textContent = `${calculation} per ${specification.granularity} s`;
  renderSeries(specification, calculation, answer);
  setChildren(
    "results",
    createTable(
      answer.results,
      [
        ...specification.breakdowns.map((field) => ({
          title: field,
          getCell: (row) => formatField(row.data[field]),
        })),
        {
          title: calculation,
          isNumeric: true,
          getCell: (row) => formatNumber(row.data[calculation]),
        },
      ],
      NO_MATCH_TEXT,
    ),
  );
}

/** Leaves the list unchanged while the user has an event expanded. */
export function renderEvents(events) {
  if (!getElement("events").querySelector("details[open]")) {
    setChildren(
      "events",
      ...(events.length > 0
        ? events.map(createEventRow)
        : [createElement("p", { className: "muted" }, NO_MATCH_TEXT)]),
    );
  }
}

/** Draws the top groups. The buckets at both ends are partial, so they are omitted. */
function renderSeries({ breakdowns, granularity, time_range }, calculation, answer) {
  const getKey = (row, timeMs) =>
    JSON.stringify([timeMs, ...breakdowns.map((field) => row.data[field])]);
  const values = new Map(
    (answer.series ?? []).map((row) => [getKey(row, Date.parse(row.time)), row.data[calculation]]),
  );
  const bucketMs = granularity * 1000;
  const endMs = (Math.floor(Date.now() / bucketMs) - 1) * bucketMs;
  const timesMs = Array.from(
    { length: time_range / granularity - 1 },
    (_, index) => endMs - index * bucketMs,
  ).reverse();
  const emptyValue = /^(COUNT|SUM)/.test(calculation) ? 0 : null;
  const toNumber = (value) => (value?.rawJSON ? Number(value.rawJSON) : (value ?? emptyValue));
  const groups = answer.results.slice(0, COLOR_COUNT);
  const series = groups.map((group) =>
    timesMs.map((timeMs) => [timeMs, toNumber(values.get(getKey(group, timeMs)))]),
  );
  drawChart(getElement("chart"), series, {
    startMs: timesMs[0],
    endMs,
    formatValue: formatCompact,
  });
  const getLabel = (group) =>
    breakdowns.map((field) => formatField(group.data[field])).join(", ") || calculation;
  setChildren(
    "chart-legend",
    ...groups.map((group, index) => createLegendItem(getLabel(group), `color-${index}`)),
  );
}

function createEventRow(event) {
  const fields = Object.entries(event.data);
  const preview = fields.map(([name, value]) => `${name}=${formatField(value)}`).join("  ");
  return createElement(
    "details",
    {},
    createElement(
      "summary",
      {},
      createElement("span", { className: "muted" }, `${formatTime(event.time)} `),
      createElement("strong", {}, event.dataset),
      ` ${preview}`,
    ),
    createTable(
      [["time", event.time], ...fields],
      [
        { title: "Field", getCell: ([name]) => name },
        { title: "Value", getCell: ([, value]) => formatField(value) },
      ],
    ),
  );
}
