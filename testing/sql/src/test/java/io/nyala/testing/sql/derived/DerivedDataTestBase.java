package io.nyala.testing.sql.derived;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** Four workers, so that each lacks some files, and for each test a schema with a table of facts in four partitions, and two dimensions. */
abstract class DerivedDataTestBase {
    private static final long HEAP_BYTES = 512 << 20;
    static LocalCluster cluster;
    static Path externalDirectory;
    Connection session;
    String schemaName;

    @BeforeAll
    static void startCluster(@TempDir Path directory, @TempDir Path lakeDirectory) {
        externalDirectory = lakeDirectory;
        cluster = LocalCluster.start(
                        directory,
                        4,
                        1,
                        HEAP_BYTES,
                        Map.of(
                                "compaction-delay",
                                "2s",
                                "query-threads",
                                "3",
                                "automatic-rollup-space",
                                "100m",
                                "external-locations",
                                externalDirectory.toUri().toString()))
                .awaitFeatureLevel();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createTables(TestInfo test) throws SQLException {
        schemaName = test.getTestMethod().orElseThrow().getName().toLowerCase(Locale.ROOT);
        session = cluster.openConnection(0);
        execute(
                "CREATE SCHEMA %s; SET search_path = %1$s; SET node_opening_micros = 0; SET hedging = off; SET query_cache = off; SET TIME ZONE 'Europe/Berlin'"
                        .formatted(schemaName));
        execute("""
                CREATE TABLE facts (id int, code text, kind int, status text, at timestamptz, local_at timestamp, price numeric(8,2),
                    quantity smallint, ratio float8, customer bigint, part int) PARTITIONED BY (part);
                CREATE TABLE kinds AS SELECT i % 5 AS kind, 'name ' || i % 3 AS name, i + 1 AS factor FROM generate_series(1, 6) i;
                CREATE TABLE statuses AS SELECT 's' || i AS status, i % 2 = 0 AS is_open FROM generate_series(0, 1) i""");
        execute("INSERT INTO facts " + selectFacts(1, 8000, "i % 4"));
    }

    @AfterEach
    void dropTables() throws SQLException {
        session.close();
        cluster.executeSql(0, "DROP SCHEMA " + schemaName + " CASCADE");
    }

    /** The times span the end of a month and a change to summer time. */
    static String selectFacts(int firstId, int lastId, String partExpression) {
        return """
                SELECT i, 'code ' || i * 7919 %% 100003, nullif(i %% 7, 6), 's' || nullif(i %% 11 %% 4, 3),
                    timestamptz '2025-03-29 00:00Z' + i * 37 %% 5760 * interval '1 minute',
                    timestamp '2024-12-29 00:00' + i * 41 %% 7200 * interval '1 minute', nullif(i * 13 %% 1000, 5) / 4.0,
                    nullif(i %% 9, 8), (i %% 3 - 1)::float8 * (i %% 2), i * i::bigint %% 501 - 250, %s
                FROM generate_series(%d, %d) i""".formatted(partExpression, firstId, lastId);
    }

    /** Creates a table with two rows for most facts, in files with nearly disjoint ranges of fact_id. */
    void createScanTable() throws SQLException {
        execute("CREATE TABLE scans (fact_id int, dock int, fee int, shift int) PARTITIONED BY (shift)");
        execute("INSERT INTO scans " + selectScans(1, 15_000));
    }

    static String selectScans(int firstIndex, int lastIndex) {
        return "SELECT nullif(i / 2, 77), nullif(i %% 5, 4), i * 31 %% 100, i / 5001 FROM generate_series(%d, %d) i"
                .formatted(firstIndex, lastIndex);
    }

    String execute(String sql) throws SQLException {
        return LocalCluster.executeSql(session, sql).toString();
    }

    /** Asserts that sql has the same rows with derived data as without, and succeeds. */
    void checkResult(String sql) throws SQLException {
        execute("SET use_rollups = off; SET use_indexes = off");
        List<String> expected = listSortedRows(sql);
        execute("RESET use_rollups; RESET use_indexes");
        assertThat(listSortedRows(sql)).as(sql).isEqualTo(expected);
    }

    /** Asserts that sql has the same rows or the same SQLSTATE with rollups as without, and returns them. Needs autocommit. */
    String checkOutcome(String sql) throws SQLException {
        execute("SET use_rollups = off");
        String expected = fetchOutcome(sql);
        execute("RESET use_rollups");
        assertThat(fetchOutcome(sql)).as(sql).isEqualTo(expected);
        return expected;
    }

    String fetchOutcome(String sql) {
        try {
            return listSortedRows(sql).toString();
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    /** Repeats sql past the query cache until the cluster has an automatic rollup. */
    void createAutomaticRollup(String sql) throws SQLException {
        execute("SET query_cache = on");
        Await.waitUntil("an automatic rollup exists", () -> {
            executeUncached(sql);
            return !execute(
                            "SELECT rollup_name FROM system.rollups WHERE is_automatic AND schema_name = current_schema")
                    .equals("[]");
        });
    }

    String executeUncached(String sql) throws SQLException {
        execute("SET query_cache_tag = '%s'".formatted(UUID.randomUUID()));
        return execute(sql);
    }

    /** Returns the sum of a counter in the EXPLAIN ANALYZE of sql. */
    int readCounter(String sql, String name) throws SQLException {
        return Pattern.compile(" " + name + "=(\\d+)")
                .matcher(execute("EXPLAIN ANALYZE " + sql))
                .results()
                .mapToInt(match -> Integer.parseInt(match.group(1)))
                .sum();
    }

    void assertFails(String sql, String sqlState, String message) {
        assertThatThrownBy(() -> execute(sql), sql)
                .hasFieldOrPropertyWithValue("SQLState", sqlState)
                .hasMessageContaining(message);
    }

    /** Tolerates concurrent deletions. */
    static List<File> listDerivedFiles() {
        return cluster.getWorkerNames().stream()
                .map(name -> cluster.getDataDirectory(name).resolve("derived").toFile())
                .flatMap(DerivedDataTestBase::streamChildren)
                .flatMap(DerivedDataTestBase::streamChildren)
                .toList();
    }

    /** Overwrites a part of each derived file, truncates it or deletes it. */
    static void damageDerivedFiles(Random random) throws IOException {
        for (File file : listDerivedFiles()) {
            try (FileChannel channel = FileChannel.open(file.toPath(), StandardOpenOption.WRITE)) {
                int position = random.nextInt((int) channel.size() / 2 + 1);
                switch (random.nextInt(4)) {
                    case 0 -> Files.delete(file.toPath());
                    case 1 -> channel.truncate(position);
                    default ->
                        channel.write(
                                ByteBuffer.allocate(Long.BYTES)
                                        .putLong(random.nextLong())
                                        .flip(),
                                position);
                }
            } catch (NoSuchFileException _) {
                // Its worker has merged it.
            }
        }
    }

    private static Stream<File> streamChildren(File directory) {
        return Stream.ofNullable(directory.listFiles()).flatMap(Arrays::stream);
    }

    private List<String> listSortedRows(String sql) throws SQLException {
        return LocalCluster.executeSql(session, sql).stream()
                .map(Object::toString)
                .sorted()
                .toList();
    }
}
