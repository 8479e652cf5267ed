// The table of an answer's groups, each with a link to its events.
import { buildAddress } from "./address.js";
import { createLink, createTable, getElement, setChildren } from "./dom.js";
import { NO_MATCH_TEXT } from "./event-list.js";
import { formatNumber } from "./format.js";
import { formatBucket } from "./heatmap.js";
import { formatCalculation } from "./query.js";
import { formatGroupValue } from "./query-chart.js";

export function renderResults(query, { results }) {
  setChildren(
    "results",
    (query.op === "HEATMAP" ? createBucketTable : createGroupTable)(query, results),
  );
}

function createBucketTable(query, results) {
  const columns = [
    { title: query.column, getCell: formatBucket },
    { title: "Count", isNumeric: true, getCell: (bucket) => formatNumber(bucket.count) },
  ];
  return createTable(
    results[0]?.data[formatCalculation(query)] ?? [],
    columns,
    "No numeric values in this time range.",
  );
}

function createGroupTable(query, results) {
  const calculation = formatCalculation(query);
  const columns = [
    ...query.breakdowns.map((field) => ({
      title: field,
      getCell: (row) => formatGroupValue(row.data[field]),
    })),
    { title: calculation, isNumeric: true, getCell: (row) => formatNumber(row.data[calculation]) },
  ];
  if (query.breakdowns.length > 0) {
    columns.push({ title: "", isNumeric: true, getCell: (row) => createEventsLink(query, row) });
  }
  return createTable(results.slice(0, query.group_limit), columns, NO_MATCH_TEXT);
}

function createEventsLink(query, row) {
  const filters = [
    ...query.filters,
    ...query.breakdowns.map((column) => buildGroupFilter(column, row.data[column])),
  ];
  const link = createLink("Events", buildAddress("query", { ...query, filters, breakdowns: [] }));
  // The timer runs after the navigation, so Back restores the present scroll position.
  link.onclick = () => setTimeout(() => getElement("events").scrollIntoView());
  return link;
}

function buildGroupFilter(column, value) {
  if (value === null || value === undefined) {
    return { column, op: "does-not-exist" };
  }
  const isNested = typeof value === "object" && !JSON.isRawJSON?.(value);
  return { column, op: "=", value: isNested ? JSON.stringify(value) : value };
}
