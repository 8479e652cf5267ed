import { formatTime } from "./format.js";

/** The number of `color-N` classes in base.css. */
export const COLOR_COUNT = 8;
const MARGIN = { top: 6, right: 4, bottom: 20, left: 50 };
const DAY_MS = 86_400_000;

/** Draws a line for each of `series`, which are arrays of `[timeMs, value]`; null is a gap. */
export function drawChart(container, series, { startMs, endMs, formatValue }) {
  const right = container.clientWidth - MARGIN.right;
  const bottom = container.clientHeight - MARGIN.bottom;
  const values = series.flat().map(([, value]) => value ?? 0);
  const minimum = 0 - roundUp(-Math.min(0, ...values));
  const maximum = roundUp(Math.max(0, ...values)) || 1;
  const scaleX = (timeMs) =>
    MARGIN.left + ((timeMs - startMs) / (endMs - startMs)) * (right - MARGIN.left);
  const scaleY = (value) =>
    bottom - ((value - minimum) / (maximum - minimum)) * (bottom - MARGIN.top);

  const svg = createSvgElement("svg", { role: "img", "aria-label": "Line chart" });
  for (const value of [minimum, (minimum + maximum) / 2, maximum]) {
    const y = scaleY(value);
    svg.append(
      createSvgElement("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }),
      createSvgElement(
        "text",
        { x: MARGIN.left - 6, y: y + 4, "text-anchor": "end" },
        formatValue(value),
      ),
    );
  }
  for (const [timeMs, anchor] of [
    [startMs, "start"],
    [endMs, "end"],
  ]) {
    const label =
      endMs - startMs > DAY_MS / 2 ? new Date(timeMs).toLocaleString() : formatTime(timeMs);
    svg.append(
      createSvgElement("text", { x: scaleX(timeMs), y: bottom + 17, "text-anchor": anchor }, label),
    );
  }
  svg.append(
    ...series.map((points, index) =>
      createSvgElement("path", { class: `color-${index}`, d: buildPath(points, scaleX, scaleY) }),
    ),
  );
  container.replaceChildren(svg);
}

function buildPath(points, scaleX, scaleY) {
  return points
    .map(([timeMs, value], index) => {
      if (value === null) {
        return "";
      }
      const point = `${scaleX(timeMs)},${scaleY(value)}`;
      // A segment of length 0 draws an isolated point as a dot.
      return index === 0 || points[index - 1][1] === null ? `M${point}h0` : `L${point}`;
    })
    .join("");
}

/** Rounds a non-negative `value` up to a round axis limit. */
function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return (
    [1, 2, 3, 4, 6, 8, 10].map((factor) => factor * magnitude).find((limit) => limit >= value) ??
    value
  );
}

function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}
