// Measures the export intervals of a metric's series from their data points.

/** The SDKs' default export interval, and a multiple of the other usual ones. */
export const MINUTE_SECONDS = 60;
/** A common multiple of the intervals may be this many times the longest. */
const MAX_COMMON_MULTIPLE_RATIO = 4;
/** Fewer gaps can be equal by chance, in a series that reports only its changes. */
export const MIN_GAP_COUNT = 3;
const MAX_JITTER_FRACTION = 0.1;
const MAX_MINUTE_ROUNDING_FRACTION = 0.03;
const VARYING_FIELD = /^(metric\.(start_time_unix_nano|exemplars|description)$|meta\.)/;

/** Returns the events of each series, in their order. `column` has their value. */
export function groupBySeries(events, column) {
  const getKey = (event) => JSON.stringify([event.dataset, listAttributes(event, column)]);
  return [...Map.groupBy(events, getKey).values()];
}

/** Returns the `[name, value]` pairs that are constant within the series of `event`. */
export function listAttributes({ data }, column) {
  const valuePrefix = `${data["metric.name"] ?? column}.`;
  const hasSuffixes = /^(histogram|exponential_histogram|summary)$/.test(data["metric.type"]);
  return Object.entries(data)
    .filter(([name]) => name !== column && !VARYING_FIELD.test(name))
    .filter(([name]) => !(hasSuffixes && name.startsWith(valuePrefix)))
    .sort(([left], [right]) => (left < right ? -1 : 1));
}

/**
 * Returns the least width of a bucket that has equally many points of each of `seriesList`. It
 * ignores intervals above `rangeSeconds`, which no bucket of the range could hold.
 */
export function computeCommonInterval(seriesList, rangeSeconds) {
  const intervals = seriesList
    .map(measureInterval)
    .filter((seconds) => seconds > 0 && seconds <= rangeSeconds);
  const maxSeconds = Math.min(
    Math.max(MINUTE_SECONDS, ...intervals) * MAX_COMMON_MULTIPLE_RATIO,
    Math.max(MINUTE_SECONDS, rangeSeconds),
  );
  for (let seconds = MINUTE_SECONDS; seconds <= maxSeconds; seconds += MINUTE_SECONDS) {
    if (intervals.every((interval) => seconds % interval === 0)) {
      return seconds;
    }
  }
  const longest = Math.max(...intervals);
  return Math.ceil(MINUTE_SECONDS / longest) * longest;
}

/** Returns whole seconds, or 0 for few points or irregular ones. `events` are newest first. */
function measureInterval(events) {
  const times = [...new Set(events.map((event) => Date.parse(event.time) / 1000))];
  const gaps = times.slice(1).map((time, index) => times[index] - time);
  const median = gaps.toSorted((left, right) => left - right)[Math.floor((gaps.length - 1) / 2)];
  const isNear = (seconds, fraction) => Math.abs(seconds - median) <= fraction * median;
  const regularCount = gaps.filter((gap) => isNear(gap, MAX_JITTER_FRACTION)).length;
  if (regularCount < MIN_GAP_COUNT || regularCount <= gaps.length / 2) {
    return 0;
  }
  const wholeMinutes = Math.round(median / MINUTE_SECONDS) * MINUTE_SECONDS;
  return isNear(wholeMinutes, MAX_MINUTE_ROUNDING_FRACTION) ? wholeMinutes : Math.round(median);
}
