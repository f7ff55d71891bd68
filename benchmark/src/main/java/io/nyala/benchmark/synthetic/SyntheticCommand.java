package io.nyala.benchmark.synthetic;

import io.nyala.benchmark.suite.SuiteRunner;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command "benchmark synthetic". */
@Command(
        name = "synthetic",
        showDefaultValues = true,
        description = {
            "Runs web analytics, sensor or retail queries on Nyala and DuckDB, alternately and on the same seeded Parquet files.",
            "Every answer is checked against DuckDB. To choose the cores, start this command with taskset."
        })
public final class SyntheticCommand implements Callable<Integer> {
    @Option(names = "--suite", description = "clicks, sensors or market.")
    private SyntheticSuite.Subject subject = SyntheticSuite.Subject.CLICKS;

    @Option(
            names = "--shape",
            split = ",",
            description =
                    "Parameters of the data, such as rows=1000000,order=random: seed, rows, file_rows, row_group_rows,"
                            + " compression, order (entity, time or random), cardinality and text_length (factors),"
                            + " skew (1 is uniform) and null_fraction.")
    private Map<String, String> shapeOverrides = new HashMap<>();

    @Mixin
    private SuiteRunner runner = new SuiteRunner();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException, SQLException {
        return runner.runSuite(new SyntheticSuite(subject, shapeOverrides));
    }
}
