package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.Await;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** schemaName is also the name of a resource group, and of a user that inherits the group through a membership. */
class ResourceGroupTest extends ClientTestBase {
    @BeforeEach
    void createGroup() throws SQLException {
        executeForGroup("""
                CREATE RESOURCE GROUP @ WITH (weight = 3, max_statement_time = '10 min', max_scanned_bytes = '1 TB');
                CREATE ROLE @_team; CREATE USER @ PASSWORD 'secret' IN ROLE @_team; ALTER ROLE @_team RESOURCE GROUP @;
                GRANT USAGE ON SCHEMA @ TO @""");
    }

    @Test
    void aGroupIsListedAlteredAndDropped() throws SQLException {
        String listing = expandName(
                "SELECT weight, max_concurrent_queries, max_statement_time_ms, max_scanned_bytes, role_names FROM system.resource_groups WHERE name IN ('@', '@_new')");
        assertThat(query(listing)).containsExactly(expandName("3|null|600000|1099511627776|{@_team}"));
        executeForGroup("""
                CREATE RESOURCE GROUP IF NOT EXISTS @; ALTER RESOURCE GROUP @ RESET (weight, max_statement_time);
                ALTER RESOURCE GROUP @ SET (max_concurrent_queries = 8, max_scanned_bytes = '1.5kB');
                ALTER RESOURCE GROUP @ RENAME TO @_new""");
        assertThat(query(listing)).containsExactly(expandName("1|8|null|1536|{@_team}"));
        assertFails(expandName("DROP RESOURCE GROUP @_new"), "2BP01");
        executeForGroup(
                "ALTER ROLE @_team RESOURCE GROUP NONE; DROP RESOURCE GROUP @_new; DROP RESOURCE GROUP IF EXISTS @");
        assertThat(query(listing)).isEmpty();
    }

    @Test
    void invalidStatementsAreRefused() {
        Map.of(
                        "CREATE RESOURCE GROUP @", "42710",
                        "CREATE RESOURCE GROUP \"none\"", "42939",
                        "ALTER ROLE @ RESOURCE GROUP absent", "42704",
                        "ALTER RESOURCE GROUP @ SET (weight = 0)", "22023",
                        "ALTER RESOURCE GROUP @ SET (weight = 1, weight = 2)", "42601",
                        "ALTER RESOURCE GROUP @ RESET (absent)", "22023",
                        "ALTER RESOURCE GROUP @ SET (max_statement_time = 0)", "22023",
                        "ALTER RESOURCE GROUP @ SET (max_scanned_bytes = '99999 PB')", "22023",
                        "ALTER RESOURCE GROUP @ SET (max_queued_queries = -1)", "22023")
                .forEach((sql, sqlState) -> assertFails(expandName(sql), sqlState));
    }

    @Test
    void aMemberCannotLiftTheStatementTimeAndTheNearestGroupApplies() throws SQLException {
        try (Connection user = logIn(1)) {
            assertFails(user, expandName("ALTER ROLE @ RESOURCE GROUP NONE"), "42501");
            assertFails(user, expandName("ALTER RESOURCE GROUP @ RESET (max_statement_time)"), "42501");
            executeForGroup("CREATE ROLE @_other; GRANT @_other TO @");
            query(user, expandName("ALTER ROLE @ RESET ALL; SET statement_timeout = 0; SET ROLE @_other"));
            executeForGroup("ALTER RESOURCE GROUP @ SET (max_statement_time = '50ms')");
            assertThatThrownBy(() -> query(user, "SELECT pg_sleep(600)"))
                    .hasFieldOrPropertyWithValue("SQLState", "57014")
                    .hasMessageContaining("max_statement_time = 50ms");

            executeForGroup("CREATE RESOURCE GROUP @_own; ALTER ROLE @ RESOURCE GROUP @_own");
            assertThat(query(user, "SELECT pg_sleep(0.1)")).hasSize(1);
        }
    }

    @Test
    void aNewRoleHasItsCreatorsGroupUnlessAMembershipHasOne() throws SQLException {
        executeForGroup("ALTER ROLE @ CREATEROLE");
        try (Connection user = logIn(1)) {
            query(user, expandName("CREATE USER @_new PASSWORD 'secret'"));
        }
        try (Connection newUser = openConnection(1, Map.of("user", expandName("@_new"), "password", "secret"))) {
            executeForGroup("ALTER RESOURCE GROUP @ SET (max_statement_time = '50ms')");
            assertFails(newUser, "SELECT pg_sleep(20)", "57014");

            executeForGroup(
                    "CREATE RESOURCE GROUP @_other; CREATE ROLE @_other; ALTER ROLE @_other RESOURCE GROUP @_other; GRANT @_other TO @_new");
            assertThat(query(newUser, "SELECT pg_sleep(0.1)")).hasSize(1);
        }
    }

