package io.nyala.benchmark.disk;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.common.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "import",
        description = "Measures the processor time of IMPORT FILES on one worker, for files from DuckDB.",
        showDefaultValues = true)
public final class ImportCommand implements Callable<Integer> {
    private static final String SELECT_CLAUSE = """
            SELECT id, 'T' || hash(id, 1) % 900000000000 AS tracking_number, (hash(id, 2) % 1000000)::integer AS customer_id,
                (hash(id, 3) % 500)::integer AS depot_id, ['booked', 'loaded', 'in transit', 'delivered'][1 + (hash(id, 4) % 4)::integer] AS status,
                'City ' || hash(id, 5) % 3000 AS city, TIMESTAMP '2026-01-01' + to_microseconds(id * 40000 + (hash(id, 6) % 40000)::bigint) AS shipped_at,
                DATE '2026-01-01' + (hash(id, 7) % 30)::integer AS due_date, hash(id, 8) / 1e16 AS weight_kg,
                (hash(id, 9) % 10000000 / 100)::decimal(12, 2) AS price, CASE WHEN hash(id, 10) % 4 > 0 THEN md5(id::text) END AS note
            """;
    private static final String CHECK_QUERY = "SELECT count(note), sum(price), max(tracking_number) FROM ";
    private static final String NUMBERS_SELECT_CLAUSE = "SELECT id, random() AS m1, random() AS m2, random() AS m3";
    private static final String NUMBERS_CHECK_QUERY = "SELECT sum(id), count(*) FILTER (WHERE m1 + m2 < m3) FROM ";

    /** An import reads a source twice if it has changed within this time. */
    private static final Duration SETTLE_TIME = Duration.ofMillis(2100);

    @Option(names = "--dir", required = true, description = "A new directory for the cluster.")
    private Path directory = Path.of("");

    @Option(names = "--base-port")
    private int basePort = 15_432;

    @Option(names = "--compression", split = ",")
    private List<String> codecs = List.of("snappy", "zstd");

    @Option(names = "--files")
    private int fileCount = 8;

    @Option(names = "--rows", description = "The rows per file.")
    private int rowCount = 2_000_000;

    @Option(names = "--rounds")
    private int roundCount = 3;

    @Option(names = "--numbers", description = "Writes an id and three random doubles instead of 11 mixed columns.")
    private boolean hasOnlyNumbers;

    @Override
    public Integer call() throws Exception {
        Path root = Files.createDirectories(directory.toAbsolutePath());
        try (BenchmarkCluster cluster = BenchmarkCluster.startCluster(
                        root.resolve("cluster"),
                        1,
                        List.of(
                                "--catalog-replicas=1",
                                "--heap=2g",
                                "--base-port=" + basePort,
                                "--set=deletion-grace-period=1s"));
                Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement generator = duckDb.createStatement()) {
            BenchmarkCluster.Worker worker = cluster.listWorkers().getFirst();
            for (String codec : codecs) {
                Path samplePath = root.resolve(codec + ".parquet");
                generator.execute("COPY (%s FROM range(%d) AS ids (id)) TO '%s' (COMPRESSION %s)"
                        .formatted(
                                hasOnlyNumbers ? NUMBERS_SELECT_CLAUSE : SELECT_CLAUSE, rowCount, samplePath, codec));
                List<String> expectedValues = TimedResult.runQuery(
                                duckDb, getCheckQuery() + "'%s', range(%d)".formatted(samplePath, fileCount))
                        .values();
                for (String mode : List.of("", "MOVE")) {
                    List<Long> rates = new ArrayList<>();
                    for (int round = 0; round < roundCount; round++) {
                        rates.add(Math.round(measureImport(worker, samplePath, mode, expectedValues) / 1e6));
                    }
                    System.out.printf(
                            "%s, %.0f MB per file, %s: %s MB/s per core%n",
                            codec, Files.size(samplePath) / 1e6, mode.isEmpty() ? "copy" : mode, rates);
                }
            }
        }
        return 0;
    }

    private String getCheckQuery() {
        return hasOnlyNumbers ? NUMBERS_CHECK_QUERY : CHECK_QUERY;
    }

    /** Returns the imported bytes per second of the worker's processor time. */
    private double measureImport(
            BenchmarkCluster.Worker worker, Path samplePath, String mode, List<String> expectedValues)
            throws Exception {
        Path tree = Files.createDirectories(worker.importDirectory().resolve("shipments"));
        for (int index = 0; index < fileCount; index++) {
            Files.copy(
                    samplePath,
                    Files.createDirectory(tree.resolve("file_index=" + index)).resolve("data.parquet"));
        }
        Thread.sleep(SETTLE_TIME);
        try (Connection connection = BenchmarkCluster.openConnection(worker.sqlUrl());
                Statement statement = connection.createStatement()) {
            double initialCpuSeconds = worker.getCpuSeconds();
            statement.execute("CREATE TABLE shipments FROM FILES 'shipments' " + mode);
            double cpuSeconds = worker.getCpuSeconds() - initialCpuSeconds;
            TimedResult.runQuery(connection, getCheckQuery() + "shipments").checkValues(expectedValues);
            statement.execute("DROP TABLE shipments");
            FileTrees.deleteTree(tree);
            return (double) (fileCount * Files.size(samplePath)) / cpuSeconds;
        }
    }
}
