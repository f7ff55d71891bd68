package io.nyala.benchmark.metadata;

import java.time.Duration;
import picocli.CommandLine.Option;

/** Scales the waits and repetitions of a measurement. Commands include it as a mixin. */
final class RunLength {
    @Option(names = "--length-factor", description = "Multiplies the waits and repetitions; default ${DEFAULT-VALUE}")
    private double factor = 1;

    int scaleCount(int count) {
        return (int) Math.ceil(count * factor);
    }

    Duration scaleDuration(Duration duration) {
        return Duration.ofNanos((long) (duration.toNanos() * factor));
    }

    void sleepFor(Duration duration) throws InterruptedException {
        Thread.sleep(scaleDuration(duration));
    }
}
