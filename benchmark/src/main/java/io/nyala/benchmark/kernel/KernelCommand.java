package io.nyala.benchmark.kernel;

import io.nyala.benchmark.jmh.JmhRunner;
import io.nyala.vector.Batch;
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
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs KernelBenchmark under JMH, and prints a table of both engines last. */
@Command(name = "kernel", description = "Times expression and aggregate kernels on one core beside DuckDB.")
public final class KernelCommand implements Callable<Integer> {
    @Parameters(description = "The kernels to time; all by default: ${COMPLETION-CANDIDATES}.")
    private List<KernelCase> kernels = List.of(KernelCase.values());

    @Option(names = "--no-duckdb", description = "Times Nyala only.")
    private boolean skipsDuckDb;

    @Option(names = "--batches", description = "The table's size in batches of 4,096 rows. Default: ${DEFAULT-VALUE}.")
    private int batchCount = 250;

    @Mixin
    private JmhRunner runner = new JmhRunner();

    @Override
    public Integer call() throws RunnerException {
        int rowCount = batchCount * Batch.TARGET_ROW_COUNT;
        ChainedOptionsBuilder options = new OptionsBuilder()
                .include(KernelBenchmark.class.getName() + (skipsDuckDb ? ".runNyala" : ""))
                .param("kernel", kernels.stream().map(KernelCase::name).toArray(String[]::new))
                .param("rowCount", Integer.toString(rowCount));
        Map<KernelCase, double[]> nanosByKernel = new EnumMap<>(KernelCase.class);
        for (RunResult result : runner.runBenchmarks(options)) {
            double[] nanos = nanosByKernel.computeIfAbsent(
                    KernelCase.valueOf(result.getParams().getParam("kernel")),
                    _ -> new double[] {Double.NaN, Double.NaN});
            nanos[result.getParams().getBenchmark().endsWith("Nyala") ? 0 : 1] =
                    result.getPrimaryResult().getStatistics().getMin() / rowCount;
        }
        System.out.println("\n| Kernel | Nyala ns/row | DuckDB ns/row | Ratio |\n|---|---|---|---|");
        nanosByKernel.forEach((kernel, nanos) ->
                System.out.printf("| %s | %.2f | %.2f | %.2f |%n", kernel, nanos[0], nanos[1], nanos[0] / nanos[1]));
        return 0;
    }
}
