package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.nyala.testing.harness.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

@Timeout(300)
class UploadMemoryTest {
    /** The readers of 16,000 fields take about 27 MB. A scan charges them to its query, so that few such scans run at once. */
    @Test
    void readersOfAParquetUploadAreCharged(@TempDir Path directory) throws Exception {
        String type = createStructType(10, createStructType(1600, "int"));
        try (LocalCluster cluster = LocalCluster.start(directory, 1, 1);
                Connection admin = cluster.openConnection(0)) {
            LocalCluster.executeSql(admin, """
                    CREATE TABLE fields (v %s);
                    INSERT INTO fields VALUES (NULL);
                    CREATE ROLE loader LOGIN PASSWORD 'secret';
                    GRANT SELECT, INSERT ON fields TO loader;
                    ALTER ROLE loader SET max_query_memory = '16MB'""".formatted(type));
            ByteArrayOutputStream file = new ByteArrayOutputStream();
            getCopyManager(admin).copyOut("COPY fields TO STDOUT (FORMAT parquet)", file);

            try (Connection loader = DriverManager.getConnection(cluster.getJdbcUrl(0), "loader", "secret")) {
                assertThat((Throwable) catchThrowableOfType(
                                SQLException.class, () -> LocalCluster.executeSql(loader, "SELECT v FROM fields")))
                        .as("the error of a scan")
                        .hasFieldOrPropertyWithValue("SQLState", "53200");
                SQLException error = catchThrowableOfType(
                        SQLException.class,
                        () -> getCopyManager(loader)
                                .copyIn(
                                        "COPY fields FROM STDIN (FORMAT parquet)",
                                        new ByteArrayInputStream(file.toByteArray())));
                assertThat((Throwable) error)
                        .as("the error of a COPY whose readers exceed max_query_memory")
                        .hasFieldOrPropertyWithValue("SQLState", "53200");
            }
        }
    }

    /** Each statement alone takes about half of the heap. */
    @Test
    void concurrentLoadsOfAVeryLargeStructFitASmallHeap(@TempDir Path directory) throws Exception {
        List<String> statements = List.of(
                "COPY fields FROM STDIN (FORMAT parquet)",
                "ALTER TABLE fields IMPORT FILES FROM 'a.parquet'",
                "INSERT INTO fields SELECT NULL FROM generate_series(1, 1)");
        int loadCount = 18;
        try (LocalCluster cluster = LocalCluster.start(directory, 1, 1, 600L << 20, Map.of());
                Connection admin = cluster.openConnection(0);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            LocalCluster.executeSql(
                    admin,
                    "CREATE TABLE fields (v %s); INSERT INTO fields VALUES (NULL)"
                            .formatted(createStructType(62, createStructType(1600, "int"))));
            ByteArrayOutputStream file = new ByteArrayOutputStream();
            getCopyManager(admin).copyOut("COPY fields TO STDOUT (FORMAT parquet)", file);
            byte[] content = file.toByteArray();
            Files.write(cluster.getImportDirectory("worker-1").resolve("a.parquet"), content);
            IntFunction<Callable<Object>> loadFactory = index -> () -> {
                String sql = statements.get(index % statements.size());
                try (Connection loader = cluster.openConnection(0)) {
                    return sql.startsWith("COPY")
                            ? getCopyManager(loader).copyIn(sql, new ByteArrayInputStream(content))
                            : LocalCluster.executeSql(loader, sql);
                }
            };

            for (Future<Object> result : executor.invokeAll(
                    IntStream.range(0, loadCount).mapToObj(loadFactory).toList())) {
                result.get();
            }

            assertThat(LocalCluster.executeSql(admin, "SELECT count(*) FROM fields"))
                    .containsExactly(List.of(Integer.toString(loadCount + 1)));
        }
    }

    private static String createStructType(int fieldCount, String fieldType) {
        return IntStream.range(0, fieldCount)
                .mapToObj(index -> "f" + index + " " + fieldType)
                .collect(Collectors.joining(", ", "STRUCT(", ")"));
    }

    private static CopyManager getCopyManager(Connection connection) throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI();
    }
}
