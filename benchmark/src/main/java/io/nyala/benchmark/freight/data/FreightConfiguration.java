package io.nyala.benchmark.freight.data;

/** The named sizes of the freight workload. Scale multiplies row counts only. */
public enum FreightConfiguration {
    SMALL(4, 0.002, false),
    BASELINE(8, 0.01, false),
    PEER(4, 0.05, false),
    DENSE(250, 0.1, true),
    FLEET(250, 1, true);

    private final int workerCount;
    private final double scale;
    private final boolean hasAllTables;

    FreightConfiguration(int workerCount, double scale, boolean hasAllTables) {
        this.workerCount = workerCount;
        this.scale = scale;
        this.hasAllTables = hasAllTables;
    }

    public int getWorkerCount() {
        return workerCount;
    }

    public double getScale() {
        return scale;
    }

    /** Whether it has the cold tables, and 100,000 instead of 2,000 partitions of sensor readings. */
    public boolean hasAllTables() {
        return hasAllTables;
    }
}
