package io.nyala.testing.sql.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * Runs statements with warm templates and without templates, and compares their rows or errors: for many literals, after each
 * kind of change, and for two roles. With check_benefits disabled, a template is reused whatever the sizes of its scans.
 */
class PlanTemplateTest extends CacheTestBase {
    private static final String FORCED_GROUPING_RULES = "check_benefits,query_build_keys,query_top_keys";

    /** A forced grouping by file bounds would keep most plans from becoming templates. */
    private static final String FORCED_RULES = FORCED_GROUPING_RULES + ",group_by_bounds";

    /** The ids of one part are in one file, until rows are added. */
    private static final String GROUPING =
            "SELECT max(total) FROM (SELECT id, count(*) AS total FROM facts WHERE part = $a GROUP BY id) totals";

    /** The last ones must not be reused for other literals, or only in part. */
    private static final List<String> STATEMENTS = List.of(
            "SELECT name, count(*), sum(id) FROM facts JOIN kinds USING (kind) WHERE part = $a AND id > $i GROUP BY name",
            "SELECT id, factor FROM facts f JOIN kinds k ON f.kind = k.kind AND k.kind <= $a WHERE id IN ($i, $j)",
            "SELECT count(*), sum(factor) FROM facts f LEFT JOIN kinds k ON f.kind = k.kind AND factor > $a WHERE part < $b",
            "SELECT count(*) FROM facts f FULL JOIN kinds k ON f.kind = k.kind + $a WHERE part = $b OR factor = $a",
            "SELECT sum(x.id + y.part) FROM facts x JOIN facts y ON x.id = y.id WHERE x.part >= $a AND y.part >= $b",
            "SELECT part, sum(id) FROM recent JOIN kinds USING (kind) WHERE name = 'name $a' AND id < $i GROUP BY part",
            "SELECT sum(id) FROM facts JOIN kinds USING (kind) WHERE at::date = date '2025-03-01' + $a",
            "SELECT kind, sum(id) FROM facts WHERE part BETWEEN $a AND $b AND kind <> $b GROUP BY kind",
            "SELECT count(*) FROM (SELECT id FROM facts WHERE part >= $a LIMIT 1500) first_rows",
            "SELECT part, name, count(*) FROM facts JOIN kinds USING (kind) WHERE part = $a GROUP BY part, name",
            "SELECT count(*) FROM facts f LEFT JOIN kinds k ON f.id = k.kind WHERE coalesce(factor, 2) > $a",
            "SELECT count(*) FROM facts f LEFT JOIN (SELECT 2 AS two FROM kinds) k ON part = two WHERE part >= $a AND part <= $b",
            "SELECT sum(id) FROM facts JOIN kinds USING (kind) WHERE part > $a AND part > 1 + 1",
            "SELECT sum(id / (part - 3)) FROM facts JOIN kinds USING (kind) WHERE part = $a",
            "WITH t AS (SELECT id, kind FROM facts WHERE part = $a)"
                    + " SELECT count(*) FROM t x JOIN t y ON x.id = y.id + 6 WHERE x.id > $i AND y.kind < $b",
            "SELECT min(id), max(id), count(*) FROM facts WHERE part <= $a",
            "SELECT id FROM facts WHERE part >= $a ORDER BY id DESC LIMIT 3");

    /** Each is applied after the previous ones. */
    private static final List<String> DATA_CHANGES = List.of(
            "INSERT INTO facts SELECT id, 1, at, word, part FROM facts WHERE id % 7 = 0",
            "INSERT INTO kinds VALUES (1, 'name 1', 9), (NULL, NULL, NULL)",
            "DELETE FROM facts WHERE id % 11 = 0",
            "UPDATE facts SET part = 7, kind = NULL WHERE id % 13 = 0",
            "ALTER TABLE facts DROP PARTITION (part = 2)",
            "BEGIN; DELETE FROM facts WHERE part = 1; INSERT INTO facts (id, kind, part) VALUES (1, 1, 2)",
            "ROLLBACK",
            "VACUUM facts",
            "TRUNCATE kinds");

