// One cell per data partition: the color is its log cluster, and the pattern is its phase.
import { COLOR_COUNT } from "./chart.js";
import { createElement, createLegendItem, getElement, setChildren } from "./dom.js";
import { formatDuration, formatNumber } from "./format.js";

const PHASE_LABELS = {
  handoff: "in handoff",
  draining: "readers crossing",
  no_writer: "no writer",
};
let selectedIndex = 0;

export function getClusterColor(status, name) {
  return `color-${status.log_clusters.findIndex((cluster) => cluster.name === name) % COLOR_COUNT}`;
}

export function renderPartitionMap(status) {
  const map = getElement("partition-map");
  if (map.children.length !== status.partitions.length) {
    map.style.setProperty("--column-count", status.partitions.length > 64 ? 32 : 16);
    map.replaceChildren(...status.partitions.map((_, index) => createCell(index)));
  }
  status.partitions.forEach((partition, index) => {
    Object.assign(map.children[index], {
      className: `partition ${getClusterColor(status, partition.log_cluster)} phase-${partition.phase}`,
      ariaLabel: describePartition(partition),
    });
  });
  selectCell(selectedIndex);
  setChildren(
    "partition-legend",
    ...status.log_clusters
      .filter((cluster) => !cluster.retired)
      .map((cluster) =>
        createLegendItem(
          `${cluster.name} (${cluster.partition_count})`,
          getClusterColor(status, cluster.name),
        ),
      ),
    ...Object.entries(PHASE_LABELS).map(([phase, label]) =>
      createLegendItem(label, `phase-${phase}`),
    ),
  );
}

function createCell(index) {
  return createElement("button", {
    type: "button",
    onpointerenter: () => selectCell(index),
    onfocus: () => selectCell(index),
  });
}

function selectCell(index) {
  selectedIndex = index;
  getElement("partition-detail").textContent =
    getElement("partition-map").children[index]?.ariaLabel;
}

function describePartition(partition) {
  return [
    `Partition ${partition.partition}`,
    `epoch ${partition.epoch} on ${partition.log_cluster}`,
    ...(partition.evacuated_from
      ? [`evacuated from ${partition.evacuated_from}: ${partition.evacuation_reason}`]
      : []),
    `writer ${partition.writer}`,
    `replicas ${partition.replicas.join(", ")}`,
    `${formatNumber(partition.sequence)} events`,
    `ack ${formatDuration(partition.ack_latency_ms)}`,
    `staleness ${formatDuration(partition.staleness_ms)}`,
  ].join(" · ");
}
