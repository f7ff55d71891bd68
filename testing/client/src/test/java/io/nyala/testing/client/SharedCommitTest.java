package io.nyala.testing.client;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction that can share its commit has the outcome that it would have by itself. */
class SharedCommitTest extends ClientTestBase {
    private static final int WRITER_COUNT = 4;
    private static final String UPSERT =
            "INSERT INTO t (id, owner) VALUES (%d, current_user) ON CONFLICT (id) DO UPDATE SET owner = excluded.owner";

    private final List<Connection> writers = new ArrayList<>();

    @BeforeEach
    void beginTransactions() throws SQLException {
        execute("""
                CREATE TABLE t (id integer PRIMARY KEY, owner text, note text); CREATE USER @ PASSWORD 'secret';
                CREATE ROLE @_group; GRANT @_group TO @; GRANT ALL ON SCHEMA @ TO PUBLIC; GRANT ALL ON t TO @_group""".replace("@", schemaName));
        while (writers.size() < WRITER_COUNT) {
            writers.add(openConnection(0, Map.of("user", schemaName, "password", "secret")));
        }
        executeOnWriters("BEGIN");
    }

    @AfterEach
    void closeWriters() throws SQLException {
        for (Connection writer : writers) {
            writer.close();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "SELECT 1,00000,4",
        "REVOKE ALL ON t FROM @_group,40001,0",
        "REVOKE @_group FROM @,40001,0",
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (owner = current_user),42501,0"
    })
    void anUpsertNeedsItsRightsAtTheCommit(String change, String expectedSqlState, String expectedRowCount)
            throws Exception {
        executeOnWriters(UPSERT);
        execute(change.replace("@", schemaName));
        assertThat(commitConcurrently()).containsOnly(expectedSqlState);
        assertThat(query("SELECT count(owner) FROM t")).containsExactly(expectedRowCount);
    }

    @Test
    void anInsertVerifiesASkippedObject() throws Exception {
        executeOnWriters("DROP TABLE IF EXISTS other; INSERT INTO t VALUES (100 + %d)");
        execute("CREATE TABLE other (id integer)");
        assertThat(commitConcurrently()).containsOnly("40001");
    }

    @Test
    void anInsertFailsIfTheNamesThatItsTransactionReadWereSwapped() throws Exception {
        executeOnWriters("TABLE t");
        execute("ALTER TABLE t RENAME owner TO x; ALTER TABLE t RENAME note TO owner; ALTER TABLE t RENAME x TO note");
        executeOnWriters("INSERT INTO t (id, note) VALUES (100 + %d, 'read')");
        assertThat(commitConcurrently()).containsOnly("40001");
    }

    /** @param format receives the index of the writer */
    private void executeOnWriters(String format) throws SQLException {
        for (int index = 0; index < WRITER_COUNT; index++) {
            query(writers.get(index), format.formatted(index));
        }
    }

    /** Returns each writer's SQLSTATE. Until all have started, a transaction that inserts their indexes holds the key lock. */
    private List<String> commitConcurrently() throws Exception {
        execute("BEGIN; INSERT INTO t (id) SELECT * FROM generate_series(0, %d) ON CONFLICT DO NOTHING"
                .formatted(WRITER_COUNT - 1));
        List<FutureTask<String>> commits = writers.stream()
                .map(writer -> new FutureTask<>(() -> tryCommit(writer)))
                .toList();
        commits.forEach(Thread::startVirtualThread);
        waitUntil(
                "every commit has started",
                () -> commits.stream().filter(FutureTask::isDone).count()
                                + query("SELECT 1 FROM system.queries WHERE state = 'running' AND user_name = '"
                                                + schemaName + "'")
                                        .size()
                        >= WRITER_COUNT);
        execute("COMMIT");
        List<String> sqlStates = new ArrayList<>();
        for (FutureTask<String> commit : commits) {
            sqlStates.add(commit.get());
        }
        return sqlStates;
    }

    private static String tryCommit(Connection writer) {
        try {
            query(writer, "COMMIT");
            return "00000";
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }
}
