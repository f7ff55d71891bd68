package io.nyala.testing.sql.random;

import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.OutcomeComparison;
import io.nyala.testing.sql.QueryOutcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Compares the shapes that the other generators avoid because PostgreSQL 15 answers them wrongly. PostgreSQL runs an
 * equivalent statement that does not meet its defect.
 */
public final class PostgresDefectRun {
    private static final int QUERIES_PER_TABLE = 10;

    private record StatementPair(String nyalaSql, String postgresSql) {}

    private final Connection nyala;
    private final Connection postgres;
    private final Choices choices;

    public PostgresDefectRun(Connection nyala, Connection postgres, long seed) {
        this.nyala = nyala;
        this.postgres = postgres;
        choices = new Choices(seed);
    }

    /** Returns the differences among queryCount statements of each shape. */
    public List<String> compareStatements(int queryCount) throws SQLException {
        executeOnBoth("CREATE SCHEMA defects; SET search_path = defects");
        List<Supplier<StatementPair>> shapes = List.of(
                this::generateFrameWithoutTies,
                this::generateWindowOverGroupingSets,
                this::generateAliasedGroupingKeys,
                this::generateJoinOnDistinctKey,
                this::generateMergeWithRowSubqueries);
        List<String> differences = new ArrayList<>();
        for (int index = 0; index < queryCount; index++) {
            if (index % QUERIES_PER_TABLE == 0) {
                createTable();
            }
            for (Supplier<StatementPair> shape : shapes) {
                StatementPair pair = shape.get();
                String rules = DifferentialRun.chooseDisabledRules(
                        choices, new QueryGenerator.GeneratedQuery(pair.nyalaSql, false, false));
                LocalCluster.executeSql(nyala, "SET disabled_optimizer_rules = '" + rules + "'");
                QueryOutcome expected = executeAndRollBack(postgres, pair.postgresSql);
                String difference = expected.isError()
                        ? "PostgreSQL: " + expected.errorMessage()
                        : OutcomeComparison.findDifference(expected, executeAndRollBack(nyala, pair.nyalaSql), false);
                if (difference != null) {
                    differences.add("%s%n  without the rules '%s': %s".formatted(difference, rules, pair.nyalaSql));
                }
            }
        }
        return differences;
    }

    private void createTable() throws SQLException {
        List<String> rows = new ArrayList<>();
        for (int id = 10 + choices.chooseBelow(20); id > 0; id--) {
            rows.add("(%d, %s, %s)".formatted(id, chooseValue(), chooseValue()));
        }
        executeOnBoth("DROP TABLE IF EXISTS t; CREATE TABLE t (id int, k int, v int); INSERT INTO t VALUES "
                + String.join(", ", rows));
    }

    /** Rows that are tied have equal k and v, so their order does not affect the multiset of results. */
    private StatementPair generateFrameWithoutTies() {
        String frame = choices.chooseFrom(
                "UNBOUNDED PRECEDING AND 1 PRECEDING",
                "3 PRECEDING AND 1 PRECEDING",
                "4 PRECEDING AND 2 PRECEDING",
                "1 FOLLOWING AND 3 FOLLOWING",
                "2 FOLLOWING AND UNBOUNDED FOLLOWING");
        String tail = " FROM t WINDOW w AS (%s ORDER BY v %s, k ROWS BETWEEN %s EXCLUDE TIES)"
                .formatted(choices.chooseFrom("", "PARTITION BY k"), choices.chooseFrom("", "DESC"), frame);
        return new StatementPair(
                "SELECT k, v, first_value(v) OVER w, nth_value(v, 2) OVER w, last_value(v) OVER w" + tail,
                "SELECT k, v, a[1], a[2], a[cardinality(a)] FROM (SELECT k, v, array_agg(v) OVER w AS a" + tail
                        + ") s");
    }

