package io.nyala.benchmark.client;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.cli.NyalaCommand;
import io.nyala.cli.connection.ConnectionOptions;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** The timed operations on one system, in a schema of their own that close drops. Each returns a count of its result. */
final class ClientPaths implements AutoCloseable {
    private static final String SCHEMA_NAME = "client_paths";
    private static final String COLUMNS =
            "(id bigint, weight numeric(12,2), region text, day date, loaded_at timestamp)";
    private static final int WIDE_COLUMN_COUNT = 20;
    private static final int TABLES_PER_TRANSACTION = 100;

    private final String url;
    private final Connection connection;
    private final CopyManager copyManager;
    private int catalogTableCount;

    ClientPaths(String url) throws SQLException {
        this.url = url;
        connection = BenchmarkCluster.disableQueryCache(ConnectionOptions.openConnection(url, "benchmark"));
        copyManager = connection.unwrap(PGConnection.class).getCopyAPI();
        execute("CREATE SCHEMA %1$s; SET search_path = %1$s; CREATE TABLE inserted %2$s"
                .formatted(SCHEMA_NAME, COLUMNS));
    }

    void createSourceTable(int rowCount) throws SQLException {
        execute("DROP TABLE IF EXISTS source; CREATE TABLE source " + COLUMNS);
        execute("""
                INSERT INTO source SELECT n, n * 7919 %% 1000000 * 0.01, 'region ' || n %% 1000, DATE '2025-01-01' + (n %% 730)::int,
                    TIMESTAMP '2025-01-01' + n * INTERVAL '1 second' FROM generate_series(1::bigint, %d) n""".formatted(rowCount));
    }

    /** Adds tables until there are tableCount. */
    void createCatalogTables(int tableCount) throws SQLException {
        String columns = IntStream.range(0, WIDE_COLUMN_COUNT)
                .mapToObj(index -> "column_" + index + " bigint")
                .collect(Collectors.joining(", "));
        executeForTables(catalogTableCount, tableCount, "CREATE TABLE wide%d (" + columns + ")");
        catalogTableCount = tableCount;
        execute("ANALYZE");
    }

    void exportSourceTable(Path path) throws SQLException, IOException {
        try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(path))) {
            copyManager.copyOut("COPY source TO STDOUT CSV HEADER", output);
        }
    }

    long connectAndClose() throws SQLException {
        ConnectionOptions.openConnection(url, "benchmark").close();
        return 1;
    }

    long countRows(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(100_000);
            return countRows(statement.executeQuery(sql));
        }
    }

    /** Reads the result in parts, which the driver does inside a transaction only. */
    long fetchRows(String sql) throws SQLException {
        connection.setAutoCommit(false);
        long rowCount = countRows(sql);
        connection.setAutoCommit(true);
        return rowCount;
    }

    long copyOut(String format) throws SQLException, IOException {
        return copyManager.copyOut("COPY source TO STDOUT (FORMAT " + format + ")", OutputStream.nullOutputStream());
    }

    long copyIn(Path csvPath) throws SQLException, IOException {
        recreateTargetTable();
        try (InputStream input = Files.newInputStream(csvPath)) {
            return copyManager.copyIn("COPY target FROM STDIN CSV HEADER", input);
        }
    }

    /** Runs nyala load in this process, which works on Nyala only. */
    long loadFile(Path csvPath) throws SQLException {
        recreateTargetTable();
        StringWriter output = new StringWriter();
        NyalaCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute("load", "--url", url, "--table", SCHEMA_NAME + ".target", csvPath.toString());
        return Long.parseLong(output.toString().split(" ", -1)[1]);
    }

    long insertSourceRows() throws SQLException {
        recreateTargetTable();
        return executeUpdate("INSERT INTO target SELECT * FROM source");
    }

    long createTableFromSource() throws SQLException {
        execute("DROP TABLE IF EXISTS target");
        return executeUpdate("CREATE TABLE target AS SELECT * FROM source");
    }

    long insertRows(int rowCount) throws SQLException {
        connection.setAutoCommit(rowCount == 1);
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO inserted VALUES (?, ?, ?, ?, ?)")) {
            for (int row = 0; row < rowCount; row++) {
                insert.setLong(1, row);
                insert.setBigDecimal(2, BigDecimal.valueOf(row, 2));
                insert.setString(3, "region " + row % 1000);
                insert.setObject(4, LocalDate.ofEpochDay(20_000 + row % 730));
                insert.setObject(5, LocalDate.ofEpochDay(20_000).atStartOfDay().plusSeconds(row));
                insert.addBatch();
            }
            return Arrays.stream(insert.executeBatch()).sum();
        } finally {
            connection.setAutoCommit(true);
        }
    }

    long defineAndDropTable() throws SQLException {
        execute("CREATE TABLE defined " + COLUMNS);
        execute("ALTER TABLE defined ADD COLUMN note text");
        execute("DROP TABLE defined");
        return 1;
    }

    long listTables() throws SQLException {
        return countRows(connection.getMetaData().getTables(null, SCHEMA_NAME, "%", new String[] {"TABLE"}));
    }

    long listColumns(String tablePattern) throws SQLException {
        return countRows(connection.getMetaData().getColumns(null, SCHEMA_NAME, tablePattern, "%"));
    }

    @Override
    public void close() throws SQLException {
        try (connection) {
            executeForTables(0, catalogTableCount, "DROP TABLE wide%d");
            execute("DROP SCHEMA " + SCHEMA_NAME + " CASCADE");
        }
    }

    /** PostgreSQL limits the locks of a transaction, and therefore its tables. */
    private void executeForTables(int startIndex, int endIndex, String template) throws SQLException {
        for (int first = startIndex; first < endIndex; first += TABLES_PER_TRANSACTION) {
            execute(IntStream.range(first, Math.min(endIndex, first + TABLES_PER_TRANSACTION))
                    .mapToObj(template::formatted)
                    .collect(Collectors.joining(";")));
        }
    }

    private void recreateTargetTable() throws SQLException {
        execute("DROP TABLE IF EXISTS target; CREATE TABLE target " + COLUMNS);
    }

    private long executeUpdate(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.executeLargeUpdate(sql);
        }
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static long countRows(ResultSet rows) throws SQLException {
        try (rows) {
            long rowCount = 0;
            while (rows.next()) {
                rowCount++;
            }
            return rowCount;
        }
    }
}
