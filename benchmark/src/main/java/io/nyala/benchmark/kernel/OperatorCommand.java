package io.nyala.benchmark.kernel;

import io.nyala.benchmark.jmh.JmhRunner;
import io.nyala.benchmark.operator.ComparisonCommand;
import io.nyala.benchmark.operator.SpillCommand;
import java.util.List;
import java.util.concurrent.Callable;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Runs OperatorBenchmark under JMH, which prints its table last. */
@Command(
        name = "operator",
        description = "Times grouping, joins, sorting and shuffles on one core.",
        subcommands = {ComparisonCommand.class, SpillCommand.class})
public final class OperatorCommand implements Callable<Integer> {
    @Parameters(description = "The cases to time; all by default: ${COMPLETION-CANDIDATES}.")
    private List<OperatorCase> operators = List.of(OperatorCase.values());

    @Mixin
    private JmhRunner runner = new JmhRunner();

    @Override
    public Integer call() throws RunnerException {
        runner.runBenchmarks(new OptionsBuilder()
                .include(OperatorBenchmark.class.getName())
                .param("operator", operators.stream().map(OperatorCase::name).toArray(String[]::new)));
        return 0;
    }
}