    private static final List<String> DEFINITION_CHANGES = List.of(
            "CREATE INDEX ON facts (id)",
            "CREATE ROLLUP by_kind AS SELECT part, kind, count(*), sum(id) FROM facts GROUP BY part, kind",
            "DROP ROLLUP by_kind; CREATE ROLLUP by_kind AS SELECT part, kind, sum(id) FROM facts WHERE kind <> 2 GROUP BY part, kind",
            "DROP ROLLUP by_kind; CREATE ROLLUP by_day AS SELECT at::date, kind, sum(id) FROM facts GROUP BY 1, 2",
            "DROP ROLLUP by_day; CREATE OR REPLACE VIEW recent AS SELECT id, kind, part FROM facts WHERE part < 3",
            "ALTER TABLE kinds RENAME factor TO former; ALTER TABLE kinds ADD COLUMN factor int",
            "ALTER TABLE kinds ALTER COLUMN kind TYPE bigint",
            "DROP TABLE kinds; CREATE TABLE kinds AS SELECT 2 AS kind, 'name 2' AS name, 3 AS factor",
            "CREATE TEMPORARY TABLE kinds AS SELECT i AS kind, 'name ' || i AS name, 1 AS factor FROM generate_series(1, 2) i",
            "DROP TABLE kinds",
            "SET TIME ZONE 'Asia/Tokyo'",
            "CREATE SCHEMA $schema_2; CREATE TABLE $schema_2.kinds AS SELECT 1 AS kind, 'name 1' AS name, 4 AS factor;"
                    + " SET search_path = $schema_2, $schema");

    private static final List<String> GRANT_CHANGES = List.of(
            "GRANT SELECT ON facts, kinds, recent TO $schema",
            "CREATE POLICY even ON facts TO $schema USING (id % 2 = 0); ALTER TABLE facts ENABLE ROW LEVEL SECURITY",
            "ALTER TABLE facts DISABLE ROW LEVEL SECURITY",
            "REVOKE SELECT ON facts FROM $schema; GRANT SELECT (id, kind) ON facts TO $schema",
            "REVOKE SELECT ON kinds FROM $schema");

    private static final Pattern PLACEHOLDER = Pattern.compile("\\$[abij]");
    private static final int VALUE_COUNT = 7;

    private final SplittableRandom random = new SplittableRandom(1);

    @BeforeEach
    void createView() throws SQLException {
        execute("CREATE VIEW recent AS SELECT id, kind, part FROM facts WHERE part >= 3; SET query_cache = off");
    }

    @Test
    void dataChangesApply() throws SQLException {
        checkChanges(DATA_CHANGES, List.of(session));
    }

    @Test
    void definitionsAndSettingsApply() throws SQLException {
        moveSession(1);
        checkChanges(DEFINITION_CHANGES, List.of(session));
    }

    @Test
    void grantsAndPoliciesApply() throws SQLException {
        execute("CREATE USER $schema PASSWORD 'secret'; GRANT USAGE ON SCHEMA $schema TO $schema"
                .replace("$schema", schemaName));
        try (Connection reader =
                configureSession(DriverManager.getConnection(cluster.getJdbcUrl(0), schemaName, "secret"))) {
            checkChanges(GRANT_CHANGES, List.of(session, reader));
        }
    }

    @Test
    void stableFunctionsAreEvaluatedForEachStatement() throws SQLException {
        execute("CREATE TABLE ticks (kind int, at timestamptz, owner text); SET disabled_optimizer_rules = '%s'"
                .formatted(FORCED_RULES));
        execute("INSERT INTO ticks VALUES (1, '2000-01-01', 'owner 0'), (1, '3000-01-01', 'owner 9')");
        double formerCount = readReuseCount();
        for (int tickCount = 1; tickCount <= 6; tickCount++) {
            execute("INSERT INTO ticks VALUES (1, now(), 'owner %d')".formatted(tickCount));
            execute("SET app.owner = 'owner %d'".formatted(tickCount));
            for (String condition : List.of("at <= now()", "owner <= current_setting('app.owner')")) {
                assertThat(execute("SELECT count(*) FROM ticks JOIN kinds USING (kind) WHERE " + condition))
                        .as(condition)
                        .isEqualTo("[[%d]]", tickCount + 1);
            }
            assertThat(execute("SELECT DISTINCT current_setting('app.owner') FROM ticks JOIN kinds USING (kind)"))
                    .isEqualTo("[[owner %d]]", tickCount);
        }
        assertThat(readReuseCount()).isGreaterThanOrEqualTo(formerCount + 8);
    }

