import * as dom from "./dom.js";

export function renderTables(tables) {
  const columns = [
    ["Table", (table) => `${table.schema_name}.${table.table_name}`],
    ["Owner", (table) => table.owner],
    ["Partitioned by", (table) => table.partition_key.join(", ")],
    ["Files", (table) => dom.formatCount(table.file_count), "number"],
    ["Rows", (table) => dom.formatCount(table.row_count), "number"],
    ["Size", (table) => dom.formatBytes(table.size_bytes), "number"],
  ];
  const totalCount = tables[0]?.table_count ?? 0;
  const title =
    totalCount > tables.length
      ? `The largest ${tables.length} of ${dom.formatCount(totalCount)} tables`
      : "Tables by size";
  return [dom.createCard(title, dom.createTable(columns, tables, "No table that you may read matches."))];
}

export function renderReplication(groups) {
  const countFiles = (replicaCount) =>
    groups.find((group) => group.live_replica_count === replicaCount)?.file_count ?? 0;
  const columns = [
    [
      "Live replicas",
      (group) =>
        dom.createLabel(["bad", "warning", "warning"][group.live_replica_count] ?? "good", group.live_replica_count),
    ],
    ["Files", (group) => dom.formatCount(group.file_count), "number"],
    ["Size", (group) => dom.formatBytes(group.size_bytes), "number"],
    ["Tables", (group) => dom.formatCount(group.table_count), "number"],
    ["For example", (group) => group.example_table],
  ];
  const reducedCount = countFiles(1) + countFiles(2);
  return [
    countFiles(0) > 0 &&
      dom.createBanner(
        "bad",
        `Files with no live replica: ${dom.formatCount(countFiles(0))}. Queries that read them fail until one of their workers returns.`,
      ),
    reducedCount > 0 &&
      dom.createBanner(
        "warning",
        `Files with fewer than three live replicas: ${dom.formatCount(reducedCount)}. They are copied after the repair delay, if other workers are alive.`,
      ),
    groups.length > 0 &&
      groups[0].live_replica_count >= 3 &&
      dom.createBanner("good", "Every file has three live replicas."),
    dom.createCard(
      "Files of the tables that you may read",
      dom.createTable(columns, groups, "There are no files yet."),
    ),
  ];
}
