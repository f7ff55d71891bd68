package io.nyala.testing.sql.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FreightBenchmarkTest extends BenchmarkTestBase {
    private static final String DATA = " --configuration small --workers 1 --scale 0.0001";
    private static final String TRAFFIC = " --rate 20 --sessions 4 --warmup-seconds 0 --seconds 2 --seed 1";

    @Test
    void sliceRunsTheLiveMixThroughEveryFault() throws Exception {
        // Queries may fail, since the faults together can make every replica of a file unavailable.
        String output = runBenchmark(
                "freight slice --dir . --workers 4 --cores 1 --scale 0.01 --skip-old-days --live --rate 10 --sessions 8 --tracking-rate 4"
                        + " --greedy-rate 5 --warmup-seconds 5 --seconds 3 --seed 1 --faults worker_loss,packet_loss,slow_disk,slow_processor --cluster-argument=--catalog-replicas=1"
                        + getClusterArguments(),
                List.of(0, 1));
        assertThat(output)
                .contains("worker-1 was down", "The greedy role:", "\ntracking ", "\nappend ", "\nupsert ")
                .containsPattern("checked ([1-9]\\d*) of \\1 answers: 0 wrong")
                .containsPattern("second: [1-9]\\d* socket calls")
                .containsPattern("\nrate 10: .* JVM cpu ms/query [1-9]");
    }

    @Test
    void plansSchedulesEveryClassForTheFleet() throws Exception {
        assertThat(runBenchmark("freight plans --configuration small --workers 250 --queries 100"))
                .contains("\nsweep ", "\nheavy ", "The busiest worker has");
    }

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
        runBenchmark("freight run --urls urls --record run.json.gz" + DATA + TRAFFIC);
        assertThat(runBenchmark("freight check run.json.gz")).contains(" 0 failed, 0 wrong");
        assertThat(runBenchmark("freight cache --dir . --cpu --rounds 1" + DATA + TRAFFIC))
                .containsPattern("off +processor ms per query: \\d");
        assertThat(runBenchmark(
                        "freight compare --urls urls --copy-directory copy --measure lookup --rounds 1 --seconds 1"
                                + DATA))
                .containsPattern("DuckDB +one-partition aggregate");
    }
}
