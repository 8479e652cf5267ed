// The query builder.
import { openView } from "./address.js";
import { getElement } from "./dom.js";
import { createGroupField, createSelectField, watchSelection } from "./form-fields.js";
import { formatDateTime } from "./format.js";
import { formatDataset } from "./query.js";
import {
  createBreakdownsField,
  createCalculationFields,
  createFiltersField,
  NUMERIC_CALCULATIONS,
} from "./query-fields.js";
import { listDatasets } from "./suggestions.js";

const CUSTOM_RANGE = "custom";
const RANGE_LABELS = {
  60: "Last minute",
  300: "Last 5 minutes",
  900: "Last 15 minutes",
  7200: "Last 2 hours",
  86400: "Last 24 hours",
  604800: "Last 7 days",
};
/** The form is not rebuilt for its own submission, which would drop the keyboard focus. */
let isSubmitting = false;

export function renderQueryForm(query) {
  if (isSubmitting) {
    return;
  }
  const calculation = createCalculationFields(query, [
    ...NUMERIC_CALCULATIONS,
    "RATE_SUM",
    "HEATMAP",
  ]);
  const breakdowns = createBreakdownsField(query.breakdowns);
  watchSelection(calculation.op, (op) => {
    breakdowns.control.disabled = op === "HEATMAP";
  });
  const fields = createGroupField(
    {},
    {
      dataset: createSelectField("Dataset", query.dataset, listDatasets(), {
        id: "dataset",
        getLabel: formatDataset,
      }),
      ...calculation,
      breakdowns,
      range: createRangeField(query),
      filters: createFiltersField("Where", query.filters),
    },
  );
  getElement("query-fields").replaceChildren(fields.element);
  getElement("query-form").onsubmit = (event) => {
    event.preventDefault();
    const { range, ...values } = fields.readValue();
    const { time_range, end_time } = range === CUSTOM_RANGE ? query : { time_range: Number(range) };
    isSubmitting = true;
    openView("query", { ...values, time_range, end_time });
    isSubmitting = false;
  };
}

function createRangeField({ time_range, end_time }) {
  const isPreset = end_time === undefined && time_range in RANGE_LABELS;
  const customLabel = `${time_range} s until ${end_time === undefined ? "now" : formatDateTime(end_time * 1000)}`;
  return createSelectField(
    "Time range",
    isPreset ? String(time_range) : CUSTOM_RANGE,
    Object.keys(RANGE_LABELS),
    { getLabel: (range) => RANGE_LABELS[range] ?? customLabel },
  );
}
