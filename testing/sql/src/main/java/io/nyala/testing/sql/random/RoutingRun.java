package io.nyala.testing.sql.random;

import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.OutcomeComparison;
import io.nyala.testing.sql.PostgresServer;
import io.nyala.testing.sql.QueryOutcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Compares Nyala with PostgreSQL on joins and groupings of seeded tables whose files have disjoint, adjacent, overlapping
 * or unknown key ranges, with and without the rules that use those ranges.
 */
public final class RoutingRun {
    /** @param routedCount the queries in which several nodes sent rows that were routed by file bounds */
    public record Report(int routedCount, List<String> differences) {}

    /** @param literal turns the position %d into a value that ascends with it */
    private record KeyType(String name, String literal, String minimum, String maximum) {}

    private enum Layout {
        DISJOINT,
        DISJOINT_WITH_GAPS,
        SHARED_BOUNDARIES,
        OVERLAPPING,
        ONE_WIDE_FILE,
        SKEWED,
        /** The first files are written while other columns fill the budget of bounds. */
        MISSING_BOUNDS,
        /** The first files lack the key column. */
        ADDED_KEY,
        PARTITION_KEY
    }

    private static final Pattern ROUTED_FRAGMENT = Pattern.compile("output: bounds\\(\\w+\\) +\\(nodes=[2-9]");
    private static final int TABLE_COUNT = 4;
    private static final int FILE_COUNT = 6;
    private static final int POSITIONS_PER_FILE = 6;
    private static final int POSITION_COUNT = FILE_COUNT * POSITIONS_PER_FILE;
    private static final String TIME_LITERAL = "(timestamp '2026-03-20' + %d * interval '12 hours')";
    private static final KeyType BIGINT =
            new KeyType("bigint", "%d - 9", "-9223372036854775808", "9223372036854775807");
    private static final KeyType INTEGER = new KeyType("integer", "%d - 9", "-2147483648", "2147483647");
    private static final KeyType SMALLINT = new KeyType("smallint", "%d - 9", "-32768", "32767");
    private static final KeyType TIMESTAMP = new KeyType("timestamp", TIME_LITERAL, "'1900-01-01'", "'9999-12-30'");

    /** The types of a family can be compared with each other. */
    private static final List<List<KeyType>> FAMILIES = List.of(
            List.of(BIGINT, INTEGER, SMALLINT),
            List.of(
                    BIGINT,
                    BIGINT,
                    INTEGER,
                    new KeyType("numeric(9,1)", "%d - 9", "-0.5", "0.5"),
                    new KeyType("double precision", "%d - 9", "'-Infinity'", "'NaN'")),
            List.of(
                    TIMESTAMP,
                    TIMESTAMP,
                    new KeyType("timestamptz", TIME_LITERAL, "'1900-01-01'", "'9999-12-30'"),
                    new KeyType("date", "date '2026-03-20' + %d", "'1900-01-01'", "'9999-12-30'")));

    private static final List<String> VARIED_RULES = List.of(
            "broadcast_joins",
            "choose_build_sides",
            "reorder_joins",
            "aggregate_eagerly",
            "prune_files",
            "infer_predicates",
            "deduplicate_build_sides",
            "reduce_asof_inputs",
            "split_distinct_aggregates");

    /** These put shared rows or other joins between a join and its scans, or select few files. */
    private static final List<String> MOSTLY_DISABLED_RULES = List.of(
            "replicate_scans", "gather_small_inputs", "reduce_probe_sides", "share_subplans", "query_build_keys");

    private final List<Connection> workers;
    private final Connection nyala;
    private final Connection postgres;
    private final long seed;
    private final Choices choices;
    private final List<String> tables = new ArrayList<>();

    /** @param workers one for each worker. Every worker writes some files, so that none holds all of them */
    public RoutingRun(List<Connection> workers, Connection postgres, long seed) {
        this.workers = workers;
        this.nyala = workers.getFirst();
        this.postgres = postgres;
        this.seed = seed;
        choices = new Choices(seed);
    }

