package io.nyala.testing.sql.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FreightBenchmarkTest extends BenchmarkTestBase {
    private static final String DATA = " --configuration small --workers 1 --scale 0.0001";
    private static final String TRAFFIC = " --rate 20 --sessions 4 --warmup-seconds 0 --seconds 2 --seed 1";

    @Test
    void everyCommandRunsOnOneCluster() throws Exception {
        assertThat(runBenchmark(
                        "freight local --dir . --keep-running --copy-directory copy --cluster-argument=--catalog-replicas=1"
                                + DATA + TRAFFIC + getClusterArguments()))
                .contains("Imported 7 tables", " 0 failed, 0 wrong");
        runBenchmark("freight generate --worker-index 0 --import-directory generated" + DATA);
        assertThat(directory.resolve("generated/customers/0.parquet"))
                .hasSameBinaryContentAs(directory.resolve("copy/customers/0.parquet"));
        assertThat(runBenchmark("freight import --urls urls" + DATA)).contains("Imported 0 tables");
        runBenchmark("freight run --urls urls --record run.json" + DATA + TRAFFIC);
        assertThat(runBenchmark("freight check run.json")).contains(" 0 failed, 0 wrong");
        assertThat(runBenchmark("freight cache --dir . --cpu --rounds 1" + DATA + TRAFFIC))
                .containsPattern("off +processor ms per query: \\d");
        assertThat(runBenchmark(
                        "freight compare --urls urls --copy-directory copy --measure lookup --rounds 1 --seconds 1"
                                + DATA))
                .containsPattern("DuckDB +one-partition aggregate");
    }
}
