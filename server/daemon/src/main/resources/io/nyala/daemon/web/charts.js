import {
  compareNames,
  createCard,
  createElement,
  createLabel,
  formatDateTime,
  formatMillis,
  formatTime,
  roundFigure,
} from "./dom.js";

const COLOR_COUNT = 6;
const MIN_STARVED_SHARE = 0.1;
const SECONDS_PER_DAY = 86400;

/** Returns the smallest of 1, 2, 4, 6 and 8 times a power of ten that is at least value. */
function roundUpAxis(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((factor) => factor * power >= value);
}

function createLegend(entries) {
  return createElement(
    "p",
    { class: "legend" },
    entries.map(([className, label]) => createLabel(className, `■ ${label}`)),
  );
}

/** Each of series is [key in a point, label, class name]. A point without the key interrupts the line. */
export function createLineChart(points, series, formatValue) {
  const [width, height, left, top, bottom] = [580, 160, 56, 8, 140];
  const maximum = roundUpAxis(Math.max(1, ...points.flatMap((point) => series.map(([key]) => point[key] ?? 0))));
  const getX = (index) => left + (index * (width - left - 4)) / (points.length - 1);
  const getY = (value) => bottom - (value / maximum) * (bottom - top);
  const grid = [0, maximum / 2, maximum].flatMap((value) => [
    createElement("line", { class: "grid", x1: left, x2: width, y1: getY(value), y2: getY(value) }),
    createElement("text", { x: left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  const formatInstant = points.at(-1).seconds - points[0].seconds >= SECONDS_PER_DAY ? formatDateTime : formatTime;
  const times = [
    [0, "start"],
    [points.length >> 1, "middle"],
    [points.length - 1, "end"],
  ].map(([index, anchor]) =>
    createElement(
      "text",
      { x: getX(index), y: height - 4, "text-anchor": anchor },
      formatInstant(points[index].seconds * 1000),
    ),
  );
  const lines = series.toReversed().flatMap(([key, , className]) => {
    const commands = points.map((point, index) =>
      key in point ? `${points[index - 1]?.[key] === undefined ? "M" : "L"}${getX(index)} ${getY(point[key])}h0` : "",
    );
    const isolatedCommands = commands.filter((command, index) => command.startsWith("M") && !commands[index + 1]);
    return [
      createElement("path", { class: `series ${className}`, d: commands.join("") }),
      createElement("path", { class: `series isolated ${className}`, d: isolatedCommands.join("") }),
    ];
  });
  return [
    createLegend(series.map(([, label, className]) => [className, label])),
    createElement("svg", { viewBox: `0 0 ${width} ${height}`, role: "img" }, grid, times, lines),
  ];
}

export function createTrafficCards(points) {
  const latencySeries = [
    ["p50", "p50", "color-0"],
    ["p99", "p99", "color-1"],
  ];
  const rateSeries = [
    ["rate", "all", "color-0"],
    ["failure_rate", "failed", "bad"],
  ];
  return [
    createCard("Latency", createLineChart(points, latencySeries, formatMillis)),
    createCard("Statements per second", createLineChart(points, rateSeries, roundFigure)),
  ];
}

/** Other nodes wait for one that is paused or overloaded, so that one need not end last. */
function describeSlowestNode(lastName, bars, endNanos) {
  const bar = bars.reduce((left, right) => (right.starved_nanos > left.starved_nanos ? right : left));
  return bar.starved_nanos > endNanos * MIN_STARVED_SHARE
    ? `Slowest: ${bar.node}, which had work but no processor for ${formatMillis(bar.starved_nanos / 1e6)}.`
    : `Slowest: ${lastName}, whose fragments ran longest.`;
}

/** Draws one row per node with a bar per fragment, whose solid part is its work. The nodes that ended last come first. */
export function createTimeline(bars) {
  const [width, left, top] = [1180, 110, 22];
  const fragmentIds = [...new Set(bars.map((bar) => bar.fragment_id))].sort((a, b) => a - b);
  const getEnd = (nodeBars) => Math.max(...nodeBars.map((bar) => bar.end_nanos));
  const nodes = [...Map.groupBy(bars, (bar) => bar.node)].sort(
    ([leftName, leftBars], [rightName, rightBars]) =>
      getEnd(rightBars) - getEnd(leftBars) || compareNames(leftName, rightName),
  );
  const barHeight = nodes.length > 30 ? 4 : 8;
  const rowHeight = Math.max(14, barHeight * fragmentIds.length + 6);
  const height = top + rowHeight * nodes.length;
  const maximum = roundUpAxis(Math.max(1, getEnd(bars)));
  const getX = (nanos) => left + (nanos / maximum) * (width - left - 30);
  const getColor = (id) => `color-${fragmentIds.indexOf(id) % COLOR_COUNT}`;
  const grid = [0, 1, 2, 3, 4]
    .map((step) => (step * maximum) / 4)
    .flatMap((nanos) => [
      createElement("line", { class: "grid", x1: getX(nanos), x2: getX(nanos), y1: top - 4, y2: height }),
      createElement("text", { x: getX(nanos), y: 11, "text-anchor": "middle" }, formatMillis(nanos / 1e6)),
    ]);
  const rows = nodes.flatMap(([name, nodeBars], index) => [
    createElement("text", { x: 0, y: top + (index + 0.5) * rowHeight + 2 }, name),
    ...nodeBars.flatMap((bar) => {
      const createRectangle = (className, endNanos) =>
        createElement(
          "rect",
          {
            class: `${className} ${getColor(bar.fragment_id)}`,
            x: getX(bar.start_nanos),
            y: top + index * rowHeight + barHeight * fragmentIds.indexOf(bar.fragment_id),
            width: Math.max(1, getX(endNanos) - getX(bar.start_nanos)),
            height: barHeight - 1,
          },
          createElement(
            "title",
            {},
            `Fragment ${bar.fragment_id}: ${formatMillis(bar.start_nanos / 1e6)} to ${formatMillis(bar.end_nanos / 1e6)}, with ${formatMillis(bar.work_nanos / 1e6)} of work in ${bar.instance_count} instances`,
          ),
        );
      const workEndNanos = bar.start_nanos + bar.work_nanos / Math.max(1, bar.instance_count);
      return [createRectangle("waiting", bar.end_nanos), createRectangle("", Math.min(bar.end_nanos, workEndNanos))];
    }),
  ]);
  return [
    createLegend(fragmentIds.map((id) => [getColor(id), `Fragment ${id}`])),
    createLabel("muted", "The solid share of a bar is work. In the pale share the fragment waited."),
    createElement("p", {}, describeSlowestNode(nodes[0][0], bars, getEnd(bars))),
    createElement(
      "div",
      { class: "scroll" },
      createElement("svg", { class: "timeline", viewBox: `0 0 ${width} ${height}`, role: "img" }, grid, rows),
    ),
  ];
}
