package io.nyala.daemon.web;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.daemon.proto.PageRequest;
import io.nyala.daemon.session.LocalSession;
import io.nyala.function.text.SqlQuoting;
import java.util.List;
import java.util.Map;

/** The content of the pages that are queries of system tables. A list has its first 100 rows, each with the total_count. */
record SqlPages(LocalSession session) {
    private static final String LIST_QUERIES = """
            SELECT query_id, user_name, text, state, error_message, start_time, elapsed_ms, attempt_count, node_count,
            scanned_row_count, queue_reason, cached_result_count, barrier_view_count, count(*) OVER () AS total_count
            FROM system.queries WHERE strpos(lower(concat_ws(' ', text, user_name, state, query_id)), lower($1)) > 0
                OR query_id = ANY (string_to_array($2, ' '))
            ORDER BY state IN ('running', 'queued') DESC, query_id = ANY (string_to_array($2, ' ')) DESC, start_time DESC LIMIT 100""";
    private static final String LIST_TABLES = """
            SELECT *, count(*) OVER () AS total_count
            FROM system.tables WHERE strpos(lower(schema_name || '.' || table_name), lower($1)) > 0
            ORDER BY size_bytes DESC, table_name LIMIT 100""";
    private static final String COUNT_REPLICAS = """
            SELECT live_replica_count, sum(file_count)::bigint AS file_count, sum(size_bytes)::bigint AS size_bytes,
            count(*) AS table_count
            FROM (SELECT live_replica_count, count(*) AS file_count, sum(size_bytes) AS size_bytes
                  FROM system.files %s GROUP BY live_replica_count, schema_name, table_name) AS totals
            WHERE live_replica_count IS NOT NULL GROUP BY 1 ORDER BY 1""";
    private static final String LIST_TABLES_AT_RISK = """
            SELECT schema_name, table_name, min(live_replica_count) AS live_replica_count, count(*) AS file_count,
            sum(size_bytes)::bigint AS size_bytes, count(*) OVER () AS total_count
            FROM system.files WHERE live_replica_count < 3 AND table_name IS NOT NULL
            GROUP BY 1, 2 ORDER BY 3, 4 DESC, 1, 2 LIMIT 100""";
    private static final String SUM_MAINTENANCE = """
            SELECT task, count(*) AS task_count, sum(done_bytes)::bigint AS done_bytes, sum(total_bytes)::bigint AS total_bytes,
                   sum(bytes_per_second)::bigint AS bytes_per_second, max(seconds_left) AS seconds_left, min(error) AS error
            FROM system.maintenance GROUP BY 1 ORDER BY 1""";
    private static final String TABLE_FILTER = " WHERE schema_name = $1 AND table_name = $2";
    private static final String LIST_PARTITIONS = "SELECT *, count(*) OVER () AS total_count FROM system.partitions"
            + TABLE_FILTER + " ORDER BY size_bytes DESC, partition LIMIT 100";

    Object computePage(PageRequest request) {
        return switch (request.getPage()) {
            case "queries" ->
                session.queryRows(LIST_QUERIES, request.getArgument().strip(), request.getKeptQueryIds());
            case "tables" ->
                session.queryRows(LIST_TABLES, request.getArgument().strip());
            case "table" -> describeTable(request.getSchemaName(), request.getArgument());
            case "replication" -> describeReplication();
            default -> throw new NyalaException(SqlState.UNDEFINED_OBJECT, "This link names no page.");
        };
    }

    private Map<String, Object> describeReplication() {
        List<Map<String, Object>> groups = session.queryRows(COUNT_REPLICAS.formatted("WHERE table_name IS NOT NULL"));
        boolean isAtRisk = groups.stream()
                .anyMatch(group -> group.get("live_replica_count") instanceof Number count && count.intValue() < 3);
        return Map.of(
                "groups",
                groups,
                "tables",
                isAtRisk ? session.queryRows(LIST_TABLES_AT_RISK) : List.of(),
                "maintenance",
                session.queryRows(SUM_MAINTENANCE));
    }

    private Map<String, Object> describeTable(String schemaName, String tableName) {
        String quotedName = SqlQuoting.quoteIdentifier(schemaName) + "." + SqlQuoting.quoteIdentifier(tableName);
        List<Map<String, Object>> tables =
                session.queryRows("SELECT * FROM system.tables" + TABLE_FILTER, schemaName, tableName);
        if (tables.isEmpty()) {
            throw new NyalaException(
                    SqlState.UNDEFINED_OBJECT, "There is no table " + quotedName + " that you may read.");
        }
        return Map.of(
                "table", tables.getFirst(),
                "columns", session.queryRows("DESCRIBE " + quotedName),
                "partitions", session.queryRows(LIST_PARTITIONS, schemaName, tableName),
                "groups", session.queryRows(COUNT_REPLICAS.formatted(TABLE_FILTER), schemaName, tableName));
    }
}
