package io.nyala.benchmark.freight.data;

import io.nyala.benchmark.freight.data.FreightConfiguration.Extent;
import picocli.CommandLine.Option;

/** The options that identify a freight data set. Every step of one benchmark needs the same values. */
public final class DataOptions {
    /** The five classes read no earlier shipment or event. */
    private static final int QUERIED_DAY_COUNT = 230;

    @Option(names = "--configuration", description = "${COMPLETION-CANDIDATES}; default ${DEFAULT-VALUE}")
    FreightConfiguration configuration = FreightConfiguration.BASELINE;

    @Option(names = "--workers", description = "Overrides the configuration's worker count")
    int workerCount;

    @Option(names = "--scale", description = "Overrides the configuration's scale")
    double scale;

    @Option(names = "--data-seed", description = "Default ${DEFAULT-VALUE}")
    long seed = 1;

    @Option(
            names = "--skip-old-days",
            description = "Generates no day that only tracking lookups scan, which halves the data")
    boolean skipsOldDays;

    public DataOptions() {}

    public DataOptions(FreightConfiguration defaultConfiguration) {
        configuration = defaultConfiguration;
    }

    public FreightData createData() {
        double share = configuration.extent == Extent.FLEET_SHARE
                ? (double) getWorkerCount() / FreightConfiguration.FLEET.workerCount
                : 1;
        return new FreightData(
                seed,
                share * (scale > 0 ? scale : configuration.scale),
                configuration.extent == Extent.ALL_TABLES,
                share,
                getFirstDay());
    }

    private int getFirstDay() {
        return skipsOldDays ? FreightData.DAY_COUNT - QUERIED_DAY_COUNT : 0;
    }

    public int getWorkerCount() {
        return workerCount > 0 ? workerCount : configuration.workerCount;
    }
}