    @Test
    void referencesOfAVolatileCteReadTheSameRows() throws SQLException {
        for (int partCount = 1; partCount <= 3; partCount++) {
            String sql = """
                    WITH sample AS (SELECT id FROM facts WHERE part < %d AND random() < 0.5)
                    SELECT count(*) FROM sample x FULL JOIN sample y ON x.id = y.id WHERE x.id IS NULL OR y.id IS NULL""".formatted(partCount);
            assertThat(execute(sql)).isEqualTo("[[0]]");
        }
    }

    /** Literals from few values are often equal, which lets the optimizer merge conditions. */
    @Test
    void randomConditionsGiveTheSameRows() throws SQLException {
        moveSession(2);
        double formerCount = readReuseCount();
        for (int shapeIndex = 0; shapeIndex < 40; shapeIndex++) {
            String sql =
                    "SELECT count(*), sum(id), sum(factor) FROM facts f %s JOIN kinds k ON f.kind = k.kind AND %s WHERE %s"
                            .formatted(
                                    chooseValue("", "", "LEFT", "RIGHT", "FULL"),
                                    createCondition(1),
                                    createCondition(2));
            compareOutcomes(session, drawStatementsOfOneShape(sql, 8), FORCED_RULES);
            compareOutcomes(session, drawStatements(sql, 2), FORCED_RULES);
        }
        assertThat(readReuseCount()).isGreaterThan(formerCount + 100);
    }

    @Test
    void dashboardReusesItsTemplateByDefault() throws SQLException {
        String sql =
                "SELECT name, sum(id) FROM facts JOIN kinds USING (kind) WHERE part = %d GROUP BY name ORDER BY name";
        execute(sql.formatted(0));
        execute(sql.formatted(1));
        execute("INSERT INTO facts (id, kind, part) VALUES (1, 1, 5)");
        double formerCount = readReuseCount();

        assertThat(execute(sql.formatted(2))).isEqualTo("[[name 0, 2999000]]");
        assertThat(readReuseCount()).isEqualTo(formerCount + 1);
        assertThat(execute("EXPLAIN " + sql.formatted(3))).contains("files: 1 of 7");
        assertThat(execute(sql.formatted(9))).isEqualTo("[]");
        assertThat(readReuseCount()).isEqualTo(formerCount + 1);
    }

    @Test
    void templateReadsARollup() throws SQLException {
        execute("CREATE ROLLUP by_kind AS SELECT part, kind, sum(id) FROM facts GROUP BY part, kind");
        String sql = "SELECT name, sum(id) FROM facts JOIN kinds USING (kind) WHERE part = %d GROUP BY name";
        double formerCount = readReuseCount();

        compareOutcomes(session, IntStream.range(0, 6).mapToObj(sql::formatted).toList(), "");

        assertThat(readReuseCount()).isEqualTo(formerCount + 4);
        assertThat(execute("EXPLAIN " + sql.formatted(5))).contains("by_kind");
        assertThat(readUsage(sql.formatted(5)).scannedRowCount()).isLessThan(1000);
    }

    /** The templates of all tests together would not fit into the cache of one coordinator. */
    private void moveSession(int workerIndex) throws SQLException {
        session.close();
        session = openSession(workerIndex);
        execute("SET query_cache = off");
    }

    private void checkChanges(List<String> changes, List<Connection> connections) throws SQLException {
        checkStatements(connections, 8, "no change");
        for (String change : changes) {
            execute(change.replace("$schema", schemaName));
            checkStatements(connections, 3, change);
        }
    }

