import { createLineChart, createTrafficCards } from "./charts.js";
import * as dom from "./dom.js";
import { createState } from "./queries.js";

const PERIODS = ["hour", "day", "week", "month"];
const FILTER_NAMES = ["role", "group"];
const MAX_ROW_COUNT = 100;

/** Returns the options that follow the question mark in the location. */
export function readOptions() {
  const parameters = new URLSearchParams(location.hash.split("?")[1]);
  const filters = FILTER_NAMES.filter((name) => parameters.get(name)).map((name) => [name, parameters.get(name)]);
  return {
    period: parameters.get("period") ?? "hour",
    sort: parameters.get("sort") ?? "-start_time",
    ...Object.fromEntries(filters),
  };
}

/** The element with the same focusKey on the new page gets the focus. */
function createOptionLink(changes, text, focusKey) {
  const parameters = new URLSearchParams(Object.entries({ ...readOptions(), ...changes }).filter(([, value]) => value));
  return dom.createElement("a", { href: `${location.hash.split("?")[0]}?${parameters}`, "data-focus": focusKey }, text);
}

function createPeriodLinks() {
  const links = PERIODS.map((period) =>
    period === readOptions().period
      ? dom.createElement("strong", { tabindex: -1, "data-focus": period }, `Last ${period}`)
      : createOptionLink({ period }, `Last ${period}`, period),
  );
  return dom.createElement("p", { class: "legend" }, links);
}

function describeFilters() {
  return FILTER_NAMES.filter((name) => readOptions()[name]).map((name) =>
    dom.createElement("p", { class: "name" }, `Only the ${name} ${readOptions()[name]}. `, [
      createOptionLink({ [name]: "" }, `Show all ${name}s`, readOptions().period),
    ]),
  );
}

/** The first click sorts in descending order, and the next reverses it. */
function createSortLink(heading, columnName) {
  const { sort } = readOptions();
  const arrow = { [columnName]: " ↑", [`-${columnName}`]: " ↓" }[sort] ?? "";
  return createOptionLink(
    { sort: sort === `-${columnName}` ? columnName : `-${columnName}` },
    heading + arrow,
    columnName,
  );
}

/** A figure is null if a security barrier hides it. */
function formatVisible(value, format) {
  return value === null ? "–" : format(value);
}

export function renderHistory(records) {
  const columns = [
    [createSortLink("Start", "start_time"), (row) => dom.formatDateTime(row.start_time / 1000), "optional"],
    [createSortLink("State", "state"), createState, "state"],
    [createSortLink("User", "user_name"), (row) => dom.createName(row.user_name), "role optional"],
    [createSortLink("Group", "resource_group"), (row) => dom.createName(row.resource_group), "role optional"],
    ["Statement", (row) => dom.createLink(`#record/${encodeURIComponent(row.query_id)}`, row.text), "statement"],
    [createSortLink("Duration", "elapsed_ms"), (row) => dom.formatMillis(row.elapsed_ms), "number"],
    [createSortLink("CPU", "cpu_ms"), (row) => formatVisible(row.cpu_ms, dom.formatMillis), "number optional"],
    [
      createSortLink("Scanned", "scanned_byte_count"),
      (row) => formatVisible(row.scanned_byte_count, dom.formatBytes),
      "number optional",
    ],
  ];
  const limitText = records.length === MAX_ROW_COUNT ? `These are the first ${MAX_ROW_COUNT} in this order. ` : "";
  return [
    dom.createCard(
      "Finished statements",
      createPeriodLinks(),
      describeFilters(),
      dom.createTable(columns, records, "No statement matches.", (row) => row.query_id),
      dom.createElement("p", { class: "muted" }, `${limitText}A statement appears within a minute of its end.`),
    ),
  ];
}

export function renderRecord(record) {
  const figures = dom.createFigures({
    State: createState(record),
    Duration: dom.formatMillis(record.elapsed_ms),
    Queued: formatVisible(record.queued_ms, dom.formatMillis),
    CPU: formatVisible(record.cpu_ms, dom.formatMillis),
    Scanned: formatVisible(record.scanned_byte_count, dom.formatBytes),
    Spilled: formatVisible(record.spilled_byte_count, dom.formatBytes),
    Nodes: formatVisible(record.node_count, dom.formatCount),
    Group: record.resource_group ?? "–",
    Client: record.client_address ?? "–",
  });
  return [
    record.error_message && dom.createBanner("bad", `${record.sql_state}: ${record.error_message}`),
    dom.createCard(
      `${record.query_id}, by ${record.user_name} at ${dom.formatDateTime(record.start_time / 1000)}`,
      figures,
    ),
    dom.createCard("Statement", dom.createElement("pre", {}, record.text)),
    record.table_names?.length > 0 && dom.createCard("Tables", record.table_names.join(", ")),
    dom.createCard(
      "Profile",
      record.profile
        ? dom.createElement("pre", {}, record.profile)
        : dom.createLabel("muted", [
            "The history has none that you may see. It keeps those of slow statements. ",
            dom.createLink(`#query/${encodeURIComponent(record.query_id)}`, "Ask the coordinator."),
          ]),
    ),
  ];
}

function createUsageCard(heading, rows) {
  const totalMillis = rows.reduce((sum, row) => sum + row.cpu_ms, 0);
  const createHistoryLink = (name) => {
    const parameters = new URLSearchParams({
      period: readOptions().period,
      sort: "-cpu_ms",
      [heading.toLowerCase()]: name,
    });
    return dom.createLink(`#history?${parameters}`, name);
  };
  const columns = [
    [heading, (row) => (row.name ? createHistoryLink(row.name) : dom.createLabel("muted", "No group")), "name"],
    ["CPU", (row) => dom.formatMillis(row.cpu_ms), "number"],
    ["Share", (row) => dom.createElement("progress", { value: row.cpu_ms, max: totalMillis }), "optional"],
    ["Statements", (row) => dom.formatCount(row.statement_count), "number"],
    ["Failed", (row) => dom.formatCount(row.failure_count), "number optional"],
    ["Scanned", (row) => dom.formatBytes(row.scanned_byte_count), "number optional"],
    ["Queued", (row) => dom.formatMillis(row.queued_ms), "number optional"],
    ["p99", (row) => dom.formatMillis(row.p99), "number optional"],
  ];
  const limitText = rows.length === MAX_ROW_COUNT ? `: the ${MAX_ROW_COUNT} with the most CPU time` : "";
  return dom.createCard(
    `Use by ${heading.toLowerCase()}${limitText}`,
    dom.createTable(columns, rows, "No statement has ended in this period."),
  );
}

export function renderUsage({ points, roles, groups, limits }) {
  const formatUse = (count, limit) => (limit === null ? `${count}` : `${count} of ${limit}`);
  const limitColumns = [
    ["Group", (group) => group.name, "name"],
    ["Weight", (group) => group.weight, "number"],
    ["Running", (group) => formatUse(group.running_query_count, group.max_concurrent_queries), "number"],
    ["Queued", (group) => formatUse(group.queued_query_count, group.max_queued_queries), "number"],
  ];
  return [
    createPeriodLinks(),
    dom.createElement(
      "div",
      { class: "columns" },
      createTrafficCards(points),
      dom.createCard(
        "Busy processors",
        createLineChart(
          points,
          [["processors", "CPU seconds per second, at each statement's start", "color-0"]],
          dom.roundFigure,
        ),
      ),
      dom.createCard("Resource groups now", dom.createTable(limitColumns, limits, "There are no resource groups.")),
    ),
    createUsageCard("Group", groups),
    createUsageCard("Role", roles),
  ];
}
