package io.nyala.benchmark.freight.data;

import picocli.CommandLine.Option;

/** The options that identify a freight data set. Every step of one benchmark needs the same values. */
public final class DataOptions {
    @Option(names = "--configuration", description = "${COMPLETION-CANDIDATES}; default ${DEFAULT-VALUE}")
    FreightConfiguration configuration = FreightConfiguration.BASELINE;

    @Option(names = "--workers", description = "Overrides the configuration's worker count")
    int workerCount;

    @Option(names = "--scale", description = "Overrides the configuration's scale")
    double scale;

    @Option(names = "--data-seed", description = "Default ${DEFAULT-VALUE}")
    long seed = 1;

    public FreightData createData() {
        return new FreightData(seed, scale > 0 ? scale : configuration.getScale(), configuration.hasAllTables());
    }

    public int getWorkerCount() {
        return workerCount > 0 ? workerCount : configuration.getWorkerCount();
    }
}
