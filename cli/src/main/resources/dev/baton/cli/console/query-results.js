// The table of an answer's groups, each with a link to its events.
import { buildAddress } from "./address.js";
import { createElement, createLink, createTable, getElement, setChildren } from "./dom.js";
import { NO_MATCH_TEXT } from "./event-list.js";
import { formatField, formatGroupValue, formatNumber } from "./format.js";
import { formatBucket } from "./heatmap.js";
import { formatCalculation } from "./query.js";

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
      getCell: (row) => createGroupCell(row.data[field]),
    })),
    {
      title: calculation,
      isNumeric: true,
      getCell: ({ data: { [calculation]: value } }) =>
        createElement("span", { title: formatField(value) }, formatNumber(value)),
    },
  ];
  if (query.breakdowns.length > 0) {
    // A plain filter converts between types and searches arrays, so it may select other groups.
    const mixedFields = query.breakdowns.filter(
      (field) => results.length > query.group_limit || hasMixedTypes(results, field),
    );
    columns.push({
      title: "",
      isNumeric: true,
      getCell: (row) => createEventsLink(query, row, mixedFields),
    });
  }
  return createTable(results.slice(0, query.group_limit), columns, NO_MATCH_TEXT);
}

/** Starts a new line after each `\n` of a quoted text, such as a stack trace. */
function createGroupCell(value) {
  const text = formatGroupValue(value);
  const hasLines = typeof value === "string" && value.includes("\n");
  return createElement(
    "div",
    { className: "group-value" },
    hasLines ? text.replace(/\\./g, (sequence) => (sequence === "\\n" ? "\\n\n" : sequence)) : text,
  );
}

function hasMixedTypes(results, field) {
  const types = new Set(results.map((row) => getValueType(row.data[field])).filter(Boolean));
  return types.size > 1 || types.has("json");
}

/** Returns the `type` of a filter that accepts `value`, or undefined for a missing value. */
function getValueType(value) {
  if (value === null || value === undefined) {
    return undefined;
  }
  if (JSON.isRawJSON?.(value)) {
    // Integers beyond 64 bits are stored as JSON.
    const integer = BigInt(value.rawJSON);
    return BigInt.asIntN(64, integer) === integer ? "number" : "json";
  }
  return typeof value === "object" ? "json" : typeof value;
}

function createEventsLink(query, row, mixedFields) {
  const filters = [
    ...query.filters,
    ...query.breakdowns.map((column) =>
      buildGroupFilter(column, row, mixedFields.includes(column)),
    ),
  ];
  const link = createLink("Events", buildAddress("query", { ...query, filters, breakdowns: [] }));
  // The timer runs after the navigation, so Back restores the present scroll position.
  link.onclick = () => setTimeout(() => getElement("events").scrollIntoView());
  return link;
}

function buildGroupFilter(column, { data, sources }, needsType) {
  const value = data[column];
  if (value === null || value === undefined) {
    return { column, op: "does-not-exist" };
  }
  const isNested = typeof value === "object" && !JSON.isRawJSON?.(value);
  // The API writes a non-finite number as text, so its type is unknown.
  const isNonFinite = ["NaN", "Infinity", "-Infinity"].includes(value);
  return {
    column,
    op: "=",
    value: isNested ? sources[column] : value,
    type: needsType && !isNonFinite ? getValueType(value) : undefined,
  };
}
