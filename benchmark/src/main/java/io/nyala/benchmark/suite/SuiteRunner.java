package io.nyala.benchmark.suite;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.suite.SuiteComparison.Engine;
import io.nyala.optimizer.OptionalRule;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and steps that all comparisons of a QuerySuite share. Commands include it as a mixin. */
public final class SuiteRunner {
    /** Trino and ClickHouse round the average and the quotient of decimals to the scale of their operands. */
    private static final double PEER_TOLERANCE = 0.011;

    @Option(names = "--data-dir", description = "Holds the Parquet files, which are generated once.")
    private Path dataDirectory = Path.of(".build/tpc/data");

    @Option(names = "--dir", description = "The cluster's directory, on the same file system. It keeps the tables.")
    private Path clusterDirectory = Path.of(".build/tpc/cluster");

    @Option(names = "--workers")
    private int workerCount = 4;

    @Option(names = "--heap", description = "The heap of each worker.")
    private String heapSize = "4g";

    @Option(names = "--base-port")
    private int basePort = 15_000;

    @Option(
            names = "--trino-url",
            description = "Such as jdbc:trino://127.0.0.1:8080/hive, with --data-dir as local:///.")
    private @Nullable String trinoUrl;

    @Option(
            names = "--clickhouse",
            description = "Adds an in-process ClickHouse, which npm installs in --data-dir (550 MB).")
    private boolean addsClickHouse;

    @Option(names = "--queries", split = ",", description = "Query names, such as 3,14a. Default: all.")
    private List<String> queryNames = List.of();

    @Option(names = "--warm-up-passes")
    private int warmUpPassCount = 2;

    @Option(names = "--passes", description = "Measured passes, of which the median is reported.")
    private int passCount = 3;

    @Option(names = "--variant", description = "A statement such as SET. Adds a column for a session that has run it.")
    private List<String> variantStatements = List.of();

    @Option(
            names = "--rule-gains",
            split = ",",
            description = "Afterwards, compares CPU time without and with each of these: ${COMPLETION-CANDIDATES}.")
    private List<OptionalRule> measuredRules = List.of();

    @Option(names = "--no-duckdb", description = "Uses DuckDB for the expected answers only.")
    private boolean skipsDuckDb;

    @Option(names = "--explain", description = "Prints EXPLAIN ANALYZE of each query before the report.")
    private boolean explainsQueries;

    @Option(names = "--generate-only", description = "Stops when the Parquet files exist.")
    private boolean generatesOnly;

    @Option(names = "--keep-running", description = "Leaves the cluster running; a later run uses it.")
    private boolean keepsRunning;

    /** Returns the exit code: 0 if all of Nyala's answers were right. */
    public int runSuite(QuerySuite suite) throws IOException, InterruptedException, ExecutionException, SQLException {
        Map<String, String> queries = suite.readQueries();
        if (!queries.keySet().containsAll(queryNames)) {
            throw new IllegalArgumentException("--queries must be among " + queries.keySet());
        }
        queries.keySet().removeIf(name -> !queryNames.isEmpty() && !queryNames.contains(name));
        SuiteData data = new SuiteData(suite, dataDirectory);
        data.generateFiles();
        if (generatesOnly) {
            return 0;
        }
        BenchmarkCluster cluster = BenchmarkCluster.startCluster(
                clusterDirectory, workerCount, List.of("--heap", heapSize, "--base-port", Integer.toString(basePort)));
        List<Connection> connections = new ArrayList<>();
        try (Connection duckDb = SuiteEngines.openDuckDb(data);
                ClickHouse clickHouse = addsClickHouse ? new ClickHouse(data, duckDb) : null) {
            List<BenchmarkCluster.Worker> workers = cluster.listWorkers();
            List<Engine> engines = connectToServers(data, workers, connections);
            if (clickHouse != null) {
                engines.add(new Engine("ClickHouse", clickHouse::fetchAnswer, PEER_TOLERANCE));
            }
            if (!skipsDuckDb) {
                engines.add(new Engine("DuckDB", duckDb, 0));
            }
            boolean hasRightAnswers = compareEngines(engines, connections.getFirst(), duckDb, queries);
            if (!measuredRules.isEmpty()) {
                List<ProcessHandle> processes = workers.stream()
                        .map(worker -> ProcessHandle.of(worker.pid()).orElseThrow())
                        .toList();
                new RuleGains(connections.getFirst(), processes, queries, passCount)
                        .printReport(measuredRules, System.out);
            }
            return hasRightAnswers ? 0 : 1;
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
            if (!keepsRunning) {
                cluster.close();
            }
        }
    }

    /** Returns Nyala's sessions and then Trino, and adds the connection of each to connections. */
    private List<Engine> connectToServers(
            SuiteData data, List<BenchmarkCluster.Worker> workers, List<Connection> connections)
            throws SQLException, IOException {
        List<Engine> engines = new ArrayList<>();
        List<Path> importDirectories =
                workers.stream().map(BenchmarkCluster.Worker::importDirectory).toList();
        for (int index = 0; index <= variantStatements.size(); index++) {
            Connection connection =
                    BenchmarkCluster.openConnection(workers.getFirst().sqlUrl());
            connections.add(connection);
            engines.add(new Engine(index == 0 ? "Nyala" : "Variant " + index, connection, 0));
            SuiteEngines.prepareNyala(data, connection, importDirectories);
            if (index > 0) {
                try (Statement statement = connection.createStatement()) {
                    statement.execute(variantStatements.get(index - 1));
                }
            }
        }
        if (trinoUrl != null) {
            connections.add(SuiteEngines.openTrino(data, trinoUrl));
            engines.add(new Engine("Trino", connections.getLast(), PEER_TOLERANCE));
        }
        return engines;
    }

    /** Returns whether all of Nyala's answers were right. */
    private boolean compareEngines(
            List<Engine> engines, Connection nyala, Connection duckDb, Map<String, String> queries)
            throws SQLException {
        SuiteComparison comparison = new SuiteComparison(engines, duckDb, queries);
        for (int pass = 0; pass < warmUpPassCount + passCount; pass++) {
            comparison.runPass(pass >= warmUpPassCount);
        }
        if (explainsQueries && !comparison.hasFailure(engines.getFirst())) {
            for (Map.Entry<String, String> query : queries.entrySet()) {
                System.out.println("Query " + query.getKey());
                QueryAnswer.fetchAnswer(nyala, "EXPLAIN ANALYZE " + query.getValue())
                        .rows()
                        .forEach(row -> System.out.println(row.getFirst()));
            }
        }
        comparison.printReport(System.out);
        return !comparison.hasFailure(engines.getFirst());
    }
}
