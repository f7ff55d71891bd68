package io.nyala.testing.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoginTest extends ClientTestBase {
    /** A mapped space, characters that Unicode 3.2 lacks, an empty result, mixed directions, and plain normalization. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "x\u200By",
                "\u2151x",
                "\u1D2Ex",
                "\u00AD\u00AD",
                "\u2136x",
                "\u05D0\u00A0x",
                "\uFB01\u00A0e\u0301",
                "\u00AA\u0007",
                "\u0340\u00AA"
            })
    void psqlLogsInWithEveryAcceptedPassword(String password) throws Exception {
        execute("CREATE USER " + schemaName + " PASSWORD '" + password + "'");
        assertThat(logInWithPsql(password)).isEqualTo(new ProcessResult(0, schemaName + "\n"));
    }

    @Test
    void psqlChangesAPassword() throws Exception {
        execute("CREATE USER " + schemaName);
        // Without a controlling terminal, psql reads the password from its input.
        runClient(
                "new secret\nnew secret\n",
                "setsid",
                "--wait",
                "psql",
                "--no-psqlrc",
                "-c",
                "\\password " + schemaName);
        assertThat(logInWithPsql("new secret").exitStatus()).isZero();
    }

    @Test
    void refusesAnMd5Hash() {
        assertFails("CREATE USER " + schemaName + " PASSWORD 'md5" + "0a".repeat(16) + "'", "0A000");
    }

    @Test
    void refusesAnOversizedVerifier() throws SQLException {
        String key = "A".repeat(43) + "=";
        String statement = "CREATE USER " + schemaName + " PASSWORD 'SCRAM-SHA-256$%d:%s$" + key + ":" + key + "'";
        assertFails(statement.formatted(4096, "c2Fs".repeat(2000)), "54000").hasMessageNotContaining("c2Fs");
        assertFails(statement.formatted(1_000_001, "c2Fs"), "54000");
        assertFails(statement.formatted(1_000_000_000, "c2Fs"), "54000");
        execute(statement.formatted(600_000, "c2Fs".repeat(32)));
    }

    @Test
    void resetAllKeepsTheRole() throws SQLException {
        execute("CREATE ROLE " + schemaName, "SET ROLE " + schemaName, "RESET ALL");
        assertThat(query("SELECT current_user")).containsExactly(schemaName);
        execute("DISCARD ALL");
        assertThat(query("SELECT current_user")).containsExactly("admin");
    }

    @Test
    void droppedRoleCannotFetchFromItsCursor() throws SQLException {
        execute("CREATE USER " + schemaName + " PASSWORD 'secret'");
        try (Connection user = openConnection(0, Map.of("user", schemaName, "password", "secret"))) {
            query(user, "DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 3)");
            assertThat(query(user, "FETCH c")).containsExactly("1");
            execute("DROP ROLE " + schemaName);
            assertThatThrownBy(() -> query(user, "FETCH c")).isInstanceOf(SQLException.class);
        }
    }

    @Test
    void droppedRoleCannotResumeItsPortal() throws SQLException {
        execute("CREATE USER " + schemaName + " PASSWORD 'secret'");
        try (Connection user = openConnection(0, Map.of("user", schemaName, "password", "secret"));
                Statement statement = user.createStatement()) {
            user.setAutoCommit(false);
            statement.setFetchSize(1);
            ResultSet rows = statement.executeQuery("SELECT generate_series(1, 3)");
            assertThat(rows.next()).isTrue();
            execute("DROP ROLE " + schemaName);
            assertThatThrownBy(rows::next).isInstanceOf(SQLException.class);
        }
    }

    @Test
    void uncommittedRoleFetchesFromItsCursor() throws SQLException {
        execute("BEGIN", "CREATE ROLE " + schemaName, "SET ROLE " + schemaName, "DECLARE c CURSOR FOR SELECT 1");
        assertThat(query("FETCH c")).containsExactly("1");
        execute("ROLLBACK");
    }

    @Test
    void onlyASuperuserTestsALabelOfADroppedTable() throws SQLException {
        execute("CREATE TABLE t (n int)", "CREATE ROLE " + schemaName);
        String sql = "SELECT has_load_label(%s::oid, 'monday')"
                .formatted(query("SELECT 't'::regclass::oid").getFirst());
        execute("DROP TABLE t");
        assertThat(query(sql)).containsExactly("f");
        assertFails("SET ROLE " + schemaName + "; " + sql, "42501");
    }

    @Test
    void testingALoadLabelNeedsAPrivilegeOnTheTable() throws SQLException {
        String sql = "SELECT has_load_label('t', 'monday')";
        execute(
                "CREATE TABLE t (n int)",
                "CREATE ROLE " + schemaName,
                "GRANT USAGE ON SCHEMA %1$s TO %1$s".formatted(schemaName));
        assertFails("SET ROLE " + schemaName + "; " + sql, "42501");
        execute("RESET ROLE", "GRANT INSERT ON t TO " + schemaName, "SET ROLE " + schemaName);
        assertThat(query(sql)).containsExactly("f");
    }

    @Test
    void workersSendOneSaltForAnUnknownUser() throws IOException {
        assertThat(readSalt(0, "absent"))
                .isEqualTo(readSalt(1, "absent"))
                .isNotEqualTo(readSalt(0, "also absent"))
                .hasSameSizeAs(readSalt(0, "admin"));
    }

    @Test
    void newPasswordCheckedAgainstAStaleVerifierGetsARetryableError() throws IOException, SQLException {
        execute("CREATE USER " + schemaName + " PASSWORD 'old'");
        try (WireClient client = new WireClient(URI.create(cluster.getSqlUrl(1)))) {
            String serverFirst = client.startScramExchange(schemaName);
            execute("ALTER USER " + schemaName + " PASSWORD 'new'");

            assertThat(client.finishScramExchange(serverFirst, "new")).isEqualTo("E:57P03");
        }
    }

    @Test
    void delaysRepeatedFailuresOfAnUnknownUser() {
        long startNanos = System.nanoTime();
        for (int index = 0; index < 5; index++) {
            assertThatThrownBy(() -> openConnection(0, Map.of("user", schemaName)))
                    .hasFieldOrPropertyWithValue("SQLState", "28P01");
        }
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(750));
    }

    @Test
    void roleCreatedAgainSeesNoStatementOfTheDroppedOne() throws SQLException {
        String listQuery = "SELECT count(*) FROM system.queries WHERE text = 'SELECT 4711'";
        Map<String, String> login = Map.of("user", schemaName, "password", "secret");
        execute("CREATE USER " + schemaName + " PASSWORD 'secret'");
        try (Connection user = openConnection(1, login)) {
            query(user, "SELECT 4711");
            assertThat(query(user, listQuery)).containsExactly("1");
        }
        execute("DROP ROLE " + schemaName, "CREATE USER " + schemaName + " PASSWORD 'secret'");
        try (Connection user = openConnection(2, login)) {
            assertThat(query(user, listQuery)).containsExactly("0");
        }
    }

    private ProcessResult logInWithPsql(String password) throws IOException, InterruptedException {
        String encodedPassword = URLEncoder.encode(password, UTF_8).replace("+", "%20");
        return runClient(
                "",
                "psql",
                "-XAt",
                "-c",
                "SELECT current_user",
                "postgresql:///?user=" + schemaName + "&password=" + encodedPassword);
    }

    private static String readSalt(int workerIndex, String userName) throws IOException {
        try (WireClient client = new WireClient(URI.create(cluster.getSqlUrl(workerIndex)))) {
            return client.startScramExchange(userName).split(",", -1)[1];
        }
    }
}
