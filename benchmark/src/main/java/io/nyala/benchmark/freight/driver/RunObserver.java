package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.freight.driver.RunRecord.Fault;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Runs beside the traffic on a thread of its own, to measure the cluster or to inject faults. */
@FunctionalInterface
public interface RunObserver {
    /** The times of a run, as values of System.nanoTime. The warm-up ends at measuredNanos. */
    record Timeline(long startNanos, long measuredNanos, long endNanos) {
        public double getElapsedSeconds() {
            return WorkloadDriver.getElapsedMillis(startNanos) / 1000;
        }
    }

    /** Returns the faults that it has injected. */
    List<Fault> observeRun(Timeline timeline) throws IOException, InterruptedException, ExecutionException;
}
