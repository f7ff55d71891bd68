package io.nyala.testing.sql.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MetadataBenchmarksTest extends BenchmarkTestBase {
    @Test
    void pruningSelectsFilesByTheirBounds() throws Exception {
        assertThat(runBenchmark("pruning --files 1000 --length-factor 0.001"))
                .contains("1,000 files by gateway: SELECT max(at) FROM t reads 0");
    }

    @Test
    void growthLoadsAndRestartsBothNodes() throws Exception {
        assertThat(runBenchmark("metadata --dir . --steps GROWTH --growth-partitions 2000 --length-factor 0.01"))
                .contains("load 120 tables", "worker restart", "catalog restart");
    }

    @Test
    void everyClusterStepCompletesWithoutAWrongAnswer() throws Exception {
        String steps =
                "IDLE,FOOTPRINT,BASELINE,BYTES,SYNC,VISIBILITY,CATCH_UP,PLANNING,HEALTH,DEATH,FAILOVER,FROZEN_COORDINATOR,OUTAGE,DROP";
        String output = runBenchmark(
                "metadata --dir . --workers 9 --small --scale 0.0001 --rate 10 --length-factor 0.01 --outage-seconds 1 --steps "
                        + steps + getClusterArguments());
        assertThat(output).contains("sees the write", "Received per worker to drop the table");
        assertThat(output.lines())
                .filteredOn(line -> line.contains(" wrong, "))
                .isNotEmpty()
                .allSatisfy(line -> assertThat(line).contains(" 0 wrong"));
    }
}
