import { createTimeline } from "./charts.js";
import * as dom from "./dom.js";

const MAX_ROW_COUNT = 200;
const STATE_CLASSES = { running: "color-0", finished: "good", failed: "bad", canceled: "warning" };

function createState(query) {
  return dom.createElement(
    "span",
    { class: STATE_CLASSES[query.state], title: query.error_message ?? "" },
    query.state,
  );
}

/** main.js handles the click. The button of a finished query is invisible, so that all rows have the same height. */
function createCancelButton(query) {
  const attributes = query.state === "running" ? { "data-cancel": query.query_id } : { class: "invisible" };
  return dom.createElement("button", { type: "button", ...attributes }, "Cancel");
}

/** Returns queries in the row order of shownQueries, followed by the new ones. A row that has left the list stays. */
export function keepRowOrder(shownQueries, queries) {
  const queriesById = new Map([...shownQueries, ...queries].map((query) => [query.query_id, query]));
  return [...queriesById.values()].slice(0, MAX_ROW_COUNT);
}

export function renderQueries(queries) {
  const columns = [
    ["Start", (query) => dom.formatTime(query.start_time / 1000)],
    ["State", createState],
    ["User", (query) => query.user_name],
    [
      "Statement",
      (query) => dom.createElement("a", { href: `#query/${encodeURIComponent(query.query_id)}` }, query.text),
      "statement",
    ],
    ["Duration", (query) => dom.formatMillis(query.elapsed_ms), "number"],
    ["Rows scanned", (query) => dom.formatCount(query.scanned_row_count), "number"],
    ["Nodes", (query) => dom.formatCount(query.node_count), "number"],
    ["Attempts", (query) => dom.formatCount(query.attempt_count), "number"],
    ["", createCancelButton],
  ];
  return [dom.createCard("Running and recent statements", dom.createTable(columns, queries, "No statement matches."))];
}

export function renderQuery(query) {
  const formatNanos = (nanos) => dom.formatMillis((nanos ?? 0) / 1e6);
  const figures = dom.createFigures({
    State: [createState(query), " ", createCancelButton(query)],
    Duration: formatNanos(query.elapsed_nanos),
    Fence: formatNanos(query.fence_nanos),
    Planning: formatNanos(query.planning_nanos),
    Queued: formatNanos(query.queued_nanos),
    Execution: formatNanos(query.execution_nanos),
    CPU: formatNanos(query.cpu_nanos),
    "Rows scanned": dom.formatCount(query.scanned_row_count ?? 0),
    Nodes: dom.formatCount(query.node_count ?? 0),
    Attempts: dom.formatCount(query.attempt_count ?? 0),
  });
  return [
    query.error_message && dom.createBanner("bad", `${query.sql_state}: ${query.error_message}`),
    dom.createCard(`${query.query_id}, by ${query.user_name} at ${dom.formatTime(query.start_micros / 1000)}`, figures),
    dom.createCard("Statement", dom.createElement("pre", {}, query.text)),
    query.timeline?.length > 0 &&
      dom.createCard("Fragments per node, from the start of dispatch", createTimeline(query.timeline)),
    query.plan && dom.createCard("Plan", dom.createElement("pre", {}, query.plan.join("\n"))),
  ];
}
