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
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Compares Nyala with PostgreSQL on one seeded table of many small files with narrow ranges, using the queries whose files
 * the optimizer prunes by their bounds: filters, min and max, Top-N, and scalar subqueries.
 */
public final class PruningRun {
    /** @param prunedCount the queries whose plan the rule prune_files changed */
    public record Report(int prunedCount, List<String> differences) {}

    /**
     * @param literal turns the position %d, from 0 to about POSITION_COUNT, into a value that ascends with it
     * @param widerType empty if there is none
     * @param functions of the value %s
     */
    private record Kind(String type, String literal, String widerType, List<String> functions) {}

    private record TableColumn(String name, Kind kind) {}

    private static final int FILE_COUNT = 24;
    private static final int POSITION_COUNT = 240;
    private static final List<String> TIME_ZONES =
            List.of("UTC", "Europe/Berlin", "America/St_Johns", "America/Havana", "Australia/Lord_Howe");
    private static final List<String> NUMBER_FUNCTIONS =
            List.of("(%s + 3)", "(7 - %s)", "(%s * -2)", "(%s / 8)", "%s::int", "floor(%s)", "abs(%s)");
    private static final List<String> TIME_FUNCTIONS = List.of(
            "%s::date",
            "%s::timestamp",
            "%s::timestamptz",
            "date_trunc('hour', %s)",
            "date_trunc('day', %s)",
            "date_trunc('month', %s)",
            "(%s::timestamptz AT TIME ZONE 'America/St_Johns')",
            "(%s + interval '25 hours')",
            "(%s + interval '1 month')",
            "extract(epoch FROM %s)");

    /** The times surround 2010-11-07, when St. John's fell back across midnight, or the change in Berlin a week earlier. */
    private static final List<Kind> KINDS = List.of(
            new Kind("integer", "(%d - 100)", "numeric(14,2)", NUMBER_FUNCTIONS),
            new Kind("smallint", "(100 - %d)", "double precision", NUMBER_FUNCTIONS),
            new Kind("numeric(8,2)", "(%d * 0.25 - 20)::numeric(8,2)", "numeric(24,5)", NUMBER_FUNCTIONS),
            new Kind("numeric(30,1)", "(%d * 5000000000000000.0)::numeric(30,1)", "", List.of("(%s + 3)", "floor(%s)")),
            new Kind(
                    "real",
                    "(CASE %1$d %% 41 WHEN 0 THEN 'NaN' WHEN 1 THEN '-Infinity' ELSE (%1$d / 4.0 - 9)::real END)",
                    "double precision",
                    List.of("floor(%s)", "(-%s)", "%s::float8")),
            new Kind(
                    "timestamptz",
                    "(timestamptz '2010-11-06 12:00+00' + %d * interval '10 minutes')",
                    "",
                    TIME_FUNCTIONS),
            new Kind("timestamp", "(timestamp '2010-10-28 00:00' + %d * interval '67 minutes')", "", TIME_FUNCTIONS),
            new Kind("date", "(date '2010-10-20' + %d / 6)", "", TIME_FUNCTIONS),
            new Kind(
                    "text",
                    "('parcel-number-' || translate(lpad(%d::text, 3, '0'), '9', 'é'))",
                    "",
                    List.of("left(%s, 15)")),
            new Kind("varchar(20)", "lpad((%d / 2)::text, 3, '0')", "text", List.of("%s::text")));

    private final Connection nyala;
    private final Connection postgres;
    private final String table;
    private final Choices choices;
    private final List<TableColumn> columns = new ArrayList<>();

    public PruningRun(Connection nyala, Connection postgres, long seed) {
        this.nyala = nyala;
        this.postgres = postgres;
        table = "clustered_" + seed;
        choices = new Choices(seed);
    }

    public Report compareQueries(int queryCount) throws SQLException {
        loadTable();
        List<String> differences = new ArrayList<>();
        int prunedCount = 0;
        for (int comparedCount = 0; comparedCount < queryCount; ) {
            String setZone = "SET TIME ZONE '" + choices.chooseFrom(TIME_ZONES) + "'";
            executeOnBoth(setZone);
            String sql = generateQuery();
            QueryOutcome expected = QueryOutcome.executeStatement(postgres, sql);
            if (!expected.isError()) {
                comparedCount++;
                String difference =
                        OutcomeComparison.findDifference(expected, QueryOutcome.executeStatement(nyala, sql), true);
                if (difference != null) {
                    differences.add("%s%n  %s; %s;".formatted(difference, setZone, sql));
                }
                prunedCount += explainQuery(sql, "prune_files").equals(explainQuery(sql, "")) ? 0 : 1;
            }
        }
        return new Report(prunedCount, differences);
    }

    private List<?> explainQuery(String sql, String disabledRules) throws SQLException {
        LocalCluster.executeSql(nyala, "SET disabled_optimizer_rules = '" + disabledRules + "'");
        return QueryOutcome.executeStatement(nyala, "EXPLAIN " + sql).rows();
    }

