import { createTimeline } from "./charts.js";
import * as dom from "./dom.js";

const MAX_ROW_COUNT = 200;
const STATE_CLASSES = {
  queued: "color-3",
  running: "color-0",
  finished: "good",
  failed: "bad",
  canceled: "warning",
  unknown: "muted",
};

export function createState(query) {
  return dom.createElement(
    "span",
    { class: STATE_CLASSES[query.state], title: query.error_message ?? query.queue_reason ?? "" },
    query.state,
    query.cached_result_count > 0 && ", cached",
  );
}

/** main.js handles the click. The button of a finished query is invisible, so that all rows have the same height. */
function createCancelButton(query) {
  const attributes = isActive(query) ? { "data-cancel": query.query_id } : { class: "invisible" };
  return dom.createElement("button", { type: "button", ...attributes }, "Cancel");
}

/** Returns queries in the row order of shownQueries, followed by the new ones. A row that has left the list stays. */
export function keepRowOrder(shownQueries, queries) {
  const formerQueries = shownQueries.map((query) => (isActive(query) ? { ...query, state: "unknown" } : query));
  const queriesById = new Map([...formerQueries, ...queries].map((query) => [query.query_id, query]));
  return [...queriesById.values()].filter((query, index) => index < MAX_ROW_COUNT || isActive(query));
}

/** Only a superuser gets the counters of a statement that reads a security barrier. */
function isWithheld(query) {
  return query.barrier_view_count > 0 && !query.attempt_count;
}

/** A statement that has not finished has figures only from its last sample, so a zero means that there is none. */
function formatMeasurement(query, value, format) {
  return value || (query.state === "finished" && !isWithheld(query)) ? format(value ?? 0) : "–";
}

function formatNanos(nanos) {
  return dom.formatMillis(nanos / 1e6);
}

function createOperatorTable(steps) {
  const totalNanos = steps.reduce((sum, step) => sum + (step.nanos ?? 0), 0);
  const maxNanos = Math.max(1, ...steps.map((step) => step.nanos ?? 0));
  const columns = [
    [
      "Time",
      (step) => "nanos" in step && dom.createLabel(step.nanos === maxNanos ? "slowest" : "", formatNanos(step.nanos)),
      "number",
    ],
    [
      "Share",
      (step) => "nanos" in step && dom.createElement("progress", { value: step.nanos, max: totalNanos }),
      "optional",
    ],
    ["Rows", (step) => dom.formatCount(step.row_count), "number"],
    ["Operator", (step) => dom.createElement("pre", {}, step.text), "operator"],
  ];
  return dom.createTable(columns, steps, "");
}

function describeUnreportedNodes(query) {
  const cause = query.backup_scan_count ? "Other workers also scanned their files" : "The result did not wait for them";
  return dom.createLabel(
    "warning",
    `The final figures of ${query.unreported_node_count} of ${query.node_count} nodes are missing. ${cause}.`,
  );
}

export function renderQueries(queries) {
  const columns = [
    ["Start", (query) => dom.formatTime(query.start_time / 1000), "optional"],
    ["State", createState, "state"],
    ["User", (query) => dom.createName(query.user_name), "role optional"],
    ["Statement", (query) => dom.createLink(`#query/${encodeURIComponent(query.query_id)}`, query.text), "statement"],
    ["Duration", (query) => dom.formatMillis(query.elapsed_ms), "number"],
    ["Rows scanned", (query) => formatMeasurement(query, query.scanned_row_count, dom.formatCount), "number optional"],
    ["Nodes", (query) => (isWithheld(query) ? "–" : dom.formatCount(query.node_count)), "number optional"],
    ["Attempts", (query) => (isWithheld(query) ? "–" : dom.formatCount(query.attempt_count)), "number optional"],
    ["", createCancelButton, "action"],
  ];
  const totalCount = Math.max(0, ...queries.map((query) => query.total_count));
  return [
    dom.createCard(
      "Running and recent statements",
      dom.createTable(columns, queries, "No statement matches.", (query) => query.query_id),
      totalCount > queries.length &&
        dom.createElement(
          "p",
          { class: "muted" },
          `These are ${queries.length} of ${dom.formatCount(totalCount)} statements. The filter searches all of them.`,
        ),
    ),
  ];
}

export function renderQuery(query) {
  const formatDuration = (nanos) => formatMeasurement(query, nanos, formatNanos);
  const formatCount = (count) => formatMeasurement(query, count, dom.formatCount);
  const figures = dom.createFigures({
    State: [createState(query), " ", createCancelButton(query)],
    Duration: formatDuration(query.elapsed_nanos),
    Fence: formatDuration(query.fence_nanos),
    Planning: formatDuration(query.planning_nanos),
    Queued: formatDuration(query.queued_nanos),
    Execution: formatDuration(query.execution_nanos),
    CPU: formatDuration(query.cpu_nanos),
    "Rows scanned": formatCount(query.scanned_row_count),
    "Bytes scanned": formatMeasurement(query, query.scanned_byte_count, dom.formatBytes),
    Nodes: formatCount(query.node_count),
    Attempts: formatCount(query.attempt_count),
    ...(query.resource_group && { Group: query.resource_group }),
  });
  return [
    query.error_message && dom.createBanner("bad", `${query.sql_state}: ${query.error_message}`),
    query.queue_reason && dom.createBanner("warning", `Queued: ${query.queue_reason}.`),
    query.attempt_count > 0 &&
      !query.plan &&
      dom.createBanner("warning", [
        "The coordinator no longer has the profile. It keeps the last 100, and drops them when memory is short. ",
        dom.createLink(`#record/${encodeURIComponent(query.query_id)}`, "Search the history."),
      ]),
    dom.createCard(`${query.query_id}, by ${query.user_name} at ${dom.formatTime(query.start_micros / 1000)}`, figures),
    dom.createCard("Statement", dom.createElement("pre", {}, query.text)),
    query.plan &&
      dom.createCard(
        query.state === "finished" ? "Operators" : "Operators, at the last sample",
        query.state === "finished" && query.unreported_node_count > 0 && describeUnreportedNodes(query),
        createOperatorTable(query.plan),
      ),
    query.timeline?.length > 0 &&
      dom.createCard("Fragments per node, from the start of dispatch", createTimeline(query.timeline)),
  ];
}

export function isActive(query) {
  return query.state === "running" || query.state === "queued";
}
