const MISSING = "–";
const numberFormat = new Intl.NumberFormat("en", {
  maximumFractionDigits: 2,
  maximumSignificantDigits: 3,
  roundingPriority: "morePrecision",
});
const compactFormat = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});

export function formatNumber(value) {
  return typeof value === "number" ? numberFormat.format(value) : formatField(value);
}

export function formatCompact(value) {
  return compactFormat.format(value);
}

export function formatDuration(durationMs) {
  if (durationMs === undefined) {
    return MISSING;
  }
  return durationMs < 1000
    ? `${formatCompact(durationMs)} ms`
    : `${formatCompact(durationMs / 1000)} s`;
}

/** Formats the value of an event's field, of any JSON type. */
export function formatField(value) {
  if (value === undefined || value === null) {
    return MISSING;
  }
  return typeof value === "string" ? value : JSON.stringify(value);
}

export function formatTime(time) {
  return new Date(time).toLocaleTimeString([], { hourCycle: "h23" });
}

export function formatState(state) {
  return state.replaceAll("_", " ");
}
