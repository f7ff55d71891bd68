package io.nyala.benchmark.freight.driver;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where the time of one query went, from its row of system.queries.
 *
 * @param values the value of each of COLUMN_NAMES
 */
public record QueryBreakdown(List<Double> values, String slowestNodeName, String queryId) {
    static final List<String> COLUMN_NAMES = List.of(
            "elapsed_ms",
            "fence_ms",
            "planning_ms",
            "queued_ms",
            "dispatch_ms",
            "execution_ms",
            "slowest_node_ms",
            "last_instance_start_ms",
            "cpu_ms",
            "node_count",
            "instance_count",
            "attempt_count");

    /** Adds the comment by which readBreakdowns finds a query. A statement's text begins at its first keyword. */
    static String addTag(String sql, long runId, long querySeed) {
        return sql.replaceFirst("\\s", " /* %d %d */ ".formatted(runId, querySeed));
    }

    /** Returns the breakdowns by query seed. A worker keeps only its recent queries, so some may be missing. */
    static Map<Long, QueryBreakdown> readBreakdowns(Connection connection, long runId) throws SQLException {
        String sql = """
                SELECT substring(text FROM '/\\* %d (-?\\d+) \\*/')::bigint, coalesce(slowest_node_name, ''), query_id, %s
                FROM system.queries WHERE text ~ '/\\* %d -?\\d+ \\*/'""".formatted(runId, String.join(", ", COLUMN_NAMES), runId);
        Map<Long, QueryBreakdown> breakdowns = new HashMap<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                List<Double> values = new ArrayList<>();
                for (int index = 0; index < COLUMN_NAMES.size(); index++) {
                    values.add(rows.getDouble(index + 4));
                }
                breakdowns.merge(
                        rows.getLong(1),
                        new QueryBreakdown(values, rows.getString(2), rows.getString(3)),
                        (first, second) ->
                                first.getValue("elapsed_ms") > second.getValue("elapsed_ms") ? first : second);
            }
        }
        return breakdowns;
    }

    double getValue(String columnName) {
        return values.get(COLUMN_NAMES.indexOf(columnName));
    }
}
