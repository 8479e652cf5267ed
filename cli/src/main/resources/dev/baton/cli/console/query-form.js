// The query builder.
import { createElement, getElement, setOptions } from "./dom.js";
import { callApi, parseJson } from "./session.js";

const ALL_DATASETS = "__all__";
const BUCKET_COUNT = 60;
const GROUP_LIMIT = 50;
const CALCULATIONS = [
  "COUNT",
  "COUNT_DISTINCT",
  "SUM",
  "AVG",
  "MIN",
  "MAX",
  "P50",
  "P90",
  "P95",
  "P99",
  "P999",
];
const FILTER_OPERATORS = [
  "=",
  "!=",
  ">",
  ">=",
  "<",
  "<=",
  "starts-with",
  "does-not-start-with",
  "ends-with",
  "does-not-end-with",
  "contains",
  "does-not-contain",
  "exists",
  "does-not-exist",
  "in",
  "not-in",
];

export function initializeQueryForm() {
  setOptions("calculation", CALCULATIONS);
  setDatasets([]);
  const updateColumnInput = () => {
    getElement("calculation-column").disabled = getElement("calculation").value === "COUNT";
  };
  updateColumnInput();
  getElement("calculation").onchange = updateColumnInput;
  getElement("dataset").onchange = loadSuggestions;
  getElement("add-filter").onclick = addFilterRow;
  loadSuggestions();
}

/** Loads the datasets, and the field names of the selected one. */
export async function loadSuggestions() {
  try {
    setDatasets((await callApi("GET", "/1/datasets")).datasets.map((dataset) => dataset.name));
    const { columns } = await callApi(
      "GET",
      `/1/columns/${encodeURIComponent(getElement("dataset").value)}`,
    );
    setOptions(
      "columns",
      columns.map((column) => column.key_name),
    );
  } catch (error) {
    getElement("query-error").textContent = error.message;
  }
}

export function readQueryForm() {
  const op = getElement("calculation").value;
  const timeRange = Number(getElement("time-range").value);
  const specification = {
    calculations: [
      op === "COUNT" ? { op } : { op, column: getElement("calculation-column").value.trim() },
    ],
    filters: [...getElement("filters").children].map(readFilterRow),
    breakdowns: splitList(getElement("breakdowns").value),
    time_range: timeRange,
    granularity: timeRange / BUCKET_COUNT,
    limit: GROUP_LIMIT,
  };
  return { dataset: getElement("dataset").value, specification };
}

function setDatasets(names) {
  setOptions("dataset", [ALL_DATASETS, ...names], (name) =>
    name === ALL_DATASETS ? "All datasets" : name,
  );
}

function addFilterRow() {
  const column = createElement("input", { required: true });
  column.setAttribute("list", "columns");
  const value = createElement("input", { placeholder: 'Text, 42, true, or "42" for a string' });
  const operator = createElement("select", {}, ...FILTER_OPERATORS.map((name) => new Option(name)));
  operator.onchange = () => {
    value.disabled = operator.value.includes("exist");
  };
  const row = createElement(
    "div",
    { className: "row" },
    createElement("label", {}, "Where field", column),
    createElement("label", {}, "Operator", operator),
    createElement("label", {}, "Value", value),
    createElement("button", { type: "button", onclick: () => row.remove() }, "Remove"),
  );
  getElement("filters").append(row);
  column.focus();
}

function readFilterRow(row) {
  const [column, operator, value] = row.querySelectorAll("input, select");
  return {
    column: column.value.trim(),
    op: operator.value,
    value: value.disabled ? undefined : parseOperand(operator.value, value.value),
  };
}

function parseOperand(operator, text) {
  if (operator === "in" || operator === "not-in") {
    return splitList(text).map(parseLiteral);
  }
  return /with|contain/.test(operator) ? text : parseLiteral(text);
}

/** Reads a JSON number, boolean or quoted string as such, and anything else as a string. */
function parseLiteral(text) {
  return /^\s*(-?(0|[1-9]\d*)(\.\d+)?|true|false|"[^"\\]*")\s*$/.test(text)
    ? parseJson(text)
    : text;
}

function splitList(text) {
  return text
    .split(",")
    .map((item) => item.trim())
    .filter(Boolean);
}
