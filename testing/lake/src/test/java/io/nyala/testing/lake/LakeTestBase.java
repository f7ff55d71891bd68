package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** One cluster per class, and one schema and one directory of external-locations per test. */
abstract class LakeTestBase {
    @TempDir
    static Path root;

    static LocalCluster cluster;

    Connection connection;
    String schemaName;
    Path directory;

    /** @param connections the content of external-connections-file */
    static void startCluster(int workerCount, String connections, Map<String, String> extraSettings)
            throws IOException {
        Map<String, String> settings = new HashMap<>(extraSettings);
        settings.put("external-locations", "s3://lake/allowed,file://" + Files.createDirectories(root.resolve("lake")));
        settings.put(
                "external-connections-file",
                Files.writeString(root.resolve("connections"), connections).toString());
        cluster = LocalCluster.start(root.resolve("cluster"), workerCount, 1, 512L << 20, settings);
    }

    @AfterAll
    static void stopCluster() {
        if (cluster != null) {
            cluster.close();
            cluster = null;
        }
    }

    @BeforeEach
    void createSchema(TestInfo test) throws Exception {
        schemaName = "s" + Integer.toHexString(test.getDisplayName().hashCode());
        directory = Files.createDirectories(root.resolve("lake").resolve(schemaName));
        connection = cluster.openConnection(0);
        execute("CREATE SCHEMA " + schemaName);
        execute("SET search_path = " + schemaName);
    }

    @AfterEach
    void closeConnection() throws SQLException {
        connection.close();
    }

    /** Returns the notices and warnings. */
    List<String> execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return Stream.iterate(statement.getWarnings(), Objects::nonNull, SQLWarning::getNextWarning)
                    .map(SQLWarning::getMessage)
                    .toList();
        }
    }

    /** Returns the fields of each row, separated by "|". */
    List<String> queryRows(String sql) throws SQLException {
        return queryRows(connection, sql);
    }

    AbstractThrowableAssert<?, ?> assertFails(String sql, String expectedState) {
        return assertThatThrownBy(() -> execute(sql), "%s", sql)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState())
                                .as(sql + ": " + error.getMessage())
                                .isEqualTo(expectedState));
    }

    static double sumMetric(String series) {
        return cluster.getWorkerNames().stream()
                .mapToDouble(name -> cluster.readMetric(name, series))
                .sum();
    }

    /** Writes the rows of query with DuckDB. */
    static Path writeParquet(Path path, String query, String... options) throws Exception {
        Files.createDirectories(path.getParent());
        queryDuckDb("COPY (%s) TO '%s' (FORMAT parquet%s)"
                .formatted(
                        query,
                        path,
                        Arrays.stream(options).map(option -> ", " + option).collect(Collectors.joining())));
        return path;
    }

    static void editFooter(Path path, Consumer<FileMetaData> editor) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        ByteBuffer trailer = ByteBuffer.wrap(Arrays.copyOfRange(bytes, bytes.length - 8, bytes.length))
                .order(ByteOrder.LITTLE_ENDIAN);
        int footerPosition = bytes.length - 8 - trailer.getInt(0);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, footerPosition, trailer.getInt(0)));
        editor.accept(footer);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(bytes, 0, footerPosition);
        Util.writeFileMetaData(footer, output);
        output.write(trailer.putInt(0, output.size() - footerPosition).array());
        Files.write(path, output.toByteArray());
    }

    /** Copies file into the tree that the first worker imports under schemaName. */
    void copyToImportDirectory(Path file, String pathInTree) throws IOException {
        Path target = cluster.getImportDirectory(cluster.getWorkerNames().getFirst())
                .resolve(schemaName)
                .resolve(pathInTree);
        Files.createDirectories(target.getParent());
        Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING);
    }

    static List<String> queryDuckDb(String sql) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("autoinstall_known_extensions", "false");
        properties.setProperty("threads", "1");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:", properties)) {
            return queryRows(duckDb, sql);
        }
    }

    private static List<String> queryRows(Connection connection, String sql) throws SQLException {
        return LocalCluster.executeSql(connection, sql).stream()
                .map(row -> String.join("|", row))
                .toList();
    }
}
