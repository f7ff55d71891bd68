package io.nyala.testing.client;

import static io.nyala.testing.client.WireClient.encodeMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As in PostgreSQL, the portal of a query takes its snapshot at Bind, and any other portal at its first Execute. */
class PortalSnapshotTest extends ClientTestBase {
    private WireClient client;

    @BeforeEach
    void beginTransaction() throws IOException, SQLException {
        execute("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1), (2)");
        client = openWireClient();
        sendQuery("BEGIN; PREPARE all_ids AS TABLE t");
    }

    @AfterEach
    void closeClient() throws IOException {
        client.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM t", "INSERT INTO t SELECT 4", "SAVEPOINT s; UPDATE t SET id = 9"})
    void queryDoesNotSeeLaterWritesOfItsTransaction(String laterSql) throws IOException {
        sendQuery("INSERT INTO t VALUES (3)");
        bindPortal("TABLE t");
        sendQuery(laterSql);

        assertThat(executePortal()).containsExactlyInAnyOrder("1", "2", "3");
    }

    @Test
    void queryDoesNotSeeLaterCommits() throws IOException, SQLException {
        bindPortal("TABLE t");
        execute("INSERT INTO t VALUES (3)");

        assertThat(executePortal()).containsExactlyInAnyOrder("1", "2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM t RETURNING id", "EXECUTE all_ids"})
    void otherStatementSeesTheWritesAfterItsDescription(String sql) throws IOException, SQLException {
        bindPortal(sql);
        sendPipeline(encodeMessage('D', 'P', "p"));
        execute("INSERT INTO t VALUES (3)");
        sendQuery("INSERT INTO t VALUES (4)");

        assertThat(executePortal()).containsExactlyInAnyOrder("1", "2", "3", "4");
    }

    @Test
    void otherStatementFailsIfItsColumnsHaveChangedAfterItsDescription() throws IOException, SQLException {
        bindPortal("DELETE FROM t RETURNING *");
        sendPipeline(encodeMessage('D', 'P', "p"));
        execute("ALTER TABLE t ADD note text");

        client.sendBytes(encodeMessage('E', "p", 0), encodeMessage('S'));

        assertThat(client.readSummaries('Z')).containsExactly("E:0A000", "Z:E");
    }

    private void bindPortal(String sql) throws IOException {
        sendPipeline(encodeMessage('P', "", sql, (short) 0), encodeMessage('B', "p", "", new byte[6]));
    }

    private List<String> executePortal() throws IOException {
        return sendPipeline(encodeMessage('E', "p", 0));
    }

    private void sendQuery(String sql) throws IOException {
        client.sendBytes(encodeMessage('Q', sql));
        assertThat(client.readSummaries('Z')).endsWith("Z:T");
    }

    /** Returns the values of the only result column. */
    private List<String> sendPipeline(byte[]... messages) throws IOException {
        client.sendBytes(messages);
        client.sendBytes(encodeMessage('S'));
        List<WireClient.Message> responses = client.readMessages('Z');
        assertThat(responses.stream().map(WireClient.Message::getSummary)).endsWith("Z:T");
        return responses.stream()
                .filter(response -> response.type() == 'D')
                .map(row -> new String(row.body(), 6, row.body().length - 6, UTF_8))
                .toList();
    }
}
