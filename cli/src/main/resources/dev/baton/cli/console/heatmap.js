import { drawChart, getChartModel, getColor } from "./chart.js";
import { formatNumber } from "./format.js";

const LINEAR_SCALE = 1;
const LOGARITHMIC_SCALE = 3;
const MIN_LOGARITHMIC_RATIO = 20;
const MIN_CELL_HEIGHT = 3;
const MIN_OPACITY = 0.12;

/**
 * Draws `columns`, which has a list of `{lower, upper, count}` for each of `times`. The legend
 * shows the cell under the cursor. The other properties are those of `drawChart`.
 */
export function drawHeatmap(container, { times, ...model }) {
  const cells = model.columns.flat();
  const minimum = cells.reduce((bound, cell) => Math.min(bound, cell.lower), cells[0]?.lower ?? 0);
  const maximum = cells.reduce((bound, cell) => Math.max(bound, cell.upper), minimum);
  const isLogarithmic = minimum > 0 && maximum / minimum >= MIN_LOGARITHMIC_RATIO;
  const valueRange = [
    isLogarithmic ? 10 ** Math.floor(Math.log10(minimum)) : minimum,
    maximum > minimum ? maximum : minimum + 1,
  ];
  drawChart(
    container,
    {
      ...model,
      valueRange,
      maxCount: cells.reduce((count, cell) => Math.max(count, cell.count), 1),
      layoutKey: `heatmap ${isLogarithmic}`,
      data: [times, times.map(() => null)],
    },
    {
      series: [
        {
          label: "Count",
          fill: getColor(0),
          value: (plot, _value, _seriesIndex, index) =>
            describeCursorCell(plot, getChartModel(container)?.columns?.[index] ?? []),
        },
      ],
      valueScale: {
        distr: isLogarithmic ? LOGARITHMIC_SCALE : LINEAR_SCALE,
        range: () => getChartModel(container).valueRange,
      },
      drawCells,
    },
  );
}

export function formatBucket({ lower, upper }) {
  return `${formatNumber(lower)} to ${formatNumber(upper)}`;
}

/** A column is centered on its time, because the cursor selects the nearest time. */
function drawCells(plot, { columns, maxCount, data: [times] }) {
  const { ctx: context, bbox } = plot;
  const width = bbox.width / (times.length - 1);
  context.save();
  context.beginPath();
  context.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  context.clip();
  context.fillStyle = getColor(0);
  columns.forEach((cells, index) => {
    const left = plot.valToPos(times[index], "x", true) - width / 2;
    for (const { lower, upper, count } of cells) {
      const bottom = plot.valToPos(lower, "y", true);
      const height = Math.max(MIN_CELL_HEIGHT, bottom - plot.valToPos(upper, "y", true));
      context.globalAlpha = MIN_OPACITY + (1 - MIN_OPACITY) * Math.sqrt(count / maxCount);
      context.fillRect(left, bottom - height, width, height);
    }
  });
  context.restore();
}

function describeCursorCell(plot, cells) {
  const cell = cells.find(({ lower, upper }) => {
    const bottom = plot.valToPos(lower, "y");
    const top = Math.min(plot.valToPos(upper, "y"), bottom - MIN_CELL_HEIGHT);
    return top <= plot.cursor.top && plot.cursor.top <= bottom;
  });
  return cell ? `${formatNumber(cell.count)} from ${formatBucket(cell)}` : "–";
}