    private StatementPair generateWindowOverGroupingSets() {
        String window = choices.chooseFrom("count(*)", "sum(k)", "rank()") + " OVER ("
                + choices.chooseFrom("PARTITION BY k", "ORDER BY k", "PARTITION BY v ORDER BY k DESC") + ")";
        String tail = " FROM t WHERE k = %d GROUP BY %s".formatted(choices.chooseBelow(4), chooseGrouping("v", "k"));
        return new StatementPair(
                "SELECT k, v, count(*), " + window + tail,
                "WITH s AS MATERIALIZED (SELECT k, v, count(*) AS n" + tail + ") SELECT k, v, n, " + window
                        + " FROM s");
    }

    private StatementPair generateAliasedGroupingKeys() {
        return addOptimizerFence("SELECT a, b, GROUPING(a, b), count(*) FROM "
                + choices.chooseFrom(
                        "(SELECT k AS a, k AS b FROM t %s) s",
                        "t, LATERAL (SELECT t.v AS a, t.v AS b %s) s",
                        "t LEFT JOIN LATERAL (SELECT u.v AS a, u.v AS b FROM t u WHERE u.k = t.v %s) s ON true")
                + " GROUP BY " + chooseGrouping("a", "b"));
    }

    private StatementPair generateJoinOnDistinctKey() {
        return addOptimizerFence("SELECT t.id, s.k, s.n FROM t " + choices.chooseFrom("", "LEFT", "RIGHT", "FULL")
                + " JOIN (SELECT * FROM (SELECT DISTINCT ON (k) k, "
                + choices.chooseFrom("generate_series(1, v)", "unnest(ARRAY[id, v])")
                + " AS n FROM t ORDER BY k, id) d %s) s ON s.k = t." + choices.chooseFrom("k", "v"));
    }

    private StatementPair generateMergeWithRowSubqueries() {
        String template = "MERGE INTO t USING (SELECT id + " + choices.chooseBelow(3) + " AS id, v AS w FROM t) s"
                + " ON s.id = t.id WHEN MATCHED AND s.w > " + choices.chooseBelow(3)
                + " THEN UPDATE SET %s WHEN MATCHED THEN UPDATE SET %s";
        List<StatementPair> assignments = List.of(generateRowAssignment(), generateRowAssignment());
        return new StatementPair(
                template.formatted(
                        assignments.stream().map(StatementPair::nyalaSql).toArray()),
                template.formatted(
                        assignments.stream().map(StatementPair::postgresSql).toArray()));
    }

    private StatementPair generateRowAssignment() {
        String source = " FROM t u WHERE u.k = " + choices.chooseFrom("s.w", "t.k", "1") + ")";
        String first = choices.chooseFrom("max(u.id)", "min(u.v)");
        String second = choices.chooseFrom("max(u.v)", "min(u.id) + 1");
        return new StatementPair(
                "(k, v) = (SELECT " + first + ", " + second + source,
                "k = (SELECT " + first + source + ", v = (SELECT " + second + source);
    }

    private static StatementPair addOptimizerFence(String template) {
        return new StatementPair(template.formatted(""), template.formatted("OFFSET 0"));
    }

    private String chooseGrouping(String firstKey, String secondKey) {
        return choices.chooseFrom("CUBE (%s, %s)", "ROLLUP (%s, %s)", "GROUPING SETS (%s, %s, ())")
                .formatted(firstKey, secondKey);
    }

    private String chooseValue() {
        return choices.chooseFrom("NULL", "0", "1", "1", "2", "3");
    }

    /** The outcome of a MERGE is the content of the table after it. */
    private static QueryOutcome executeAndRollBack(Connection connection, String sql) throws SQLException {
        LocalCluster.executeSql(connection, "BEGIN");
        QueryOutcome outcome = QueryOutcome.executeStatement(connection, sql);
        if (sql.startsWith("MERGE") && !outcome.isError()) {
            outcome = QueryOutcome.executeStatement(connection, "TABLE t");
        }
        LocalCluster.executeSql(connection, "ROLLBACK");
        return outcome;
    }

    private void executeOnBoth(String sql) throws SQLException {
        LocalCluster.executeSql(nyala, sql);
        LocalCluster.executeSql(postgres, sql);
    }
}
