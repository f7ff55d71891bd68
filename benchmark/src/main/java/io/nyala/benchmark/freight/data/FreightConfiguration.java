package io.nyala.benchmark.freight.data;

/** The named sizes of the freight workload. Scale multiplies row counts only. */
public enum FreightConfiguration {
    SMALL(4, 0.002, Extent.HOT_TABLES),
    BASELINE(8, 0.01, Extent.HOT_TABLES),
    PEER(4, 0.05, Extent.HOT_TABLES),
    LARGE(1, 0.05, Extent.HOT_TABLES),
    DENSE(250, 0.1, Extent.ALL_TABLES),
    SLICE(6, 10, Extent.FLEET_SHARE),
    QUARTER(64, 10, Extent.FLEET_SHARE),
    FLEET(250, 10, Extent.ALL_TABLES),
    WIDE(1000, 10, Extent.ALL_TABLES);

    enum Extent {
        /** No cold tables, and 2,000 partitions of sensor readings. */
        HOT_TABLES,
        /** The cold tables, and 100,000 partitions of sensor readings. */
        ALL_TABLES,
        /** No cold tables. Each worker has as many rows and partitions as a worker of FLEET. */
        FLEET_SHARE
    }

    final int workerCount;
    final double scale;
    final Extent extent;

    FreightConfiguration(int workerCount, double scale, Extent extent) {
        this.workerCount = workerCount;
        this.scale = scale;
        this.extent = extent;
    }
}
