const MISSING = "–";
const AMBIGUOUS_TEXT = /^(-?\d+(\.\d+)?(e[+-]?\d+)?|true|false|null|–| .*|.* |)$/;
/** White space and invisible characters, apart from single spaces and the joiner within emoji. */
const INVISIBLE_TEXT = / {2}|(?![ \u200d])[\s\p{Cc}\p{Cf}]/u;
const NO_VALUE = "(no value)";
const graphemeSegmenter = new Intl.Segmenter();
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
const preciseFormat = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 12,
  maximumFractionDigits: 0,
  roundingPriority: "morePrecision",
});
const compactFormat = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});

/** Has more digits if a fraction, such as 0.9996, would look like an integer. */
export function formatNumber(value) {
  if (typeof value !== "number") {
    return formatField(value);
  }
  const text = numberFormat.format(value);
  return text.includes(".") ? text : preciseFormat.format(value);
}

export function formatCompact(value) {
  return compactFormat.format(value);
}

export function formatDuration(durationMs) {
  if (durationMs === undefined) {
    return MISSING;
  }
  return durationMs < 999.5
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

/** Formats the value of a group, so that no two values look alike. The result is one line. */
export function formatGroupValue(value) {
  if (value === null || value === undefined) {
    return NO_VALUE;
  }
  const needsQuotes =
    typeof value === "string" &&
    (value === NO_VALUE || /^(".*"|\[.*\]|\{.*\})$/.test(value) || INVISIBLE_TEXT.test(value));
  return (needsQuotes ? JSON.stringify(value) : formatField(value)).replace(
    new RegExp(INVISIBLE_TEXT, "gu"),
    (text) => (text === "  " ? text : text.split("").map(escapeCodeUnit).join("")),
  );
}

function escapeCodeUnit(unit) {
  return `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;
}

/** Shortens `text` to about `maxLength` code units, but never within a character or an emoji. */
export function truncateText(text, maxLength) {
  return text.length > maxLength
    ? `${text.slice(0, graphemeSegmenter.segment(text).containing(maxLength).index)}…`
    : text;
}

export function formatDateTime(time) {
  return dateTimeFormat.format(new Date(time));
}

export function formatDateTimeSeconds(time) {
  return formatDateTime(time).replace(/\.\d{3}$/, "");
}

export function formatTime(time) {
  return new Date(time).toLocaleTimeString([], { hourCycle: "h23" });
}

export function formatState(state) {
  return state.replaceAll("_", " ");
}
