package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.testing.harness.KnownBug;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither the plan of a statement nor the partitions that it reads depend on what its role may not know. */
class HiddenStatisticsTest extends ClientTestBase {
    private static final String PASSWORD = "password-for-tests";

    private String readerName;
    private Connection reader;
    private int statementCount;

    @BeforeEach
    void createReader() throws SQLException {
        readerName = schemaName + "_reader";
        execute(
                "CREATE USER " + readerName + " PASSWORD '" + PASSWORD + "'",
                "GRANT USAGE, CREATE ON SCHEMA " + schemaName + " TO PUBLIC");
        reader = openConnection(1, Map.of("user", readerName, "password", PASSWORD));
        query(reader, "SET query_cache = off");
    }

    @AfterEach
    void closeReader() throws SQLException {
        reader.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"true AS is_low FROM %s WHERE amount < 4000", "amount < 4000 AS is_low FROM %s"})
    void joinOrderDoesNotDependOnAHiddenMaximum(String viewSuffix) throws SQLException {
        for (String name : List.of("low", "high")) {
            execute(
                    "CREATE TABLE %s AS SELECT id, CASE WHEN id < 3 THEN 100 WHEN id = 3 THEN %d ELSE 5000 END AS amount FROM generate_series(1, 1000) id"
                            .formatted(name, name.equals("low") ? 5001 : 50_000),
                    "CREATE VIEW %s_view AS SELECT id, %s".formatted(name, viewSuffix.formatted(name)),
                    "GRANT SELECT ON " + name + "_view TO PUBLIC");
        }

        assertThat(listRowOrders("low_view WHERE is_low")).isEqualTo(listRowOrders("high_view WHERE is_low"));
    }

    @Test
    void joinOrderDoesNotDependOnTheDigitsThatACastRemoves() throws SQLException {
        for (String name : List.of("low", "high")) {
            execute(
                    "CREATE TABLE %s AS SELECT id, CASE WHEN id < 3 THEN 0.4 WHEN id = 3 THEN %s ELSE 1.0 END AS score FROM generate_series(1, 1000) id"
                            .formatted(name, name.equals("low") ? "1.01" : "1.49"),
                    "CREATE VIEW %1$s_view AS SELECT id, score::int AS rounded_score FROM %1$s".formatted(name),
                    "GRANT SELECT ON " + name + "_view TO PUBLIC");
        }

        assertThat(listRowOrders("low_view WHERE rounded_score < 1"))
                .isEqualTo(listRowOrders("high_view WHERE rounded_score < 1"));
    }

    /** A guess that equals a hidden value leaves the number of distinct values unchanged. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinOrderDoesNotConfirmTheGuessOfAWriter(boolean dropsWritePrivilege) throws SQLException {
        String groupName = schemaName + "_group";
        execute("CREATE ROLE " + groupName, "GRANT " + groupName + " TO " + readerName);
        for (String name : List.of("hit", "miss")) {
            execute(
                    "CREATE TABLE %s AS SELECT id, CASE id %% 2 WHEN 0 THEN 1000 ELSE %d END AS amount FROM generate_series(3, 1000) id"
                            .formatted(name, name.equals("hit") ? 7000 : 7001),
                    "GRANT SELECT ON " + name + " TO PUBLIC",
                    "GRANT INSERT ON " + name + " TO " + readerName,
                    "CREATE POLICY own ON " + name + " USING (id % 1001 < 3)",
                    "ALTER TABLE " + name + " ENABLE ROW LEVEL SECURITY");
            query(reader, "INSERT INTO " + name + " VALUES (1, 7000), (2, 7000)");
        }
        if (dropsWritePrivilege) {
            query(reader, "SET ROLE " + groupName);
        }

        assertThat(listRowOrders("hit WHERE amount = 7000")).isEqualTo(listRowOrders("miss WHERE amount = 7000"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT day FROM loads;                                       true
            SELECT l.id, l.day AS loaded_on FROM loads l;                true
            SELECT * FROM loads;                                         true
            SELECT id FROM loads;                                        false
            SELECT DISTINCT day FROM loads;                              false
            SELECT DISTINCT ON (day) id FROM loads;                      false
            SELECT day FROM loads GROUP BY day;                          false
            SELECT day FROM loads WHERE id > 5;                          false
            SELECT day FROM loads LIMIT 1;                               false
            SELECT id FROM loads ORDER BY day;                           false
            SELECT day FROM loads QUALIFY row_number() OVER () = 1;      false
            SELECT day FROM loads TABLESAMPLE BERNOULLI (1);             false
            SELECT id FROM loads WINDOW unused AS (ORDER BY day);        false
            SELECT day / 100 AS period FROM loads;                       false
            SELECT * EXCLUDE (day) FROM loads;                           false
            SELECT day FROM loads, generate_series(1, 0);                false
            SELECT day FROM loads INTERSECT SELECT 1;                    false
            """)
    void conditionSkipsPartitionsOnlyIfAViewShowsTheKeyOfEveryRow(String viewQuery, boolean isSkipping)
            throws SQLException {
        createLoads();
        execute("CREATE VIEW load_days AS " + viewQuery, "GRANT SELECT ON load_days TO " + readerName);

        assertThat(skipsPartitions()).isEqualTo(isSkipping);
    }

    @Test
    void scanLimitAppliesToAWriterWithoutStatistics() throws SQLException {
        execute(
                "CREATE TABLE loads PARTITIONED BY (day, shard) AS SELECT id % 2 AS day, id / 2 % 50 AS shard, md5(id::text) AS note FROM generate_series(0, 19999) id",
                "GRANT SELECT, INSERT ON loads TO PUBLIC",
                "CREATE POLICY most ON loads USING (shard <> 7)",
                "ALTER TABLE loads ENABLE ROW LEVEL SECURITY",
                "CREATE RESOURCE GROUP " + readerName + " WITH (max_scanned_bytes = '50 kB')",
                "ALTER ROLE " + readerName + " RESOURCE GROUP " + readerName);

        assertFails(reader, "SELECT max(note) FROM loads WHERE day = 1", "53400");
        assertThat(query(reader, "SELECT count(note) FROM loads WHERE shard = 1"))
                .containsExactly("400");
    }

    /** Each partition has one row group with every kind, so the condition skips none of the table's 300 kB. */
    @Test
    @KnownBug(id = "security-1641", failure = "the refusal of the scan")
    void scanLimitAppliesIfTheSortKeySkipsNothing() throws SQLException {
        execute(
                "CREATE TABLE loads PARTITIONED BY (day) SORT BY (kind) AS SELECT id % 20 AS day, id / 20 % 100 AS kind, md5(id::text) AS note FROM generate_series(0, 19999) id",
                "GRANT SELECT ON loads TO PUBLIC",
                "CREATE POLICY most ON loads USING (day <> 7)",
                "ALTER TABLE loads ENABLE ROW LEVEL SECURITY",
                "CREATE RESOURCE GROUP " + readerName + " WITH (max_scanned_bytes = '50 kB')",
                "ALTER ROLE " + readerName + " RESOURCE GROUP " + readerName);

        assertThat(catchThrowable(() -> query(reader, "SELECT max(note) FROM loads WHERE kind = 1")))
                .as("the refusal of the scan")
                .hasFieldOrPropertyWithValue("SQLState", "53400");
    }

    @Test
    void viewOfTheKeyNeedsAGrantAndAnOwnerWithoutPolicies() throws SQLException {
        createLoads();
        execute("CREATE VIEW load_days AS SELECT day FROM loads");
        query(reader, "CREATE VIEW own_days AS SELECT day FROM loads");
        assertThat(skipsPartitions()).isFalse();

        execute("GRANT SELECT ON load_days TO PUBLIC", "ALTER TABLE loads RENAME COLUMN id TO load_id");
        assertThat(skipsPartitions()).isTrue();

        String privateName = schemaName + "_private";
        execute(
                "DROP VIEW load_days",
                "CREATE SCHEMA " + privateName,
                "CREATE VIEW " + privateName + ".load_days AS SELECT day FROM loads",
                "GRANT SELECT ON " + privateName + ".load_days TO PUBLIC");
        assertThat(skipsPartitions()).isFalse();
        execute("DROP SCHEMA " + privateName + " CASCADE");
    }

    private void createLoads() throws SQLException {
        execute(
                "CREATE TABLE loads PARTITIONED BY (day) AS SELECT id, id / 10 AS day, id % 2 AS tenant FROM generate_series(0, 39) id",
                "GRANT SELECT ON loads TO PUBLIC",
                "CREATE POLICY even ON loads USING (tenant = 0)",
                "ALTER TABLE loads ENABLE ROW LEVEL SECURITY");
    }

    /** Whether the reader's query of one day scans less than half as many bytes as that of all days. */
    private boolean skipsPartitions() throws SQLException {
        return 2 * measureScannedBytes("day = 1", 5) < measureScannedBytes("true", 20);
    }

    private long measureScannedBytes(String condition, int expectedRowCount) throws SQLException {
        String sql =
                "SELECT count(*) AS count_%d FROM %s.loads WHERE %s".formatted(statementCount++, schemaName, condition);
        assertThat(query(reader, sql)).containsExactly(String.valueOf(expectedRowCount));
        return Long.parseLong(query("SELECT scanned_byte_count FROM system.queries WHERE text = '" + sql + "'")
                .getFirst());
    }

    /** Joins the ids 1 and 2 of source with descending series of growing sizes. The order of the rows shows the probe side. */
    private List<List<String>> listRowOrders(String source) throws SQLException {
        List<List<String>> rowOrders = new ArrayList<>();
        for (int rowCount = 2; rowCount < 4000; rowCount += 1 + rowCount / 5) {
            rowOrders.add(query(
                    reader,
                    "SELECT id FROM (SELECT id FROM %s) v JOIN generate_series(%d, 1, -1) n ON id = n"
                            .formatted(source, rowCount)));
        }
        assertThat(rowOrders).contains(List.of("1", "2"), List.of("2", "1"));
        return rowOrders;
    }
}
