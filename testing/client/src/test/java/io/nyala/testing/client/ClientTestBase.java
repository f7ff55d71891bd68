package io.nyala.testing.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Gives each test a new schema, and a connection that uses it, on a three-worker cluster that all tests share. */
@ExtendWith(ClientTestBase.ClusterExtension.class)
@Timeout(120)
abstract class ClientTestBase {
    private static final AtomicInteger LAST_SCHEMA_NUMBER = new AtomicInteger();

    static LocalCluster cluster;

    String schemaName;
    Connection connection;

    record ProcessResult(int exitStatus, String output) {}

    @BeforeEach
    void createSchema() throws SQLException {
        schemaName = "schema_" + LAST_SCHEMA_NUMBER.incrementAndGet();
        connection = openConnection(0, Map.of());
        execute("CREATE SCHEMA " + schemaName);
    }

    @AfterEach
    void dropSchema() throws SQLException {
        connection.close();
        cluster.executeSql(0, "DROP SCHEMA " + schemaName + " CASCADE");
    }

    /** Connects as the administrator unless driverProperties name another user. */
    Connection openConnection(int workerIndex, Map<String, String> driverProperties) throws SQLException {
        Properties properties = new Properties();
        properties.putAll(Map.of(
                "user",
                ClusterDirectory.ADMIN_NAME,
                "password",
                cluster.getAdminPassword(),
                "currentSchema",
                schemaName));
        properties.putAll(driverProperties);
        return DriverManager.getConnection(cluster.getJdbcUrl(workerIndex), properties);
    }

    WireClient openWireClient() throws IOException {
        WireClient client = new WireClient(URI.create(cluster.getSqlUrl(0)));
        assertThat(client.logIn(ClusterDirectory.ADMIN_NAME, cluster.getAdminPassword(), "search_path", schemaName))
                .isEqualTo("Z:I");
        return client;
    }

    /** Runs each statement as its own request. */
    void execute(String... statements) throws SQLException {
        for (String sql : statements) {
            LocalCluster.executeSql(connection, sql);
        }
    }

    List<String> query(String sql) throws SQLException {
        return query(connection, sql);
    }

    /** Returns each row as its values joined by vertical bars. */
    static List<String> query(Connection target, String sql) throws SQLException {
        return LocalCluster.executeSql(target, sql).stream()
                .map(row -> String.join("|", row))
                .toList();
    }

    /** Outside a transaction, sets load_label of target to the value that it has, as a client does before a retry. */
    static Connection renewLabel(Connection target) throws SQLException {
        if (target.unwrap(BaseConnection.class).getTransactionState() == TransactionState.IDLE) {
            query(target, "SELECT set_config('load_label', current_setting('load_label'), false)");
        }
        return target;
    }

    AbstractThrowableAssert<?, ? extends Throwable> assertFails(String sql, String expectedSqlState) {
        return assertFails(connection, sql, expectedSqlState);
    }

    static AbstractThrowableAssert<?, ? extends Throwable> assertFails(
            Connection target, String sql, String expectedSqlState) {
        return assertThatThrownBy(() -> query(target, sql), "%s", sql)
                .hasFieldOrPropertyWithValue("SQLState", expectedSqlState);
    }

    /** Runs a client program with libpq's environment variables set to the first worker and this test's schema. */
    ProcessResult runClient(String input, String... command) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        URI url = URI.create(cluster.getSqlUrl(0));
        builder.environment()
                .putAll(Map.of(
                        "PGHOST",
                        url.getHost(),
                        "PGPORT",
                        Integer.toString(url.getPort()),
                        "PGUSER",
                        ClusterDirectory.ADMIN_NAME,
                        "PGPASSWORD",
                        cluster.getAdminPassword(),
                        "PGDATABASE",
                        ClusterDirectory.DATABASE_NAME,
                        "PGOPTIONS",
                        "-c search_path=" + schemaName,
                        "LC_ALL",
                        "C.UTF-8",
                        "PYTHONDONTWRITEBYTECODE",
                        "1"));
        Process process = builder.start();
        try (OutputStream processInput = process.getOutputStream()) {
            processInput.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new ProcessResult(process.waitFor(), output);
    }

    static final class ClusterExtension implements BeforeAllCallback {
        @Override
        public void beforeAll(ExtensionContext context) {
            cluster = context.getRoot()
                    .getStore(ExtensionContext.Namespace.GLOBAL)
                    .computeIfAbsent(LocalCluster.class, _ -> startCluster(), LocalCluster.class);
        }

        /** The directory is under target, so that the nodes' logs remain after a failure. */
        private static LocalCluster startCluster() {
            try {
                return LocalCluster.start(
                                Files.createTempDirectory(Path.of("target").toAbsolutePath(), "cluster"), 3)
                        .awaitFeatureLevel();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
