package io.nyala.testing.sql.random;

import static io.nyala.testing.harness.LocalCluster.executeSql;

import io.nyala.testing.sql.OutcomeComparison;
import io.nyala.testing.sql.QueryOutcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Interleaves the random transactions of several sessions on a table with a primary key, in the same order on both servers. The
 * servers lock different things, so a transaction that would wait on either is rolled back on both.
 */
public record KeyedTransactionRun(List<Connection> nyalaSessions, List<Connection> postgresSessions, long seed) {
    private static final Set<String> WAIT_STATES = Set.of("55P03", "40P01");

    public record Report(int comparedCount, List<String> failures) {}

    public Report compareStatements(int statementCount) throws SQLException {
        String table = "keyed_" + seed;
        String definition =
                "CREATE TABLE %s (id integer, part integer, n bigint, PRIMARY KEY (id, part))".formatted(table);
        executeSql(nyalaSessions.getFirst(), definition + " PARTITIONED BY (part)");
        executeSql(postgresSessions.getFirst(), definition);
        for (int index = 0; index < nyalaSessions.size(); index++) {
            executeSql(nyalaSessions.get(index), "SET deletion_vectors = " + (index == 0 ? "auto" : "always"));
            executeOnBoth(index, "SET lock_timeout = 20");
            executeOnBoth(index, "BEGIN");
        }
        Random random = new Random(seed);
        List<String> history = new ArrayList<>();
        int comparedCount = 0;
        String difference = null;
        while (history.size() < statementCount && difference == null) {
            int index = random.nextInt(nyalaSessions.size());
            String sql = generateStatement(random).replace("@", table);
            history.add(index + ": " + sql);
            QueryOutcome actual = QueryOutcome.executeStatement(nyalaSessions.get(index), sql);
            QueryOutcome expected =
                    hasWaited(actual) ? actual : QueryOutcome.executeStatement(postgresSessions.get(index), sql);
            if (!hasWaited(expected)) {
                comparedCount++;
                difference = Objects.equals(expected.sqlState(), actual.sqlState())
                        ? (expected.sqlState() == null
                                ? OutcomeComparison.findDifference(expected, actual, false)
                                : null)
                        : "expected %s, got %s %s"
                                .formatted(expected.sqlState(), actual.sqlState(), actual.errorMessage());
            }
            if (expected.sqlState() != null || sql.equals("COMMIT")) {
                executeOnBoth(index, "ROLLBACK");
                executeOnBoth(index, "BEGIN");
            }
        }
        return new Report(
                comparedCount,
                difference == null ? List.of() : List.of(difference + " after\n" + String.join("\n", history)));
    }

    private static boolean hasWaited(QueryOutcome outcome) {
        return WAIT_STATES.contains(String.valueOf(outcome.sqlState()));
    }

    private static String generateStatement(Random random) {
        int part = random.nextInt(5);
        int id = random.nextInt(12);
        String rows = IntStream.rangeClosed(0, random.nextInt(3))
                .mapToObj(_ -> "(%d, %d, %d)".formatted(random.nextInt(12), part, random.nextInt(100)))
                .collect(Collectors.joining(", "));
        String condition =
                " WHERE part = %d AND id BETWEEN %d AND %d RETURNING *".formatted(part, id, id + random.nextInt(4));
        String insert = "INSERT INTO @ AS t VALUES " + rows;
        return switch (random.nextInt(14)) {
            case 0 -> insert;
            case 1 -> insert + " ON CONFLICT DO NOTHING RETURNING *";
            case 2 -> insert + " ON CONFLICT (id, part) DO UPDATE SET n = excluded.n";
            case 3 -> insert + " ON CONFLICT (id, part) DO UPDATE SET n = t.n + excluded.n RETURNING *";
            case 4 ->
                "INSERT INTO @ AS t SELECT i, %d, 50 FROM generate_series(%d, 11) AS i ON CONFLICT (id, part) DO UPDATE SET n = excluded.n WHERE t.n > excluded.n RETURNING *"
                        .formatted(part, id);
            case 5 -> "DELETE FROM @" + condition;
            case 6 -> "UPDATE @ SET n = n + 1" + condition;
            case 7 ->
                "UPDATE @ SET id = %d, part = %d WHERE id = %d AND part = %d RETURNING *"
                        .formatted(random.nextInt(12), random.nextInt(5), id, part);
            case 8 ->
                "MERGE INTO @ AS t USING (VALUES " + rows + ") AS s (id, part, n) ON (t.id, t.part) = (s.id, s.part)"
                        + " WHEN MATCHED AND s.n < 50 THEN DELETE WHEN MATCHED THEN UPDATE SET n = s.n WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.part, s.n)";
            case 9 -> "SELECT * FROM @";
            default -> "COMMIT";
        };
    }

    private void executeOnBoth(int sessionIndex, String sql) throws SQLException {
        executeSql(nyalaSessions.get(sessionIndex), sql);
        executeSql(postgresSessions.get(sessionIndex), sql);
    }
}
