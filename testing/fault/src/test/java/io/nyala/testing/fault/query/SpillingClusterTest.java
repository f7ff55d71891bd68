package io.nyala.testing.fault.query;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sorts that three workers share, for a role whose memory limit makes each of them spill. Kills come last, because a restarted worker gets little work. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SpillingClusterTest {
    private static final int ROW_COUNT = 300_000;
    private static final String ORDER = "ORDER BY category DESC, note, id";
    private static final String SORT_QUERY = "SELECT id FROM facts " + ORDER;
    private static final int[] SORTED_IDS = IntStream.range(0, ROW_COUNT)
            .boxed()
            .sorted(Comparator.<Integer>comparingInt(id -> id % 5 == 0 ? Integer.MIN_VALUE : -(id % 5))
                    .thenComparingInt(id -> id * 31 % 1009))
            .mapToInt(Integer::intValue)
            .toArray();

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws SQLException {
        cluster = LocalCluster.start(directory, 3, 1, 256 << 20, Map.of("query-threads", "2"));
        cluster.executeSql(0, """
                CREATE TABLE facts PARTITIONED BY (part) AS
                SELECT id, nullif(id %% 5, 0) AS category, lpad((id * 31 %% 1009)::text, 200, '0') || lpad(id::text, 9, '0') AS note,
                       id / 25000 AS part
                FROM generate_series(0, %d) AS series (id)""".formatted(ROW_COUNT - 1));
        cluster.executeSql(0, "CREATE USER analyst PASSWORD 'secret'; GRANT SELECT ON facts TO analyst");
        cluster.executeSql(0, "ALTER ROLE analyst SET max_query_memory = '16MB'");
        cluster.executeSql(0, "ALTER ROLE analyst SET node_opening_micros = 0");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void checkThatNothingLeaked() {
        for (String name : cluster.getWorkerNames()) {
            for (String series : List.of(
                    "nyala_spill_bytes",
                    "nyala_query_memory_bytes",
                    "nyala_open_streams",
                    "nyala_permits",
                    "nyala_buffer_memory_bytes{quota=\"inboxes\"}")) {
                waitUntil(series + " of " + name + " is 0", () -> cluster.readMetric(name, series) == 0);
            }
        }
    }

    @Test
    void mergesTheSortedRowsOfAllWorkers() throws SQLException {
        assertThat(cluster.executeSql(0, "EXPLAIN " + SORT_QUERY).toString()).contains("Merge from fragment");
        assertThat(queryIntegers(SORT_QUERY)).isEqualTo(SORTED_IDS);
        assertThat(cluster.executeSql(
                        0,
                        "SELECT spilled_byte_count > 0 AND node_count > 1 FROM system.queries WHERE text = '"
                                + SORT_QUERY + "'"))
                .containsOnly(List.of("t"));
    }

    @Test
    void aLimitEndsTheMergeAndItsSenders() throws SQLException {
        assertThat(queryIntegers(SORT_QUERY + " OFFSET 270000 LIMIT 2"))
                .containsExactly(SORTED_IDS[270_000], SORTED_IDS[270_001]);
    }

    @Test
    void aWindowReadsTheMergedRows() throws SQLException {
        assertThat(queryIntegers("SELECT id, row_number() OVER (" + ORDER + ") FROM facts ORDER BY 2"))
                .isEqualTo(SORTED_IDS);
    }

    @Test
    void countsTheDistinctValuesOfManyColumns() throws SQLException {
        String calls = IntStream.range(0, 40)
                .mapToObj(index -> "count(DISTINCT id * 7919 + " + index + ")")
                .collect(Collectors.joining(" + "));
        assertThat(queryIntegers("SELECT " + calls + " FROM facts WHERE part < 2 GROUP BY part"))
                .containsExactly(40 * 25_000, 40 * 25_000);
    }

    @Test
    void collectsConsecutiveIntegersWhoseStatesAreTiny() throws SQLException {
        assertThat(queryIntegers("SELECT cardinality(array_agg(id)) FROM facts, generate_series(1, 3) GROUP BY part"))
                .hasSize(12)
                .containsOnly(75_000);
    }

    @Test
    void evaluatesLongRunningConcatenationsInSmallBatches() throws SQLException {
        assertThat(
                        queryIntegers(
                                "SELECT length(string_agg(note, '') OVER (ORDER BY id ROWS 49 PRECEDING)) FROM facts WHERE id < 5000 ORDER BY id"))
                .isEqualTo(IntStream.rangeClosed(1, 5000)
                        .map(rowCount -> 209 * Math.min(rowCount, 50))
                        .toArray());
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void aWorkerThatIsKilledWhileSpillingLeavesNoFileAndItsPeersReleaseTheirs() throws Exception {
        FutureTask<int[]> query = new FutureTask<>(() -> queryIntegers(createSlowQuery(100_000)));
        Thread.startVirtualThread(query);
        Set<String> killedNames = new HashSet<>();
        waitUntil(
                "a worker spills",
                () -> killedNames.addAll(cluster.getWorkerNames().stream()
                        .filter(SpillingClusterTest::hasSpillFiles)
                        .limit(1)
                        .toList()));
        killedNames.add("worker-1");
        cluster.killNodes(killedNames.toArray(String[]::new));
        cluster.startAllNodes();

        assertThatThrownBy(query::get).hasCauseInstanceOf(SQLException.class);
        for (String name : killedNames) {
            assertThat(cluster.getDataDirectory(name).resolve("spill"))
                    .isDirectoryNotContaining(file -> file.toFile().length() > 0);
        }
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void aSortIsRetriedIfASenderIsKilled() throws Exception {
        FutureTask<int[]> query = new FutureTask<>(() -> queryIntegers(createSlowQuery(200)));
        Thread.startVirtualThread(query);
        waitUntil("worker-2 spills", () -> query.isDone() || hasSpillFiles("worker-2"));
        cluster.killNodes("worker-2");
        int[] ids = query.get();
        cluster.startNodes("worker-2");

        assertThat(ids).isEqualTo(IntStream.of(SORTED_IDS).skip(1).toArray());
    }

    /** Returns the sort below a filter whose time per row grows with repetitionCount, so that the senders keep their runs. */
    private static String createSlowQuery(int repetitionCount) {
        return "SELECT id FROM (%s OFFSET 1) AS sorted WHERE md5(repeat(id::text, %d)) <> ''"
                .formatted(SORT_QUERY, repetitionCount);
    }

    private static boolean hasSpillFiles(String workerName) {
        return cluster.readMetric(workerName, "nyala_spill_bytes") > 0;
    }

    private static int[] queryIntegers(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl(0), "analyst", "secret");
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            IntStream.Builder values = IntStream.builder();
            while (rows.next()) {
                values.add(rows.getInt(1));
            }
            return values.build().toArray();
        }
    }
}
