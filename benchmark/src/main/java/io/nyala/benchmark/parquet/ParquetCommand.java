package io.nyala.benchmark.parquet;

import io.nyala.benchmark.jmh.JmhRunner;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.openjdk.jmh.results.RunResult;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.ChainedOptionsBuilder;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Runs ParquetBenchmark under JMH, and prints a table of both engines last. */
@Command(name = "parquet", description = "Times Parquet decoding and encoding on one core beside DuckDB.")
public final class ParquetCommand implements Callable<Integer> {
    private static final List<String> METHOD_NAMES = List.of(
            "readDuckDbFileInNyala",
            "readDuckDbFileInDuckDb",
            "readNyalaFileInNyala",
            "readNyalaFileInDuckDb",
            "writeInNyala",
            "writeInDuckDb");

    @Parameters(description = "The columns to time; all by default: ${COMPLETION-CANDIDATES}.")
    private List<ColumnCase> columns = List.of(ColumnCase.values());

    @Mixin
    private JmhRunner runner = new JmhRunner();

    @Override
    public Integer call() throws RunnerException {
        ChainedOptionsBuilder options = new OptionsBuilder()
                .include(ParquetBenchmark.class.getName())
                .param("column", columns.stream().map(ColumnCase::name).toArray(String[]::new));
        Map<ColumnCase, double[]> nanosByColumn = new EnumMap<>(ColumnCase.class);
        for (RunResult result : runner.runBenchmarks(options)) {
            double[] nanos = nanosByColumn.computeIfAbsent(
                    ColumnCase.valueOf(result.getParams().getParam("column")), _ -> new double[METHOD_NAMES.size()]);
            nanos[METHOD_NAMES.indexOf(result.getPrimaryResult().getLabel())] =
                    result.getPrimaryResult().getStatistics().getPercentile(50);
        }
        System.out.println(
                "\n| ns/row, Nyala / DuckDB | Read DuckDB's file | Read Nyala's file | Write |\n|---|---|---|---|");
        nanosByColumn.forEach((column, nanos) -> System.out.printf(
                "| %s | %.1f / %.1f | %.1f / %.1f | %.0f / %.0f |%n",
                column, nanos[0], nanos[1], nanos[2], nanos[3], nanos[4], nanos[5]));
        return 0;
    }
}
