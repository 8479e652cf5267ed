const MISSING = "–";
const AMBIGUOUS_TEXT = /^(-?\d+(\.\d+)?(e[+-]?\d+)?|true|false|null|–| .*|.* |)$/;
const dateTimeFormat = new Intl.DateTimeFormat("en-CA", {
  year: "numeric",
  month: "2-digit",
  day: "2-digit",
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
  fractionalSecondDigits: 3,
  hourCycle: "h23",
});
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

/** Formats a field of any JSON type. Text is quoted if it could be taken for another value. */
export function formatField(value) {
  if (value === undefined || value === null) {
    return MISSING;
  }
  return typeof value === "string" && !AMBIGUOUS_TEXT.test(value) ? value : JSON.stringify(value);
}

export function formatDateTime(time) {
  return dateTimeFormat.format(new Date(time));
}

export function formatTime(time) {
  return new Date(time).toLocaleTimeString([], { hourCycle: "h23" });
}

export function formatState(state) {
  return state.replaceAll("_", " ");
}
