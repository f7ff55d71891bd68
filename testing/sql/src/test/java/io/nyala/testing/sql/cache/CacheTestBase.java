package io.nyala.testing.sql.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** Three workers, and for each test a schema whose table facts has the ids 1 to 6,000 in one file for each of 6 parts. */
abstract class CacheTestBase {
    private static final long HEAP_BYTES = 512 << 20;

    static LocalCluster cluster;
    Connection session;
    String schemaName;

    /** The counters of one statement in system.queries. */
    record Usage(int cachedResultCount, int cachedFileCount, int scannedRowCount) {
        static final Usage CACHED_RESULT = new Usage(1, 0, 0);

        boolean isCacheUsed() {
            return cachedResultCount + cachedFileCount > 0;
        }
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(
                directory,
                3,
                1,
                HEAP_BYTES,
                Map.of("compaction-delay", "1h", "spill-threshold", "256k", "query-threads", "3"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createTables(TestInfo test) throws SQLException {
        schemaName = test.getTestMethod().orElseThrow().getName().toLowerCase(Locale.ROOT);
        session = openSession(0);
        execute("CREATE SCHEMA " + schemaName);
        execute("""
                CREATE TABLE facts (id int, kind int, at timestamptz, word text, part int) PARTITIONED BY (part);
                CREATE TABLE kinds AS SELECT i AS kind, 'name ' || i % 2 AS name, i + 1 AS factor FROM generate_series(0, 3) i""");
        insertFacts(1, 6000, "i % 6");
    }

    @AfterEach
    void closeSession() throws SQLException {
        session.close();
    }

    Connection openSession(int workerIndex) throws SQLException {
        return configureSession(cluster.openConnection(workerIndex));
    }

    /** Spreads small scans over the workers, and excludes the repeated work that would change the counters. */
    Connection configureSession(Connection connection) throws SQLException {
        LocalCluster.executeSql(
                connection, "SET node_opening_micros = 0; SET hedging = off; SET search_path = " + schemaName);
        return connection;
    }

    void insertFacts(int firstId, int lastId, String partExpression) throws SQLException {
        execute("""
                INSERT INTO facts SELECT i, i %% 4, timestamptz '2025-03-01 00:00Z' + i * interval '1 minute', 'now', %s
                FROM generate_series(%d, %d) i""".formatted(partExpression, firstId, lastId));
    }

    void appendFile() throws SQLException {
        insertFacts(1, 10, "5");
    }

    String execute(String sql) throws SQLException {
        return LocalCluster.executeSql(session, sql).toString();
    }

    /** Asserts that sql has the same result with the cache as without it. Returns the counters of the run with it. */
    Usage checkQuery(String sql) throws SQLException {
        execute("SET query_cache = off");
        String expected = execute(sql);
        execute("SET query_cache = on");
        assertThat(execute(sql)).as(sql).isEqualTo(expected);
        return readUsage(sql);
    }

    Usage readUsage(String sql) throws SQLException {
        try (PreparedStatement statement = session.prepareStatement("""
                SELECT cached_result_count, cached_file_count, scanned_row_count FROM system.queries
                WHERE text = ? ORDER BY start_time DESC LIMIT 1""")) {
            statement.setString(1, sql);
            ResultSet rows = statement.executeQuery();
            assertThat(rows.next()).isTrue();
            return new Usage(rows.getInt(1), rows.getInt(2), rows.getInt(3));
        }
    }

    static void assertFails(Connection connection, String sql, String sqlState) {
        assertThatThrownBy(() -> LocalCluster.executeSql(connection, sql))
                .hasFieldOrPropertyWithValue("SQLState", sqlState);
    }
}