    private void checkStatements(List<Connection> connections, int executionCount, String change) throws SQLException {
        double formerCount = readReuseCount();
        for (Connection connection : connections) {
            for (String pattern : STATEMENTS) {
                compareOutcomes(connection, drawStatements(pattern, executionCount), FORCED_RULES);
                compareOutcomes(connection, drawStatements(pattern, executionCount / 2), "");
            }
            compareOutcomes(connection, drawStatements(GROUPING, executionCount), FORCED_GROUPING_RULES);
        }
        assertThat(readReuseCount()).as(change).isGreaterThan(formerCount);
    }

    private void compareOutcomes(Connection connection, List<String> statements, String disabledRules)
            throws SQLException {
        List<String> expectedOutcomes = runStatements(connection, statements, "reuse_templates");
        assertThat(runStatements(connection, statements, disabledRules))
                .as("%s without the rules '%s'", statements, disabledRules)
                .isEqualTo(expectedOutcomes);
    }

    /** Returns the sorted rows or the SQLSTATE of each statement. */
    private List<String> runStatements(Connection connection, List<String> statements, String disabledRules)
            throws SQLException {
        LocalCluster.executeSql(connection, "SET disabled_optimizer_rules = '" + disabledRules + "'");
        boolean isInBlock = connection.unwrap(BaseConnection.class).getTransactionState() == TransactionState.OPEN;
        List<String> outcomes = new ArrayList<>();
        for (String sql : statements) {
            if (isInBlock) {
                LocalCluster.executeSql(connection, "SAVEPOINT checked");
            }
            try {
                outcomes.add(LocalCluster.executeSql(connection, sql).stream()
                        .map(Object::toString)
                        .sorted()
                        .toList()
                        .toString());
            } catch (SQLException e) {
                assertThat(e.getSQLState()).as(e.getMessage()).isIn("22012", "42501");
                outcomes.add(e.getSQLState());
                if (isInBlock) {
                    LocalCluster.executeSql(connection, "ROLLBACK TO checked");
                }
            }
        }
        return outcomes;
    }

    /** Each $a or $b becomes its own value near the parts and kinds, and each $i or $j one near the ids. */
    private List<String> drawStatements(String pattern, int count) {
        return Stream.generate(() -> PLACEHOLDER
                        .matcher(pattern)
                        .replaceAll(match -> String.valueOf(
                                random.nextInt(match.group().compareTo("$b") <= 0 ? VALUE_COUNT : 6100))))
                .limit(count)
                .toList();
    }

    /** Gives the placeholders of pattern other values in each statement, among which the same ones are equal. */
    private List<String> drawStatementsOfOneShape(String pattern, int count) {
        int[] valueIndexes = random.ints(pattern.length(), 0, VALUE_COUNT).toArray();
        List<Integer> values = IntStream.range(0, VALUE_COUNT).boxed().collect(Collectors.toCollection(ArrayList::new));
        List<String> statements = new ArrayList<>();
        while (statements.size() < count) {
            Collections.shuffle(values, random);
            statements.add(PLACEHOLDER
                    .matcher(pattern)
                    .replaceAll(match -> String.valueOf(values.get(valueIndexes[match.start()]))));
        }
        return statements;
    }

    private String createCondition(int depth) {
        String column = chooseValue("f.kind", "k.kind", "part", "factor");
        return switch (random.nextInt(depth == 0 ? 4 : 8)) {
            case 0, 1 -> column + chooseValue(" = ", " < ", " >= ", " <> ", " IS DISTINCT FROM ") + "$a";
            case 2 -> column + chooseValue(" IN ($a, $b)", " NOT IN ($a, $b)", " BETWEEN $a AND $b", " IS NULL");
            case 3 -> chooseValue("$a < " + column, "coalesce(" + column + ", 3) > 2", column + " + 1 > 3");
            case 4 -> "NOT (" + createCondition(depth - 1) + ")";
            default ->
                "(" + createCondition(depth - 1) + chooseValue(" AND ", " OR ") + createCondition(depth - 1) + ")";
        };
    }

    private String chooseValue(String... values) {
        return values[random.nextInt(values.length)];
    }

    private static double readReuseCount() {
        return IntStream.rangeClosed(1, 3)
                .mapToDouble(number -> cluster.readMetric("worker-" + number, "nyala_reused_templates_total"))
                .sum();
    }
}
