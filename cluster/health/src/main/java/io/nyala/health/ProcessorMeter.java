package io.nyala.health;

/**
 * Measures how long this machine takes for a fixed computation of about 0.2 ms. Machines of one cluster differ in
 * processor model, and in what their hosts' other guests leave them. Not thread-safe. See journal/slow-and-hot-workers.md.
 */
public final class ProcessorMeter {
    private static final int STEP_COUNT = 100_000;
    private static final int TABLE_BITS = 12;
    private static final double SAMPLE_WEIGHT = 0.1;
    /** The first samples include the compilation of the loop. */
    private static final int DISCARDED_SAMPLE_COUNT = 3;
    /** A smaller change keeps the reported figure, so that an idle cluster publishes no digests. */
    private static final double MIN_LOG_CHANGE = 0.15;

    private final long[] table = new long[1 << TABLE_BITS];
    private int sampleCount;
    private double meanLogMicros;
    private double reportedLogMicros;

    /** Takes a sample, and returns the geometric mean of the recent ones in microseconds, or 0 if it is not known yet. */
    public int measureMicros() {
        long startNanos = System.nanoTime();
        for (int step = 0; step < STEP_COUNT; step++) {
            long hash = step * 0x9E3779B97F4A7C15L;
            table[(int) (hash >>> (Long.SIZE - TABLE_BITS))] += hash;
        }
        double logMicros = Math.log1p((double) (System.nanoTime() - startNanos) / 1000);
        if (++sampleCount <= DISCARDED_SAMPLE_COUNT) {
            return 0;
        }
        meanLogMicros +=
                Math.max(SAMPLE_WEIGHT, 1.0 / (sampleCount - DISCARDED_SAMPLE_COUNT)) * (logMicros - meanLogMicros);
        if (Math.abs(meanLogMicros - reportedLogMicros) >= MIN_LOG_CHANGE) {
            reportedLogMicros = meanLogMicros;
        }
        return (int) Math.exp(reportedLogMicros);
    }
}
