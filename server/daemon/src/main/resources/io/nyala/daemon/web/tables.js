import * as dom from "./dom.js";

/** Its tables have files, but no page. */
const SYSTEM_LOG_SCHEMA = "pg_log";
const TABLE_COLUMN = [
  "Table",
  (table) =>
    table.schema_name === SYSTEM_LOG_SCHEMA
      ? getQualifiedName(table)
      : dom.createLink(
          `#table/${encodeURIComponent(table.table_name)}/${encodeURIComponent(table.schema_name)}`,
          getQualifiedName(table),
        ),
  "name",
];
const FILES_COLUMN = ["Files", (row) => dom.formatCount(row.file_count), "number"];
const ROWS_COLUMN = ["Rows", (row) => dom.formatCount(row.row_count), "number optional"];
const SIZE_COLUMN = ["Size", (row) => dom.formatBytes(row.size_bytes), "number"];

function getQualifiedName(table) {
  return `${table.schema_name}.${table.table_name}`;
}

function createReplicaCount({ live_replica_count: count }) {
  return dom.createLabel(["bad", "warning", "warning"][count] ?? "good", count);
}

/** Returns title, or else says how many rows of the total a list shows. */
function formatListTitle(title, rows, adjective, noun) {
  const totalCount = rows[0]?.total_count ?? 0;
  return totalCount > rows.length ? `The ${adjective} ${rows.length} of ${dom.formatCount(totalCount)} ${noun}` : title;
}

function createReplicationBanners(groups) {
  const countFiles = (replicaCount) =>
    groups.find((group) => group.live_replica_count === replicaCount)?.file_count ?? 0;
  const reducedCount = countFiles(1) + countFiles(2);
  const time = dom.formatTime(Date.now());
  return [
    countFiles(0) > 0 &&
      dom.createBanner(
        "bad",
        `Files with no live replica: ${dom.formatCount(countFiles(0))}, as of ${time}. Queries that read them fail until one of their workers returns.`,
      ),
    reducedCount > 0 &&
      dom.createBanner(
        "warning",
        `Files with fewer than three live replicas: ${dom.formatCount(reducedCount)}, as of ${time}. They are copied after the repair delay, if other workers are alive.`,
      ),
    groups[0]?.live_replica_count >= 3 &&
      dom.createBanner("good", `Every file has three live replicas, as of ${time}.`),
  ];
}

export function renderTables(tables) {
  const columns = [
    TABLE_COLUMN,
    ["Owner", (table) => table.owner, "optional"],
    ["Partitioned by", (table) => table.partition_key.join(", "), "optional"],
    FILES_COLUMN,
    ROWS_COLUMN,
    SIZE_COLUMN,
  ];
  return [
    dom.createCard(
      formatListTitle("Tables by size", tables, "largest", "tables"),
      dom.createTable(columns, tables, "No table that you may read matches.", getQualifiedName),
    ),
  ];
}

export function renderTable({ table, columns, partitions, groups }) {
  const definitionColumns = [
    ["Name", (column) => column.name, "name"],
    ["Type", (column) => column.type, "name"],
    ["Nullable", (column) => (column.nullable ? "yes" : "no"), "optional"],
    ["Partition key", (column) => (column.partition_key ? "yes" : "")],
  ];
  return [
    ...createReplicationBanners(groups),
    dom.createCard(
      getQualifiedName(table),
      dom.createFigures({
        Owner: table.owner,
        Rows: dom.formatCount(table.row_count),
        ...(table.partition_key.length > 0 && { Partitions: dom.formatCount(partitions[0]?.total_count ?? 0) }),
        Files: dom.formatCount(table.file_count),
        Size: dom.formatBytes(table.size_bytes),
      }),
    ),
    dom.createCard("Columns", dom.createTable(definitionColumns, columns, "")),
    dom.createCard(
      "Replication",
      dom.createTable([["Live replicas", createReplicaCount], FILES_COLUMN, SIZE_COLUMN], groups, "It has no files."),
    ),
    table.partition_key.length > 0 &&
      dom.createCard(
        formatListTitle("Partitions by size", partitions, "largest", "partitions"),
        dom.createTable(
          [["Partition", (row) => row.partition, "name"], FILES_COLUMN, ROWS_COLUMN, SIZE_COLUMN],
          partitions,
          "It has no partitions.",
          (row) => row.partition,
        ),
      ),
  ];
}

function formatTimeLeft({ seconds_left: seconds }) {
  if (seconds === null || seconds === undefined) {
    return "unknown";
  }
  const [unitSeconds, unit] = seconds < 120 ? [1, "s"] : seconds < 7200 ? [60, "min"] : [3600, "h"];
  return `${dom.formatCount(Math.round(seconds / unitSeconds))} ${unit}`;
}

function createMaintenanceCard(tasks) {
  const columns = [
    ["Work", (row) => row.task],
    ["Tasks", (row) => dom.formatCount(row.task_count), "number optional"],
    ["Done", (row) => `${dom.formatBytes(row.done_bytes)} of ${dom.formatBytes(row.total_bytes)}`, "number"],
    ["Rate", (row) => `${dom.formatBytes(row.bytes_per_second)}/s`, "number optional"],
    ["Time left", formatTimeLeft, "number"],
    ["Error", (row) => row.error ?? "", "name optional"],
  ];
  return dom.createCard(
    `Maintenance, as of ${dom.formatTime(Date.now())}`,
    dom.createTable(columns, tasks, "No repair, balancing or scrub is running.", (row) => row.task),
  );
}

export function renderReplication({ groups, tables, maintenance = [] }) {
  const groupColumns = [
    ["Live replicas", createReplicaCount],
    FILES_COLUMN,
    SIZE_COLUMN,
    ["Tables", (group) => dom.formatCount(group.table_count), "number"],
  ];
  return [
    ...createReplicationBanners(groups),
    dom.createCard(
      "Files of the tables that you may read",
      dom.createTable(groupColumns, groups, "There are no files yet."),
    ),
    createMaintenanceCard(maintenance),
    tables.length > 0 &&
      dom.createCard(
        formatListTitle("Tables at risk", tables, "worst", "tables at risk"),
        dom.createTable(
          [TABLE_COLUMN, ["Fewest replicas", createReplicaCount], FILES_COLUMN.with(0, "Files at risk"), SIZE_COLUMN],
          tables,
          "",
          getQualifiedName,
        ),
      ),
  ];
}
