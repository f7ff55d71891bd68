package io.nyala.benchmark.operator;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.suite.QueryAnswer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Times each SpillCase on a cluster whose memory is too small for it, and on DuckDB with the sum of the workers' heaps. */
@Command(
        name = "spill",
        showDefaultValues = true,
        description = "Times operators whose state exceeds the cluster's query memory, beside DuckDB.")
public final class SpillCommand implements Callable<Integer> {
    private static final int DUCKDB_TIMEOUT_FACTOR = 3;

    @Option(names = "--dir", required = true, description = "Holds the cluster, its data and the spill files")
    private Path directory = Path.of("");

    @Option(names = "--workers")
    private int workerCount = 4;

    @Option(names = "--threads", description = "The threads of each worker. DuckDB gets their sum")
    private int threadCount = 2;

    @Option(names = "--heap-mebibytes", description = "The heap of each worker, of which half is query memory")
    private int heapMebibytes = 256;

    @Option(names = "--state-ratio", description = "The operator state as a multiple of the cluster's query memory")
    private double stateRatio = 10;

    @Option(names = "--no-duckdb", description = "Neither times DuckDB nor checks the answers")
    private boolean skipsDuckDb;

    @Option(names = "--cluster-argument", description = "Passed on to nyala cluster start")
    private List<String> clusterArguments = new ArrayList<>();

    @Parameters(description = "The cases to time, in this order: ${COMPLETION-CANDIDATES}.")
    private List<SpillCase> cases = List.of(SpillCase.values());

    private record Measurement(QueryAnswer answer, double seconds) {
        static Measurement runQuery(Statement statement, String sql) throws SQLException {
            long startNanos = System.nanoTime();
            QueryAnswer answer = QueryAnswer.fetchAnswer(statement, sql);
            return new Measurement(answer, (System.nanoTime() - startNanos) / 1e9);
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        long rowCount = (long) (stateRatio * workerCount * (heapMebibytes << 19) / SpillCase.STATE_BYTES_PER_ROW);
        List<String> arguments = new ArrayList<>(
                List.of("--catalog-replicas=1", "--heap=" + heapMebibytes + "m", "--set=query-threads=" + threadCount));
        arguments.addAll(clusterArguments);
        boolean hasDifference = false;
        try (BenchmarkCluster cluster = BenchmarkCluster.startCluster(directory, workerCount, arguments);
                Connection nyala = BenchmarkCluster.openConnection(
                        cluster.listWorkers().getFirst().sqlUrl());
                Statement nyalaStatement = nyala.createStatement();
                Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            new ComparisonData(rowCount, cluster.listWorkers().getFirst().importDirectory())
                    .prepareEngines(nyala, duckDb, Set.of("facts")::contains);
            statement.execute("SET threads = %d; SET temp_directory = '%s'"
                    .formatted(workerCount * threadCount, directory.resolve("duckdb-spill")));
            System.out.printf(
                    "| %,d rows | Nyala, s | Spilled, MB | DuckDB, s | Ratio |%n|---|--:|--:|--:|--:|%n", rowCount);
            for (SpillCase spillCase : cases) {
                String sql = spillCase.formatQuery(rowCount);
                Measurement measurement = Measurement.runQuery(nyalaStatement, sql);
                System.out.printf(
                        "| %s | %.1f | %.0f | ", spillCase, measurement.seconds(), fetchSpilledBytes(nyala) / 1e6);
                if (!skipsDuckDb
                        && !runDuckDb(duckDb, sql, measurement.seconds()).equals(measurement.answer())) {
                    System.out.print(" The answers differ");
                    hasDifference = true;
                }
                System.out.println();
            }
        }
        return hasDifference ? 1 : 0;
    }

    private static double fetchSpilledBytes(Connection nyala) throws SQLException {
        String sql =
                "SELECT spilled_byte_count FROM system.queries WHERE state = 'finished' ORDER BY start_time DESC LIMIT 1";
        return (Double) QueryAnswer.fetchAnswer(nyala, sql).rows().getFirst().getFirst();
    }

    /** Prints DuckDB's cells. If it runs out of memory or time, the answer comes from a run without the limits. */
    private QueryAnswer runDuckDb(Connection duckDb, String sql, double nyalaSeconds) throws SQLException {
        int timeoutSeconds = (int) Math.ceil(DUCKDB_TIMEOUT_FACTOR * nyalaSeconds);
        try (Statement statement = duckDb.createStatement()) {
            statement.execute("SET memory_limit = '%dMiB'".formatted(workerCount * heapMebibytes));
            statement.setQueryTimeout(timeoutSeconds);
            Measurement measurement = Measurement.runQuery(statement, sql);
            System.out.printf("%.1f | %.2f |", measurement.seconds(), nyalaSeconds / measurement.seconds());
            return measurement.answer();
        } catch (SQLException e) {
            String message = String.valueOf(e.getMessage());
            if (message.contains("Out of Memory")) {
                System.out.print("out of memory | |");
            } else if (e instanceof SQLTimeoutException || message.contains("INTERRUPT")) {
                System.out.printf("over %d | under %.2f |", timeoutSeconds, nyalaSeconds / timeoutSeconds);
            } else {
                throw e;
            }
        }
        try (Statement statement = duckDb.createStatement()) {
            statement.execute("SET memory_limit = '100TB'");
            return QueryAnswer.fetchAnswer(statement, sql);
        }
    }
}
