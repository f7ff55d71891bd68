package io.nyala.benchmark.disk;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.suite.QuerySuite.TableDefinition;
import io.nyala.benchmark.suite.SuiteData;
import io.nyala.benchmark.tpc.TpchSuite;
import io.nyala.external.store.S3Clients;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

@Command(
        name = "external-scans",
        description = "Times cold and cached scans of TPC-H on external tables in MinIO, which must be on PATH.",
        showDefaultValues = true)
public final class ExternalScanCommand implements Callable<Integer> {
    private static final String SECRET = "benchmark";
    private static final long RANGE_BYTES = 8 << 20;
    private static final Duration REQUEST_DELAY = Duration.ofMillis(20);
    private static final int WARM_UP_COUNT = 3;
    private static final int ROUND_COUNT = 3;

    @Option(names = "--dir", required = true, description = "A new directory for the store and the clusters.")
    private Path directory = Path.of("");

    @Option(names = "--data-dir", description = "The output of \"benchmark tpc --generate-only\".")
    private Path dataDirectory = Path.of(".build/tpc/data");

    @Option(names = "--scale")
    private double scaleFactor = 10;

    @Option(names = "--base-port")
    private int basePort = 15_432;

    @Option(names = "--heap")
    private String heapSize = "8g";

    @Option(
            names = "--store-cores",
            required = true,
            description =
                    "The cores of MinIO and of the proxy that delays its requests, as for taskset. They determine its bandwidth.")
    private String storeCores = "";

    @Option(names = "--cold-only")
    private boolean isColdOnly;

    private final List<Process> storeProcesses = new ArrayList<>();

    @Override
    public Integer call() throws Exception {
        directory = Files.createDirectories(directory.toAbsolutePath());
        SuiteData data = new SuiteData(new TpchSuite(scaleFactor), dataDirectory);
        int proxyPort = basePort + 1;
        Files.write(
                directory.resolve("connections"),
                createSettings(proxyPort).entrySet().stream()
                        .map(setting -> "s3." + setting)
                        .toList());
        try {
            Process store = startOnStoreCores(
                    "store",
                    List.of(
                            "minio",
                            "server",
                            "--address=127.0.0.1:" + basePort,
                            directory.resolve("store").toString()));
            startOnStoreCores("proxy", DelayProxy.createCommand(proxyPort, basePort, REQUEST_DELAY));
            uploadTables(data, store);
            measureColdScans(data, S3Clients.createClient(createSettings(proxyPort)));
            if (!isColdOnly) {
                measureCachedQueries(data);
            }
        } finally {
            storeProcesses.forEach(Process::destroyForcibly);
        }
        return 0;
    }

