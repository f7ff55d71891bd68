package io.nyala.daemon.web;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.daemon.proto.PageRequest;
import io.nyala.daemon.session.LocalSession;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** The content of the pages that read system.query_history. */
record HistoryPages(LocalSession session, Supplier<String> recordingProblem) {
    static final Set<String> LIST_NAMES = Set.of("history", "usage");
    static final Set<String> NAMES = Set.of("history", "record", "usage");

    private static final Map<String, Duration> PERIODS = Map.of(
            "hour",
            Duration.ofHours(1),
            "day",
            Duration.ofDays(1),
            "week",
            Duration.ofDays(7),
            "month",
            Duration.ofDays(30));
    private static final Set<String> SORT_COLUMNS =
            Set.of("start_time", "state", "user_name", "resource_group", "elapsed_ms", "cpu_ms", "scanned_byte_count");
    private static final int POINT_COUNT = 60;

    private static final String ROWS_OF_PERIOD =
            " FROM system.query_history WHERE start_time >= to_timestamp($1::float8) ";
    private static final String LIST_STATEMENTS = """
            SELECT query_id, start_time, state, error_message, user_name, resource_group, text, elapsed_ms, cpu_ms,
            scanned_byte_count, cached_result_count""" + ROWS_OF_PERIOD + """
            AND $3 IN ('', user_name) AND $4 IN ('', resource_group) AND strpos(lower(concat_ws(' ', text, user_name, resource_group, state,
                sql_state, query_id, client_address, array_to_string(table_names, ' '), plan_fingerprint)), lower($2)) > 0""";
    private static final String LIST_POINTS = """
            SELECT floor(date_part('epoch', start_time) / $2::float8)::bigint * $2::bigint AS seconds,
            count(*) / $2::float8 AS rate, count(*) FILTER (WHERE state = 'failed') / $2::float8 AS failure_rate,
            coalesce(sum(cpu_ms), 0) / 1000 / $2::float8 AS processors,
            approx_percentile(elapsed_ms, 0.5) AS p50, approx_percentile(elapsed_ms, 0.99) AS p99""" + ROWS_OF_PERIOD + "GROUP BY 1";
    private static final String SUM_USAGE = """
            SELECT %s AS name, count(*) AS statement_count, count(*) FILTER (WHERE state = 'failed') AS failure_count,
            coalesce(sum(cpu_ms), 0) AS cpu_ms, coalesce(sum(queued_ms), 0) AS queued_ms,
            coalesce(sum(scanned_byte_count::float8), 0) AS scanned_byte_count, approx_percentile(elapsed_ms, 0.99) AS p99""" + ROWS_OF_PERIOD + "GROUP BY 1 ORDER BY 4 DESC, 1 LIMIT 100";

    Object computePage(PageRequest request) {
        // A query that waits for its user's resource group holds one of the worker's few request permits.
        session.executeStatement("SET statement_timeout = '25s'");
        if (request.getPage().equals("record")) {
            return findRecord(request.getArgument());
        }
        Duration period = PERIODS.get(request.getPeriod());
        boolean isDescending = request.getSortOrder().startsWith("-");
        String sortColumn = request.getSortOrder().substring(isDescending ? 1 : 0);
        if (period == null || !SORT_COLUMNS.contains(sortColumn)) {
            throw new NyalaException(SqlState.UNDEFINED_OBJECT, "This link names an unknown period or sort order.");
        }
        long stepSeconds = period.toSeconds() / POINT_COUNT;
        long startSeconds = (Instant.now().getEpochSecond() / stepSeconds - POINT_COUNT) * stepSeconds;
        String start = Long.toString(startSeconds);
        if (request.getPage().equals("history")) {
            return session.queryRows(
                    LIST_STATEMENTS
                            + " ORDER BY %s %s NULLS LAST, start_time DESC LIMIT 100"
                                    .formatted(sortColumn, isDescending ? "DESC" : "ASC"),
                    start,
                    request.getArgument().strip(),
                    request.getRoleName(),
                    request.getGroupName());
        }
        return Map.of(
                "points", listPoints(startSeconds, stepSeconds),
                "roles", session.queryRows(SUM_USAGE.formatted("user_name"), start),
                "groups", session.queryRows(SUM_USAGE.formatted("resource_group"), start),
                "limits", session.queryRows("SELECT * FROM system.resource_groups ORDER BY name"));
    }

    private Map<String, Object> findRecord(String queryId) {
        return session.queryRows("SELECT * FROM system.query_history WHERE query_id = $1 LIMIT 1", queryId).stream()
                .findFirst()
                .orElseThrow(() -> new NyalaException(
                        SqlState.UNDEFINED_OBJECT,
                        ("The history has no such statement. A statement appears there within a minute of its end, or once its coordinator is back. "
                                        + recordingProblem.get())
                                .strip()));
    }

    /** Returns one point per step, also for a step without statements. */
    private List<Map<String, Object>> listPoints(long startSeconds, long stepSeconds) {
        Map<Object, Map<String, Object>> pointsBySeconds = new HashMap<>();
        session.queryRows(LIST_POINTS, Long.toString(startSeconds), Long.toString(stepSeconds))
                .forEach(point -> pointsBySeconds.put(point.get("seconds"), point));
        return LongStream.rangeClosed(0, POINT_COUNT)
                .map(index -> startSeconds + index * stepSeconds)
                .mapToObj(seconds -> pointsBySeconds.getOrDefault(
                        seconds, Map.of("seconds", seconds, "rate", 0, "failure_rate", 0, "processors", 0)))
                .toList();
    }
}