    private void loadTable() throws SQLException {
        IntStream.range(0, 3).forEach(index -> columns.add(new TableColumn("c" + index, choices.chooseFrom(KINDS))));
        executeOnBoth("CREATE TABLE %s (%s, id integer, part integer)%s"
                .formatted(
                        table,
                        columns.stream()
                                .map(column ->
                                        column.name() + " " + column.kind().type())
                                .collect(Collectors.joining(", ")),
                        choices.chooseFrom("", " PARTITIONED BY (part)")));
        int nullPercent = choices.chooseFrom(List.of(0, 0, 5, 30));
        int spread = choices.chooseFrom(List.of(3, 12, 40));
        for (int file = 0; file < FILE_COUNT; file++) {
            int start = choices.chooseBelow(POSITION_COUNT);
            StringJoiner rows = new StringJoiner(", ");
            for (int row = choices.chooseBelow(6); row >= 0; row--) {
                String values = columns.stream()
                        .map(column -> choices.chooseWithPercent(nullPercent)
                                ? "NULL"
                                : column.kind().literal().formatted(start + choices.chooseBelow(spread)))
                        .collect(Collectors.joining(", "));
                rows.add("(%s, %d, %d)".formatted(values, file * 10 + row, start / 50));
            }
            executeOnBoth("INSERT INTO %s (%s, id, part) VALUES %s"
                    .formatted(table, columns.stream().map(TableColumn::name).collect(Collectors.joining(", ")), rows));
            if (file == FILE_COUNT / 2) {
                alterTable();
            }
        }
        columns.add(new TableColumn("id", KINDS.getFirst()));
        columns.add(new TableColumn("part", new Kind("integer", "(%d / 50)", "", NUMBER_FUNCTIONS)));
    }

    private void alterTable() throws SQLException {
        TableColumn column = choices.chooseFrom(columns);
        if (choices.chooseWithPercent(30)) {
            executeOnBoth("ALTER TABLE %1$s DROP COLUMN %2$s, ADD COLUMN %2$s %3$s"
                    .formatted(table, column.name(), column.kind().type()));
        } else if (!column.kind().widerType().isEmpty()) {
            executeOnBoth("ALTER TABLE %s ALTER COLUMN %s TYPE %s"
                    .formatted(table, column.name(), column.kind().widerType()));
        }
    }

    private String generateQuery() {
        String filter = choices.chooseWithPercent(30) ? "" : " WHERE " + generateCondition(2);
        return switch (choices.chooseBelow(3)) {
            case 0 -> "SELECT id FROM %s WHERE %s ORDER BY id".formatted(table, generateCondition(2));
            case 1 ->
                "SELECT %s FROM %s%s"
                        .formatted(String.join(", ", choices.generateList(2, this::generateAggregate)), table, filter);
            default ->
                "SELECT id FROM %s%s ORDER BY %s %s, id LIMIT %d OFFSET %d"
                        .formatted(
                                table,
                                filter,
                                choices.chooseFrom(columns).name(),
                                choices.chooseFrom("", "DESC", "NULLS FIRST", "DESC NULLS LAST"),
                                1 + choices.chooseBelow(12),
                                choices.chooseBelow(3));
        };
    }

    private String generateAggregate() {
        return choices.chooseWithPercent(15)
                ? "count(*)"
                : choices.chooseFrom("min", "max") + "("
                        + choices.chooseFrom(columns).name() + ")::text";
    }

    private String generateCondition(int depth) {
        TableColumn column = choices.chooseFrom(columns);
        String function = choices.chooseWithPercent(50)
                ? "%s"
                : choices.chooseFrom(column.kind().functions());
        String operand = function.formatted(column.name());
        Supplier<String> value =
                () -> function.formatted(column.kind().literal().formatted(choices.chooseBelow(POSITION_COUNT)));
        String operator = choices.chooseFrom("=", "<", "<=", ">", ">=", "<>", "IS DISTINCT FROM");
        return switch (choices.chooseBelow(depth == 0 ? 8 : 11)) {
            case 0 -> operand + choices.chooseFrom(" IS NULL", " IS NOT NULL");
            case 1 -> operand + choices.chooseFrom(" IN (", " NOT IN (") + value.get() + ", " + value.get() + ")";
            case 2 ->
                "%s %s (SELECT %s FROM %s%s)"
                        .formatted(
                                operand,
                                operator,
                                function.formatted(choices.chooseFrom("min(", "max(") + column.name() + ")"),
                                table,
                                depth == 0 ? "" : " WHERE " + generateCondition(0));
            case 3 ->
                "%s %s (SELECT %s FROM %s WHERE id = %d)"
                        .formatted(operand, operator, operand, table, 10 * choices.chooseBelow(FILE_COUNT + 2));
            case 4 ->
                "%s LIKE left(%s, %d) || '%%'".formatted(operand, value.get(), choices.chooseFrom(List.of(2, 16, 17)));
            case 8, 9 ->
                "(" + generateCondition(depth - 1) + choices.chooseFrom(" AND ", " OR ") + generateCondition(depth - 1)
                        + ")";
            case 10 -> "NOT (" + generateCondition(depth - 1) + ")";
            default -> operand + " " + operator + " " + value.get();
        };
    }

    private void executeOnBoth(String sql) throws SQLException {
        LocalCluster.executeSql(nyala, sql);
        LocalCluster.executeSql(postgres, PostgresServer.removePartitioning(sql));
    }
}
