package io.nyala.benchmark.operator;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.suite.QueryAnswer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures the CPU time of each ComparisonCase in one worker process and in DuckDB, at two sizes. */
@Command(
        name = "compare",
        description = "Measures the CPU time of each operator beside DuckDB, on a small and a ten times larger input.")
public final class ComparisonCommand implements Callable<Integer> {
    @Option(
            names = "--sample-millis",
            description =
                    "A sample repeats its query for this much CPU time, which advances in steps of 10 ms; default ${DEFAULT-VALUE}")
    private long minSampleMillis = 150;

    @Option(names = "--dir", required = true, description = "Holds the cluster and its data")
    private Path directory = Path.of("");

    @Option(names = "--rows", description = "The size of the small input; default ${DEFAULT-VALUE}")
    private long smallRowCount = 500_000;

    @Option(names = "--threads", description = "The threads of each engine; default ${DEFAULT-VALUE}")
    private int threadCount = 2;

    @Option(names = "--passes", description = "Each figure is the least of this many; default ${DEFAULT-VALUE}")
    private int passCount = 3;

    @Option(names = "--cluster-argument", description = "Passed on to nyala cluster start")
    private List<String> clusterArguments = new ArrayList<>();

    @Parameters(description = "The cases to time; all by default: ${COMPLETION-CANDIDATES}.")
    private List<ComparisonCase> cases = List.of(ComparisonCase.values());

    private boolean hasDifference;

    /** The least CPU time of each case in one engine at one size. */
    private record Series(Connection connection, ProcessHandle process, double[] cpuMillis) {
        QueryAnswer measureQuery(int caseIndex, String sql, long minSampleMillis) throws SQLException {
            long startMillis = getCpuMillis();
            QueryAnswer answer;
            int runCount = 0;
            do {
                answer = QueryAnswer.fetchAnswer(connection, sql);
                runCount++;
            } while (getCpuMillis() - startMillis < minSampleMillis);
            double millis = (double) (getCpuMillis() - startMillis) / runCount;
            cpuMillis[caseIndex] = cpuMillis[caseIndex] == 0 ? millis : Math.min(cpuMillis[caseIndex], millis);
            return answer;
        }

        private long getCpuMillis() {
            return process.info().totalCpuDuration().orElseThrow().toMillis();
        }
    }

    private record Comparison(double[] nyalaMillis, double[] duckDbMillis) {
        String formatCells(int caseIndex) {
            return "%.0f / %.0f | %.1f"
                    .formatted(
                            nyalaMillis[caseIndex],
                            duckDbMillis[caseIndex],
                            nyalaMillis[caseIndex] / duckDbMillis[caseIndex]);
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        List<String> arguments = new ArrayList<>(List.of("--catalog-replicas=1", "--set=query-threads=" + threadCount));
        arguments.addAll(clusterArguments);
        try (BenchmarkCluster cluster = BenchmarkCluster.startCluster(directory, 1, arguments)) {
            BenchmarkCluster.Worker worker = cluster.listWorkers().getFirst();
            // The large input goes first, so that the JIT compiler's time does not dominate the small one.
            Comparison large = compareEngines(worker, 10 * smallRowCount);
            Comparison small = compareEngines(worker, smallRowCount);
            System.out.printf(
                    "| CPU ms, Nyala / DuckDB | %,d rows | Ratio | %,d rows | Ratio |%n|---|--:|--:|--:|--:|%n",
                    smallRowCount, 10 * smallRowCount);
            for (int index = 0; index < cases.size(); index++) {
                System.out.printf(
                        "| %s | %s | %s |%n", cases.get(index), small.formatCells(index), large.formatCells(index));
            }
        }
        return hasDifference ? 1 : 0;
    }

    private Comparison compareEngines(BenchmarkCluster.Worker worker, long rowCount) throws SQLException, IOException {
        ComparisonData data = new ComparisonData(rowCount, worker.importDirectory());
        try (Connection nyala = BenchmarkCluster.openConnection(worker.sqlUrl());
                Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("SET parquet_metadata_cache = true; SET threads = " + threadCount);
            data.prepareEngines(
                    nyala,
                    duckDb,
                    table -> cases.stream()
                            .anyMatch(selected -> selected.formatQuery(data).contains(table)));
            Series nyalaSeries =
                    new Series(nyala, ProcessHandle.of(worker.pid()).orElseThrow(), new double[cases.size()]);
            Series duckDbSeries = new Series(duckDb, ProcessHandle.current(), new double[cases.size()]);
            for (int pass = 0; pass < passCount; pass++) {
                for (int index = 0; index < cases.size(); index++) {
                    String sql = cases.get(index).formatQuery(data);
                    if (!nyalaSeries
                            .measureQuery(index, sql, minSampleMillis)
                            .equals(duckDbSeries.measureQuery(index, sql, minSampleMillis))) {
                        System.out.printf("The answers of %s differ at %,d rows%n", cases.get(index), rowCount);
                        hasDifference = true;
                    }
                }
            }
            return new Comparison(nyalaSeries.cpuMillis(), duckDbSeries.cpuMillis());
        }
    }
}