    @Test
    void aScanAboveTheLimitIsRefusedBeforeItRuns() throws SQLException {
        executeForGroup("""
                CREATE TABLE t PARTITIONED BY (part) AS SELECT id % 7 AS code, md5(id::text) AS hash, id % 10 AS part FROM generate_series(1, 50000) id;
                GRANT SELECT ON t TO @; ALTER RESOURCE GROUP @ SET (max_scanned_bytes = '400 kB')""");
        try (Connection user = logIn(1)) {
            assertThatThrownBy(() -> query(user, expandName("SELECT sum(length(hash)) FROM @.t")))
                    .hasFieldOrPropertyWithValue("SQLState", "53400")
                    .hasMessageContainingAll("would scan an estimated", "max_scanned_bytes = 400 kB");
            assertThat(query(user, expandName("SELECT sum(length(hash)) FROM @.t WHERE part = 1")))
                    .containsExactly("160000");
            assertThat(query(user, expandName("SELECT sum(code) FROM @.t"))).containsExactly("150003");
        }
        waitForRows(
                "SELECT attempt_count > 0, scanned_byte_count > 0 FROM system.queries WHERE resource_group = '@' AND text LIKE 'SELECT sum%' ORDER BY start_time",
                "f|f", "t|t", "t|t");
    }

    @Test
    void memoryAndTemporarySpaceAreLimited() throws SQLException {
        executeForGroup("ALTER RESOURCE GROUP @ SET (max_query_memory = '16MB', max_temporary_bytes = '1MB')");
        try (Connection user = logIn(1)) {
            assertThatThrownBy(() -> query(
                            user, "SELECT md5(id::text) FROM generate_series(1, 2000000) id ORDER BY 1 OFFSET 1999999"))
                    .hasFieldOrPropertyWithValue("SQLState", "53400")
                    .hasMessageContaining("spill files");
            assertFails(
                            user,
                            "DECLARE large CURSOR WITH HOLD FOR SELECT repeat(md5(id::text), 4) FROM generate_series(1, 400000) id",
                            "53400")
                    .hasMessageContaining("the result");
            query(user, "CREATE TEMPORARY TABLE hashes AS SELECT 'first' AS hash");
            assertFails(user, "INSERT INTO hashes SELECT md5(id::text) FROM generate_series(1, 80000) id", "53400");
            assertThat(query(user, "TABLE hashes")).containsExactly("first");
        }
    }

    /** Each result has about 26 MB, of which at most 16 MiB stay in memory. */
    @Test
    void openCursorsShareTheLimitOfTemporarySpace() throws SQLException {
        executeForGroup("ALTER RESOURCE GROUP @ SET (max_temporary_bytes = '30MB')");
        String sql =
                "DECLARE c%d CURSOR WITH HOLD FOR SELECT repeat(md5(id::text), 40) FROM generate_series(1, 20000) id";
        try (Connection user = logIn(1)) {
            query(user, sql.formatted(0));

            assertThatThrownBy(() -> {
                        for (int index = 1; index < 5; index++) {
                            query(user, sql.formatted(index));
                        }
                    })
                    .hasFieldOrPropertyWithValue("SQLState", "53400")
                    .hasMessageContaining("open cursors");
            assertThat(query(user, "FETCH 1 c0")).hasSize(1);
            query(user, "CLOSE ALL");
            query(user, sql.formatted(0));
        }
    }

    @Test
    void runningAndQueuedQueriesAreCountedOverAllCoordinators() throws Exception {
        executeForGroup("ALTER RESOURCE GROUP @ SET (max_concurrent_queries = 1, max_queued_queries = 1)");
        String counts = "SELECT running_query_count, queued_query_count FROM system.resource_groups WHERE name = '@'";
        try (ExecutorService executor = Executors.newCachedThreadPool();
                Connection first = logIn(0);
                Connection second = logIn(1);
                Connection third = logIn(0)) {
            Future<?> sleep = executor.submit(() -> assertFails(first, "SELECT pg_sleep(600)", "57014"));
            waitForRows(
                    "SELECT state FROM system.queries WHERE resource_group = '@' AND text LIKE '%pg_sleep%' AND elapsed_ms > 500",
                    "running");
            Future<List<String>> queued =
                    executor.submit(() -> query(second, "SELECT max(id) FROM generate_series(1, 42) id"));
            waitForRows(
                    "SELECT queue_reason FROM system.queries WHERE resource_group = '@' AND state = 'queued' AND queued_ms > 1500",
                    expandName("waiting for a slot under max_concurrent_queries = 1 of resource group \"@\""));
            waitForRows(counts, "1|1");
            assertFails(third, "SELECT max(id) FROM generate_series(1, 43) id", "53000");

            query(third, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'SELECT pg_sleep%'");
            sleep.get();
            assertThat(queued.get()).containsExactly("42");
        }
        waitForRows(counts, "0|0");
    }

    private void waitForRows(String sql, String... expectedRows) {
        Await.waitUntil(
                sql + " returns " + List.of(expectedRows),
                () -> query(expandName(sql)).equals(List.of(expectedRows)));
    }

    private void executeForGroup(String sql) throws SQLException {
        execute(expandName(sql));
    }

    private String expandName(String text) {
        return text.replace("@", schemaName);
    }

    private Connection logIn(int workerIndex) throws SQLException {
        return openConnection(workerIndex, Map.of("user", schemaName, "password", "secret"));
    }
}