    public Report compareQueries(int queryCount) throws SQLException {
        String setZone = "SET TIME ZONE '" + choices.chooseFrom("UTC", "Europe/Berlin") + "'";
        LocalCluster.executeSql(postgres, setZone);
        for (Connection worker : workers) {
            LocalCluster.executeSql(worker, setZone);
        }
        LocalCluster.executeSql(nyala, "SET node_opening_micros = 0; SET query_cache = off");
        for (int index = 0; index < TABLE_COUNT; index++) {
            tables.add("routed_%d_%d".formatted(seed, index));
            loadTable(
                    tables.getLast(),
                    choices.chooseFrom(FAMILIES.get(Math.floorMod(seed, FAMILIES.size()))),
                    index == 0 ? Layout.DISJOINT : choices.chooseFrom(List.of(Layout.values())));
        }
        List<String> differences = new ArrayList<>();
        int routedCount = 0;
        for (int comparedCount = 0; comparedCount < queryCount && !postgres.isClosed(); ) {
            String sql = generateQuery();
            QueryOutcome expected = QueryOutcome.executeStatement(postgres, sql);
            if (expected.isError()) {
                continue;
            }
            comparedCount++;
            String rules = chooseDisabledRules();
            for (String disabledRules : List.of(rules + ",route_by_bounds,group_by_bounds", rules)) {
                String setRules = "SET disabled_optimizer_rules = '" + disabledRules + "'";
                LocalCluster.executeSql(nyala, setRules);
                String difference =
                        OutcomeComparison.findDifference(expected, QueryOutcome.executeStatement(nyala, sql), false);
                if (difference != null) {
                    differences.add("%s%n  %s; %s;".formatted(difference, setRules, sql));
                }
            }
            routedCount += ROUTED_FRAGMENT
                            .matcher(QueryOutcome.executeStatement(nyala, "EXPLAIN ANALYZE " + sql)
                                    .rows()
                                    .toString())
                            .find()
                    ? 1
                    : 0;
        }
        return new Report(routedCount, differences);
    }

    private String chooseDisabledRules() {
        List<String> rules = new ArrayList<>(List.of("check_benefits"));
        VARIED_RULES.stream().filter(_ -> choices.chooseWithPercent(40)).forEach(rules::add);
        MOSTLY_DISABLED_RULES.stream()
                .filter(_ -> choices.chooseWithPercent(85))
                .forEach(rules::add);
        return String.join(",", rules);
    }

    private void loadTable(String table, KeyType type, Layout layout) throws SQLException {
        List<String> fillers = layout == Layout.MISSING_BOUNDS
                ? List.of("f0", "f1", "f2", "f3", "f4", "f5", "f6", "f7", "f8", "f9")
                : List.of();
        executeOnBoth("CREATE TABLE %s (%sk %s, id integer, v integer)%s"
                .formatted(
                        table,
                        fillers.stream().map(name -> name + " date, ").collect(Collectors.joining()),
                        type.name,
                        layout == Layout.PARTITION_KEY ? " PARTITIONED BY (k)" : ""));
        int nullPercent = choices.chooseFrom(List.of(0, 0, 3, 30));
        int shift = choices.chooseBelow(POSITIONS_PER_FILE);
        for (int file = 0; file < FILE_COUNT; file++) {
            StringJoiner rows = new StringJoiner(", ");
            for (int row = choices.chooseBelow(9); row >= 0; row--) {
                String key = type.literal.formatted(shift + choosePosition(layout, file));
                if (choices.chooseWithPercent(nullPercent)) {
                    key = "NULL";
                } else if ((file == 0 || file == FILE_COUNT - 1) && choices.chooseWithPercent(15)) {
                    key = file == 0 ? type.minimum : type.maximum;
                }
                rows.add("((%s)::%s, %d, %s)"
                        .formatted(key, type.name, file * 10 + row, choices.chooseFrom("0", "1", "2", "NULL")));
            }
            executeOnBoth("INSERT INTO %s (k, id, v) VALUES %s".formatted(table, rows));
            if (file == 1) {
                for (String filler : fillers) {
                    executeOnBoth("ALTER TABLE %s DROP COLUMN %s".formatted(table, filler));
                }
                if (layout == Layout.ADDED_KEY) {
                    executeOnBoth("ALTER TABLE %s DROP COLUMN k, ADD COLUMN k %s".formatted(table, type.name));
                } else if (type.equals(INTEGER) && layout != Layout.PARTITION_KEY) {
                    executeOnBoth("ALTER TABLE %s ALTER COLUMN k TYPE %s"
                            .formatted(table, choices.chooseFrom("integer", "bigint")));
                }
            }
        }
    }

    private int choosePosition(Layout layout, int file) {
        int start = file * POSITIONS_PER_FILE;
        int position = start + choices.chooseBelow(POSITIONS_PER_FILE);
        return switch (layout) {
            case DISJOINT, MISSING_BOUNDS, ADDED_KEY, PARTITION_KEY -> position;
            case DISJOINT_WITH_GAPS -> start + position;
            case SHARED_BOUNDARIES -> start + choices.chooseBelow(3) * POSITIONS_PER_FILE / 2;
            case OVERLAPPING -> position + choices.chooseBelow(2 * POSITIONS_PER_FILE);
            case ONE_WIDE_FILE -> file == 2 ? choices.chooseBelow(POSITION_COUNT) : position;
            case SKEWED -> choices.chooseWithPercent(60) ? POSITION_COUNT / 2 : position;
        };
    }

