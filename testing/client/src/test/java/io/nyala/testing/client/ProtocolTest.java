package io.nyala.testing.client;

import static io.nyala.testing.client.WireClient.encodeFields;
import static io.nyala.testing.client.WireClient.encodeMessage;
import static io.nyala.testing.client.WireClient.encodeStartup;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.cluster.ClusterDirectory;
import java.io.IOException;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtocolTest extends ClientTestBase {
    private static final byte[] SYNC = encodeMessage('S');
    private static final short NONE = 0;

    private WireClient client;

    @BeforeEach
    void logIn() throws IOException {
        client = openWireClient();
    }

    @AfterEach
    void closeClient() throws IOException {
        client.close();
    }

    @Test
    void answersTextWithoutAStatement() throws IOException {
        client.sendBytes(
                encodeMessage('Q', " ; -- ping"),
                encodeParse(""),
                encodeBind(""),
                encodeMessage('D', 'P', ""),
                encodeExecute("", 0),
                SYNC);

        assertThat(client.readSummaries('Z')).containsExactly("I", "Z:I");
        assertThat(client.readSummaries('Z')).containsExactly("1", "2", "n", "I", "Z:I");
    }

    @Test
    void sendsExactTagsForEachStatementOfAMessage() throws IOException {
        client.sendBytes(
                encodeMessage(
                        'Q',
                        "BEGIN; CREATE TABLE t AS SELECT 1 AS n; INSERT INTO t VALUES (2), (3); SET application_name = 'a'; SELECT n FROM t WHERE n > 2"));

        assertThat(client.readSummaries('Z'))
                .containsExactly("C:BEGIN", "C:SELECT 1", "C:INSERT 0 2", "C:SET", "T", "D", "C:SELECT 1", "S", "Z:T");
    }

    @Test
    void errorDiscardsThePipelineUntilSyncAndRollsItBack() throws IOException, SQLException {
        execute("CREATE TABLE t (n int)");

        client.sendBytes(
                encodeParse("INSERT INTO t VALUES (1)"),
                encodeBind(""),
                encodeExecute("", 0),
                encodeParse("SELECT 1 / 0"),
                encodeBind(""),
                encodeExecute("", 0),
                encodeParse("INSERT INTO t VALUES (2)"),
                encodeBind(""),
                encodeExecute("", 0),
                SYNC);

        assertThat(client.readSummaries('Z')).containsExactly("1", "2", "C:INSERT 0 1", "1", "2", "E:22012", "Z:I");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");
    }

    @Test
    void flushDeliversRowsOfASuspendedPortal() throws IOException {
        client.sendBytes(
                encodeParse("SELECT * FROM generate_series(1, 3)"),
                encodeBind("p"),
                encodeExecute("p", 2),
                encodeMessage('H'));
        assertThat(client.readSummaries('s')).containsExactly("1", "2", "D", "D", "s");

        client.sendBytes(encodeExecute("p", 2), SYNC, encodeExecute("p", 2), SYNC);

        assertThat(client.readSummaries('Z')).containsExactly("D", "C:SELECT 1", "Z:I");
        assertThat(client.readSummaries('Z')).containsExactly("E:34000", "Z:I");
    }

    @Test
    void executingAPortalAgainDoesNotRepeatItsWrite() throws IOException, SQLException {
        execute("CREATE TABLE t (n int)");

        client.sendBytes(
                encodeParse("INSERT INTO t VALUES (1)"),
                encodeBind("p"),
                encodeExecute("p", 0),
                encodeExecute("p", 0),
                SYNC);

        assertThat(client.readSummaries('Z')).containsExactly("1", "2", "C:INSERT 0 1", "E:55000", "Z:I");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");
    }

    @Test
    void theUnnamedStatementSurvivesANamedOneAndReportsItsErrorsWithoutABind() throws IOException {
        client.sendBytes(
                encodeParse("SELECT 1"),
                encodeMessage('P', "named", "SELECT 2", NONE),
                encodeBind(""),
                encodeExecute("", 0),
                SYNC);
        assertThat(client.readSummaries('Z')).containsExactly("1", "1", "2", "D", "C:SELECT 1", "Z:I");
        client.sendBytes(encodeParse("SELECT absent"), SYNC);
        assertThat(client.readSummaries('Z')).containsExactly("E:42703", "Z:I");
    }

    @Test
    void aFailedTransactionRefusesParseBindAndDescribe() throws IOException {
        client.sendBytes(encodeMessage('Q', "PREPARE named AS SELECT 1; BEGIN; SELECT absent"));
        assertThat(client.readSummaries('Z')).endsWith("Z:E");
        for (byte[] message : List.of(
                encodeParse("SELECT 1"),
                encodeMessage('B', "", "named", NONE, NONE, NONE),
                encodeMessage('D', 'S', "named"))) {
            client.sendBytes(message, SYNC);
            assertThat(client.readSummaries('Z')).containsExactly("E:25P02", "Z:E");
        }
        client.sendBytes(encodeParse("ROLLBACK"), encodeBind(""), encodeExecute("", 0), SYNC);
        assertThat(client.readSummaries('Z')).containsExactly("1", "2", "C:ROLLBACK", "Z:I");
    }

    @Test
    void aRollbackToASavepointClosesOnlyLaterCursors() throws IOException {
        client.sendBytes(
                encodeMessage(
                        'Q',
                        "BEGIN; DECLARE a CURSOR FOR SELECT 1; SAVEPOINT s; DECLARE b CURSOR FOR SELECT 1; ROLLBACK TO s; FETCH a; FETCH b"));
        assertThat(client.readSummaries('Z')).endsWith("C:FETCH 1", "E:34000", "Z:E");
    }

    @Test
    void acceptsTheResetQueryOfAsyncpgPools() throws IOException {
        client.sendBytes(encodeMessage('Q', "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;"));
        assertThat(client.readSummaries('Z'))
                .containsExactly("T", "D", "C:SELECT 1", "C:CLOSE CURSOR ALL", "C:UNLISTEN", "C:RESET", "Z:I");
    }

    @Test
    void statementsOfOneMessageShareTheirTimestamp() throws IOException {
        client.sendBytes(encodeMessage('Q', "SELECT pg_sleep(0.01); SELECT WHERE now() = statement_timestamp()"));
        assertThat(client.readSummaries('Z')).endsWith("D", "C:SELECT 1", "Z:I");
    }

    /** psycopg and pg-cursor expect no error after the last command tag, except from a deferred constraint. */
    @ParameterizedTest
    @CsvSource({"H, 1", "H, 2", "S, 1", "S, 2"})
    void duplicateKeyReplacesTheLastTagBeforeFlushOrSync(char messageType, int id) throws IOException, SQLException {
        execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        client.sendBytes(
                encodeParse("INSERT INTO t VALUES (2)"), encodeBind(""), encodeExecute("", 0), encodeMessage('H'));
        assertThat(client.readSummaries('C')).containsExactly("1", "2", "C:INSERT 0 1");

        client.sendBytes(encodeParse("INSERT INTO t VALUES (" + id + ")"), encodeBind(""), encodeExecute("", 0));
        client.sendBytes(messageType == 'H' ? encodeMessage('H') : new byte[0], SYNC);

        assertThat(client.readSummaries('Z')).containsExactly("1", "2", "E:23505", "Z:I");
        assertThat(query("TABLE t")).containsExactly("1");
    }

    @Test
    void beginChecksTheKeysOfEarlierInserts() throws IOException, SQLException {
        execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
        client.sendBytes(encodeMessage('Q', "INSERT INTO t VALUES (1); BEGIN"));
        assertThat(client.readSummaries('Z')).endsWith("E:23505", "Z:I");

        client.sendBytes(encodeMessage('Q', "INSERT INTO t VALUES (2); BEGIN; SAVEPOINT s"));
        assertThat(client.readSummaries('Z')).containsExactly("C:INSERT 0 1", "C:BEGIN", "C:SAVEPOINT", "Z:T");
        client.sendBytes(encodeMessage('Q', "INSERT INTO t VALUES (2)"));
        assertThat(client.readSummaries('Z')).containsExactly("E:23505", "Z:E");
        client.sendBytes(encodeMessage('Q', "ROLLBACK TO s; INSERT INTO t VALUES (3); COMMIT"));
        assertThat(client.readSummaries('Z')).endsWith("C:COMMIT", "Z:I");

        assertThat(query("SELECT id FROM t ORDER BY id")).containsExactly("1", "2", "3");
    }

    @Test
    void requestsBeforeTerminateComplete() throws IOException, SQLException {
        execute("CREATE TABLE t (n int)");
        client.sendBytes(encodeMessage('Q', "SELECT pg_sleep(0.3); INSERT INTO t VALUES (1)"), encodeMessage('X'));
        client.shutdownOutput();
        assertThat(client.readSummaries('Z')).endsWith("C:INSERT 0 1", "Z:I");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("1");
    }

    @Test
    void aDisconnectCancelsAStatementThatTheSessionReadItself() throws IOException {
        for (int count = 0; count < 5; count++) {
            client.sendBytes(encodeMessage('Q', "SELECT 1"));
            assertThat(client.readSummaries('Z')).endsWith("Z:I");
        }
        client.sendBytes(encodeMessage('Q', "SELECT pg_sleep(3600)"));
        client.shutdownOutput();
        assertThat(client.readSummaries('Z')).contains("E:08006");
    }

    @Test
    void terminateDuringCopyEndsTheConnection() throws IOException {
        client.sendBytes(encodeMessage('Q', "CREATE TABLE t (n int); COPY t FROM STDIN"), encodeMessage('X'));
        assertThat(client.readSummaries('?')).endsWith("G", "E:08P01", "Z:I", "E:08006");
    }

    @Test
    void anUnknownMessageTypeEndsTheConnectionAlsoAfterAnError() throws IOException {
        client.sendBytes(encodeExecute("absent", 0), encodeMessage('!'), SYNC);
        assertThat(client.readSummaries('Z')).containsExactly("E:34000", "E:08P01");
    }

    @Test
    void acceptsCustomSettingsAndASaslExchangeWithoutAnInitialResponse() throws IOException {
        assertThat(tryLogin("options", "-c app.tenant=7", "replication", "false"))
                .isEqualTo("Z:I");

        try (WireClient other = new WireClient(URI.create(cluster.getSqlUrl(0)))) {
            other.sendBytes(
                    encodeStartup(WireClient.PROTOCOL_VERSION, "user", "admin", ""),
                    encodeMessage('p', "SCRAM-SHA-256", -1),
                    encodeMessage('p', "n,,n=,r=nonce".getBytes(UTF_8)),
                    encodeMessage('X'));
            assertThat(other.readSummaries('Z')).containsExactly("R", "R", "R", "E:08P01");
        }
    }

    @Test
    void timeoutEndsACopyThatWaitsForData() throws IOException {
        client.sendBytes(encodeMessage('Q', "CREATE TABLE t (n int); SET statement_timeout = 200; COPY t FROM STDIN"));
        assertThat(client.readSummaries('Z')).containsExactly("C:CREATE TABLE", "C:SET", "G", "E:57014", "Z:I");

        client.sendBytes(encodeMessage('d', "1\n".getBytes(UTF_8)), encodeMessage('c'), encodeMessage('Q', "SELECT 1"));

        assertThat(client.readSummaries('Z')).containsExactly("T", "D", "C:SELECT 1", "Z:I");
    }

    @Test
    void refusesInvalidTextAndParameters() throws IOException {
        client.sendBytes(encodeMessage('Q', new byte[] {'\'', (byte) 0xC3, '\'', 0}));
        assertThat(client.readSummaries('Z')).containsExactly("E:22021", "Z:I");

        client.sendBytes(encodeParse("SELECT $1::int"), encodeBind(""), SYNC);
        assertThat(client.readSummaries('Z')).containsExactly("1", "E:08P01", "Z:I");

        client.sendBytes(encodeMessage('B', "", "", (short) 1, (short) 1, (short) 1, 3, new byte[3], NONE), SYNC);
        assertThat(client.readSummaries('Z')).containsExactly("E:22P03", "Z:I");
    }

    @Test
    void refusesAnOversizedMessageBeforeItsBodyArrives() throws IOException {
        client.sendBytes(encodeFields('Q', 1 << 30));

        assertThat(client.readSummaries('Z')).containsExactly("E:54000");
    }

    @Test
    void refusesUnknownDatabasesSettingsAndProtocols() throws IOException {
        assertThat(tryLogin("database", "absent")).isEqualTo("E:3D000");
        assertThat(tryLogin("absent", "1")).isEqualTo("E:42704");
        assertThat(tryLogin("TimeZone", "Mars/Olympus")).isEqualTo("E:22023");
        try (WireClient other = new WireClient(URI.create(cluster.getSqlUrl(0)))) {
            other.sendBytes(encodeStartup(2 << 16, "user", "admin", ""));
            assertThat(other.readSummaries('Z')).containsExactly("E:0A000");
        }
    }

    @Test
    void negotiatesANewerMinorVersionDownAndRunsNothingBeforeAuthentication() throws IOException {
        try (WireClient other = new WireClient(URI.create(cluster.getSqlUrl(0)))) {
            other.sendBytes(
                    encodeStartup(WireClient.PROTOCOL_VERSION + 2, "user", "admin", ""),
                    encodeMessage('Q', "SELECT 1"));

            assertThat(other.readSummaries('Z')).containsExactly("v", "R", "E:08P01");
        }
    }

    private static String tryLogin(String... parameters) throws IOException {
        try (WireClient other = new WireClient(URI.create(cluster.getSqlUrl(0)))) {
            return other.logIn(ClusterDirectory.ADMIN_NAME, cluster.getAdminPassword(), parameters);
        }
    }

    private static byte[] encodeParse(String sql) {
        return encodeMessage('P', "", sql, NONE);
    }

    private static byte[] encodeBind(String portalName) {
        return encodeMessage('B', portalName, "", NONE, NONE, NONE);
    }

    private static byte[] encodeExecute(String portalName, int maxRowCount) {
        return encodeMessage('E', portalName, maxRowCount);
    }
}