    private Process startOnStoreCores(String logName, List<String> command) throws IOException {
        ProcessBuilder builder =
                new ProcessBuilder(Stream.concat(Stream.of("taskset", "-c", storeCores), command.stream())
                        .toList());
        builder.environment()
                .putAll(Map.ofEntries(
                        Map.entry("MINIO_ROOT_USER", SECRET),
                        Map.entry("MINIO_ROOT_PASSWORD", SECRET),
                        Map.entry("MINIO_UPDATE", "off"),
                        Map.entry("MINIO_CALLHOME_ENABLE", "off"),
                        Map.entry("MINIO_BROWSER", "off"),
                        Map.entry("HOME", directory.toString())));
        storeProcesses.add(builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve(logName + ".log").toFile())
                .start());
        return storeProcesses.getLast();
    }

    private static Map<String, String> createSettings(int port) {
        return Map.of(
                "endpoint",
                "http://127.0.0.1:" + port,
                "region",
                "us-east-1",
                "access-key-id",
                SECRET,
                "secret-access-key",
                SECRET);
    }

    private void uploadTables(SuiteData data, Process store) throws IOException, InterruptedException {
        S3Client client = S3Clients.createClient(createSettings(basePort));
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                client.createBucket(request -> request.bucket("lake"));
                break;
            } catch (SdkException e) {
                if (attemptCount == 150 || !store.isAlive()) {
                    throw new IOException("MinIO has not started; see " + directory.resolve("store.log"), e);
                }
                Thread.sleep(200);
            }
        }
        for (TableDefinition table : data.suite().listTables()) {
            for (Path file : listFiles(data, table)) {
                client.putObject(request -> request.bucket("lake").key(table.name() + "/" + file.getFileName()), file);
            }
        }
    }

    private static List<Path> listFiles(SuiteData data, TableDefinition table) throws IOException {
        List<Path> files = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(data.getTableDirectory(table), "*.parquet")) {
            paths.forEach(files::add);
        }
        return files;
    }

    private BenchmarkCluster startCluster(String cacheSize) throws IOException, InterruptedException {
        return BenchmarkCluster.startCluster(
                directory.resolve("cluster-" + cacheSize),
                1,
                List.of(
                        "--catalog-replicas=1",
                        "--heap=" + heapSize,
                        "--base-port=" + (basePort + 2),
                        "--set=external-locations=s3://lake",
                        "--set=automatic-rollup-space=0",
                        "--set=external-connections-file=" + directory.resolve("connections"),
                        "--set=external-cache-size=" + cacheSize));
    }

    /** Returns a session whose search path has a new schema with the tables of data. */
    private static Connection createTables(BenchmarkCluster cluster, SuiteData data, boolean isExternal)
            throws Exception {
        BenchmarkCluster.Worker worker = cluster.listWorkers().getFirst();
        Connection session = BenchmarkCluster.disableQueryCache(BenchmarkCluster.openConnection(worker.sqlUrl()));
        try (Statement statement = session.createStatement()) {
            String schema = isExternal ? "lake" : "imported";
            statement.execute("CREATE SCHEMA " + schema);
            statement.execute("SET search_path = " + schema);
            for (TableDefinition table : data.suite().listTables()) {
                if (isExternal) {
                    statement.execute("CREATE EXTERNAL TABLE %s STORED AS PARQUET LOCATION 's3://lake/%<s'"
                            .formatted(table.name()));
                    continue;
                }
                Path tree = Files.createDirectories(worker.importDirectory().resolve(table.name()));
                for (Path file : listFiles(data, table)) {
                    Files.copy(file, tree.resolve(file.getFileName()));
                }
                statement.execute("CREATE TABLE %s FROM FILES '%<s' MOVE".formatted(table.name()));
            }
        }
        return session;
    }

    /** A rate counts only the bytes of the columns that the query names. */
    private void measureColdScans(SuiteData data, S3Client client) throws Exception {
        TableDefinition table = data.suite().listTables().stream()
                .filter(other -> other.name().equals("lineitem"))
                .findFirst()
                .orElseThrow();
        String pattern = "'" + data.getTableDirectory(table) + "/*.parquet'";
        List<String> queries = List.of(
                table.columns().stream()
                        .map(column -> "max(" + column.name() + ")")
                        .collect(Collectors.joining(", ", "SELECT ", " FROM lineitem WHERE l_orderkey % 7 <> 0")),
                "SELECT sum(l_extendedprice * l_discount) FROM lineitem WHERE l_shipdate >= DATE '1994-01-01' AND l_shipdate < DATE '1995-01-01' AND l_discount BETWEEN 0.05 AND 0.07 AND l_quantity < 24");
        try (BenchmarkCluster cluster = startCluster("1k");
                Connection session = createTables(cluster, data, true);
                Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
            BenchmarkCluster.Worker worker = cluster.listWorkers().getFirst();
            for (String sql : queries) {
                List<String> expectedValues = TimedResult.runQuery(duckDb, sql.replace("lineitem", pattern))
                        .values();
                double megabytes = Double.parseDouble(TimedResult.runQuery(
                                duckDb,
                                "SELECT sum(total_compressed_size) / 1e6 FROM parquet_metadata(%s) WHERE contains('%s', path_in_schema)"
                                        .formatted(pattern, sql.replace("'", "")))
                        .values()
                        .getFirst());
                for (int round = -WARM_UP_COUNT; round < ROUND_COUNT; round++) {
                    double storeRate = measureBandwidth(client, table, listFiles(data, table));
                    double initialCpuSeconds = worker.getCpuSeconds();
                    double elapsedSeconds = TimedResult.runQuery(session, sql)
                                    .checkValues(expectedValues)
                                    .elapsedMillis()
                            / 1000;
                    System.out.printf(
                            "%s of %.0f MB: %.0f MB/s, %.0f%% of the store's %.0f; the worker used %.1f cores%n",
                            round < 0 ? "Warm-up scan" : "Cold scan",
                            megabytes,
                            megabytes / elapsedSeconds,
                            100 * megabytes / elapsedSeconds / storeRate,
                            storeRate,
                            (worker.getCpuSeconds() - initialCpuSeconds) / elapsedSeconds);
                }
            }
        }
    }

    /** Returns the MB/s of 64 threads that fetch files in ranges of RANGE_BYTES, and discard them. */
    private static double measureBandwidth(S3Client client, TableDefinition table, List<Path> files) throws Exception {
        List<Callable<Long>> downloads = new ArrayList<>();
        for (Path file : files) {
            for (long start = 0; start < Files.size(file); start += RANGE_BYTES) {
                String range = "bytes=" + start + "-" + (start + RANGE_BYTES - 1);
                downloads.add(() -> {
                    try (InputStream body = client.getObject(request -> request.bucket("lake")
                            .key(table.name() + "/" + file.getFileName())
                            .range(range))) {
                        byte[] buffer = new byte[256 * 1024];
                        long byteCount = 0;
                        for (int length = 0; length >= 0; length = body.read(buffer)) {
                            byteCount += length;
                        }
                        return byteCount;
                    }
                });
            }
        }
        try (ExecutorService executor = Executors.newFixedThreadPool(64)) {
            long startNanos = System.nanoTime();
            long totalBytes = 0;
            for (Future<Long> download : executor.invokeAll(downloads)) {
                totalBytes += download.get();
            }
            return totalBytes * 1e3 / (System.nanoTime() - startNanos);
        }
    }

    private void measureCachedQueries(SuiteData data) throws Exception {
        try (BenchmarkCluster cluster = startCluster("64g");
                Connection nativeSession = createTables(cluster, data, false);
                Connection externalSession = createTables(cluster, data, true)) {
            for (int round = -WARM_UP_COUNT; round < ROUND_COUNT; round++) {
                double nativeMillis = 0;
                double externalMillis = 0;
                for (String sql : data.suite().readQueries().values()) {
                    TimedResult expected =
                            TimedResult.runQuery(nativeSession, sql).sortValues();
                    nativeMillis += expected.elapsedMillis();
                    externalMillis += TimedResult.runQuery(externalSession, sql)
                            .sortValues()
                            .checkValues(expected.values())
                            .elapsedMillis();
                }
                if (round >= 0) {
                    System.out.printf(
                            "All queries: native %.0f ms, cached external %.0f ms%n", nativeMillis, externalMillis);
                }
            }
        }
    }
}
