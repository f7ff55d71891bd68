package io.nyala.testing.client;

import static io.nyala.testing.client.WireClient.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.testing.harness.Await;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bugs of overwrites, locks, buffered rows and savepoints. */
class KnownTransactionBugsTest extends ClientTestBase {
    @Test
    void overwriteKeepsThePartitionToWhichItsValueRounds() throws SQLException {
        execute(
                "CREATE TABLE fees (amount int, rate numeric(4,1)) PARTITIONED BY (rate)",
                "INSERT INTO fees VALUES (1, 0.3), (2, 0.2)");

        Throwable error = catchThrowable(() ->
                execute("INSERT OVERWRITE fees PARTITION (rate = 0.25) SELECT amount FROM fees WHERE rate = 0.25"));

        assertThat(query("SELECT amount FROM fees"))
                .as("the rows of the partitions that the statement does not name")
                .containsExactlyInAnyOrder("1", "2");
        assertThat(error).hasFieldOrPropertyWithValue("SQLState", "22023");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientThatIsSilentWithinARequestLosesItsLocks(boolean isCopying) throws IOException, SQLException {
        execute("CREATE TABLE counters AS SELECT 1 AS n", "SET lock_timeout = '8s'");
        try (WireClient holder = openWireClient()) {
            holder.sendBytes(encodeMessage('Q', "SET idle_lock_timeout = '1ms'; BEGIN; UPDATE counters SET n = 2"));
            assertThat(holder.readSummaries('Z')).endsWith("C:UPDATE 1", "Z:T");
            if (isCopying) {
                holder.sendBytes(encodeMessage('Q', "COPY counters FROM STDIN"));
                holder.readMessages('G');
            } else {
                holder.sendBytes(
                        encodeMessage('P', "", "SELECT 1", (short) 0),
                        encodeMessage('B', "", "", (short) 0, (short) 0, (short) 0),
                        encodeMessage('E', "", 0),
                        encodeMessage('H'));
                assertThat(holder.readSummaries('C')).endsWith("C:SELECT 1");
            }

            assertThatCode(() -> execute("UPDATE counters SET n = 3"))
                    .as("the UPDATE that waits for a silent client")
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void insertAfterAnUpsertSucceedsBesideAddColumn() throws SQLException {
        execute("CREATE TABLE parcels (id int PRIMARY KEY, kg int)", "INSERT INTO parcels VALUES (1, 1)");
        String insertSql = "INSERT INTO " + schemaName + ".parcels VALUES (3, 3)";
        try (Connection holder = openConnection(0, Map.of());
                Connection writer = openConnection(0, Map.of())) {
            query(holder, "BEGIN; INSERT INTO parcels VALUES (2, 2) ON CONFLICT DO NOTHING");
            query(writer, "BEGIN; INSERT INTO parcels VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET kg = excluded.kg");
            Future<List<String>> insertion = startQuery(writer, insertSql);
            Await.waitUntil(
                    "the INSERT has taken its snapshot",
                    () -> !query("SELECT 1 FROM system.queries WHERE metadata_version > 0 AND text = '" + insertSql
                                    + "'")
                            .isEmpty());

            execute("ALTER TABLE parcels ADD COLUMN note text");
            query(holder, "COMMIT");

            assertThatCode(insertion::get)
                    .as("the INSERT that follows a buffered upsert")
                    .doesNotThrowAnyException();
            query(writer, "COMMIT");
        }
        assertThat(query("SELECT id, kg FROM parcels")).containsExactlyInAnyOrder("1|5", "2|2", "3|3");
    }

    @Test
    void readCommittedSeesNewRowsAfterRollbackOfAnIsolationLevel() throws SQLException {
        execute("CREATE TABLE parcels (id int)", "BEGIN", "SAVEPOINT nested");
        Throwable error =
                catchThrowable(() -> execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "TABLE parcels"));
        execute("ROLLBACK TO nested");
        cluster.executeSql(1, "INSERT INTO " + schemaName + ".parcels VALUES (1)");

        assertThat(query("SHOW transaction_isolation")).containsExactly("read committed");
        assertThat(query("TABLE parcels"))
                .as("the rows that READ COMMITTED sees after ROLLBACK TO")
                .containsExactly("1");
        assertThat(error).hasFieldOrPropertyWithValue("SQLState", "25001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER note TYPE varchar(9)", "RENAME note TO remark", "DROP COLUMN note"})
    void bufferedUpsertCommitsAfterAChangeOfAnotherColumn(String action) throws SQLException {
        execute(
                "CREATE TABLE parcels (id int PRIMARY KEY, kg int, note varchar(5))",
                "INSERT INTO parcels VALUES (1, 1)",
                "BEGIN",
                "INSERT INTO parcels (id, kg) VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET kg = excluded.kg");

        cluster.executeSql(1, "ALTER TABLE " + schemaName + ".parcels " + action);

        assertThatCode(() -> execute("COMMIT"))
                .as("the COMMIT of an upsert that does not name the altered column")
                .doesNotThrowAnyException();
        assertThat(query("SELECT id, kg FROM parcels")).containsExactly("1|5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP note | 1,5 2,6
            DROP note, ADD note text | 1,5,null 2,6,null
            DROP day | 40001
            RENAME kg TO pounds | 40001
            """)
    void bufferedUpsertFindsItsColumnsOrFails(String action, String expectedOutcome) throws SQLException {
        execute(
                "CREATE TABLE parcels (note text, id int PRIMARY KEY, day int, kg int); INSERT INTO parcels VALUES ('a', 1, 1, 1)",
                "BEGIN",
                "INSERT INTO parcels (id, day, kg) VALUES (1, 1, 5), (2, 1, 6) ON CONFLICT (id) DO UPDATE SET kg = excluded.kg");

        cluster.executeSql(1, "ALTER TABLE " + schemaName + ".parcels " + action);

        if (expectedOutcome.equals("40001")) {
            assertFails("COMMIT", expectedOutcome);
        } else {
            execute("COMMIT", "ALTER TABLE parcels DROP day");
            assertThat(query("TABLE parcels"))
                    .containsExactlyInAnyOrder(expectedOutcome.replace(',', '|').split(" ", -1));
        }
    }

    private static Future<List<String>> startQuery(Connection target, String sql) {
        FutureTask<List<String>> task = new FutureTask<>(() -> query(target, sql));
        Thread.startVirtualThread(task);
        return task;
    }
}
