package io.nyala.benchmark.jmh;

import java.util.Collection;
import org.openjdk.jmh.results.RunResult;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.ChainedOptionsBuilder;
import org.openjdk.jmh.runner.options.TimeValue;
import picocli.CommandLine.Option;

/** Runs JMH benchmarks, and throws if one fails. Commands include it as a mixin. */
public final class JmhRunner {
    @Option(names = "--once", description = "Runs each case once, without a warm-up, to test that it works.")
    private boolean runsOnce;

    public Collection<RunResult> runBenchmarks(ChainedOptionsBuilder options) throws RunnerException {
        if (runsOnce) {
            options.forks(0).warmupIterations(0).measurementIterations(1).measurementTime(TimeValue.milliseconds(1));
        }
        return new Runner(options.shouldFailOnError(true).build()).run();
    }
}
