package io.nyala.testing.sql.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.PostgresServer;
import org.junit.jupiter.api.Test;

class ClientBenchmarksTest extends BenchmarkTestBase {
    @Test
    void clientPathsAgreeWithPostgres() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), 1);
                PostgresServer postgres = PostgresServer.start()) {
            assertThat(runBenchmark("clients --rows 1000 --tables 9 --runs 1 --url %s --postgres-url %s"
                            .formatted(cluster.getSqlUrl(0), postgres.getSqlUrl())))
                    .contains("| connect |", "| nyala load of 1,000 rows", "| getTables, 9 tables |");
        }
    }

    @Test
    void overloadAnswersEveryStatement() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), 1)) {
            assertThat(runBenchmark("overload --clients 2 --rows 10000 " + cluster.getSqlUrl(0))
                            .lines())
                    .filteredOn(line -> line.contains("in turn"))
                    .hasSize(4)
                    .allSatisfy(line -> assertThat(line).contains(" 0 failed, 0 wrong"));
        }
    }

    @Test
    void modifyLeavesTheExpectedRows() throws Exception {
        assertThat(runBenchmark("modify --dir cluster --workers 1 --rows 20000 --cluster-argument=--catalog-replicas=1"
                        + getClusterArguments()))
                .containsPattern("; ([\\d,]+) remain, of \\1 expected");
    }
}
