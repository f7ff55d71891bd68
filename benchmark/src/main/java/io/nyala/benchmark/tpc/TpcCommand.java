package io.nyala.benchmark.tpc;

import io.nyala.benchmark.suite.SuiteRunner;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command "benchmark tpc". */
@Command(
        name = "tpc",
        showDefaultValues = true,
        description = {
            "Runs TPC-H or TPC-DS on Nyala, DuckDB and optionally Trino, alternately and on the same Parquet files.",
            "Every answer is checked against DuckDB. To choose the cores, start this command and Trino with taskset."
        })
public final class TpcCommand implements Callable<Integer> {
    enum Benchmark {
        TPCH,
        TPCDS
    }

    @Option(names = "--suite", description = "tpch or tpcds.")
    private Benchmark benchmark = Benchmark.TPCH;

    @Option(names = "--scale", description = "The scale factor.")
    private double scaleFactor = 1;

    @Mixin
    private SuiteRunner runner = new SuiteRunner();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException, SQLException {
        return runner.runSuite(benchmark == Benchmark.TPCH ? new TpchSuite(scaleFactor) : new TpcdsSuite(scaleFactor));
    }
}