    private String generateQuery() {
        String first = generateRelation() + " a";
        String second = generateRelation() + " b";
        String condition = generateCondition("a", "b");
        String join = "%s %s JOIN %s ON %s".formatted(first, chooseJoinKind(), second, condition);
        String alias = choices.chooseFrom("a", "b");
        return switch (choices.chooseBelow(10)) {
            case 0, 1 -> "SELECT a.id, b.id FROM " + join;
            case 2 ->
                "SELECT count(*), sum(a.id), count(DISTINCT b.v) FROM %s GROUP BY %s"
                        .formatted(
                                join,
                                choices.chooseFrom("%s.k", "%s.k", "%s.k, b.v", "%s.id", "ROLLUP (%s.k, a.v)")
                                        .formatted(alias));
            case 3 -> "SELECT a.id, b.id, count(*) OVER (PARTITION BY %s.k) FROM %s".formatted(alias, join);
            case 4, 5 ->
                "SELECT a.id, b.id, c.id FROM %s %s JOIN %s c ON %s"
                        .formatted(join, chooseJoinKind(), generateRelation(), generateCondition(alias, "c"));
            case 6, 7 ->
                choices.chooseFrom(
                                "SELECT a.id FROM %s WHERE %s",
                                "SELECT a.id FROM %s WHERE NOT %s", "SELECT a.id, %2$s FROM %1$s")
                        .formatted(
                                first,
                                choices.chooseFrom(
                                                "EXISTS (SELECT FROM %s WHERE %s)",
                                                "a.k IN (SELECT b.k FROM %s)", "a.v IN (SELECT b.v FROM %s WHERE %s)")
                                        .formatted(second, condition));
            case 8 ->
                "SELECT a.id, (%s) FROM %s"
                        .formatted(
                                choices.chooseFrom(
                                                "SELECT count(*) FROM %s WHERE %s",
                                                "SELECT b.v FROM %s WHERE %s AND b.id = a.id",
                                                "SELECT b.id FROM %s WHERE %s AND b.id <= a.id ORDER BY b.id DESC LIMIT 1")
                                        .formatted(second, condition),
                                first);
            default -> "SELECT count(*), sum(a.id) FROM %s GROUP BY a.k".formatted(first);
        };
    }

    private String chooseJoinKind() {
        return choices.chooseFrom("INNER", "LEFT", "RIGHT", "FULL");
    }

    private String generateCondition(String left, String right) {
        return (choices.chooseWithPercent(70)
                        ? "%1$s.k = %2$s.k"
                                + choices.chooseFrom("", "", " AND %1$s.v = %2$s.v", " AND %1$s.id <> %2$s.id")
                        : choices.chooseFrom(
                                "%1$s.k IS NOT DISTINCT FROM %2$s.k",
                                "%1$s.id = %2$s.id", "%1$s.id = %2$s.id + 10", "%1$s.id = %2$s.k"))
                .formatted(left, right);
    }

    private String generateRelation() {
        String table = choices.chooseWithPercent(25) ? tables.getFirst() : choices.chooseFrom(tables);
        return choices.chooseWithPercent(55)
                ? table
                : choices.chooseFrom(
                                "(SELECT k, id, v FROM %1$s WHERE v = 1)",
                                "(SELECT k, id, v FROM %1$s WHERE id > %3$d)",
                                "(SELECT k, min(id) AS id, max(v) AS v FROM %1$s GROUP BY k)",
                                "(SELECT max(k) AS k, id / 20 AS id, max(v) AS v FROM %1$s GROUP BY 2)",
                                "(SELECT k, id, count(*) OVER (PARTITION BY k) AS v FROM %1$s)",
                                "(SELECT k, id, v FROM %1$s ORDER BY id LIMIT 9)",
                                "(SELECT k, id, v FROM %1$s UNION ALL SELECT k, id, v FROM %2$s)")
                        .formatted(table, choices.chooseFrom(tables), choices.chooseBelow(10 * FILE_COUNT));
    }

    private void executeOnBoth(String sql) throws SQLException {
        LocalCluster.executeSql(choices.chooseFrom(workers), sql);
        LocalCluster.executeSql(postgres, PostgresServer.removePartitioning(sql));
    }
}
