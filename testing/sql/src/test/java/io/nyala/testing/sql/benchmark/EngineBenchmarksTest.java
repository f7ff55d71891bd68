package io.nyala.testing.sql.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.benchmark.kernel.KernelCase;
import io.nyala.benchmark.kernel.OperatorCase;
import io.nyala.benchmark.parquet.ColumnCase;
import org.junit.jupiter.api.Test;

class EngineBenchmarksTest extends BenchmarkTestBase {
    @Test
    void kernelRunsEveryCase() throws Exception {
        String output = runBenchmark("kernel --once --batches 1");
        assertThat(KernelCase.values()).allSatisfy(kernel -> assertThat(output).contains("| " + kernel + " | "));
        assertThat(output).doesNotContain("NaN");
    }

    @Test
    void operatorRunsEveryCase() throws Exception {
        String output = runBenchmark("operator --once");
        assertThat(OperatorCase.values())
                .allSatisfy(operator -> assertThat(output).containsPattern(operator + " +avgt"));
    }

    @Test
    void parquetReadsAndWritesAColumn() throws Exception {
        ColumnCase column = ColumnCase.values()[0];
        assertThat(runBenchmark("parquet --once " + column)).contains("| " + column + " | ");
    }

    @Test
    void operatorComparisonAgreesWithDuckDb() throws Exception {
        assertThat(runBenchmark("operator compare --dir cluster --rows 2000 --passes 1 --sample-millis 0"
                        + getClusterArguments()))
                .contains("| CPU ms, Nyala / DuckDB | 2,000 rows |")
                .doesNotContain("differ");
    }

    @Test
    void spillAgreesWithDuckDb() throws Exception {
        assertThat(runBenchmark("operator spill --dir cluster --workers 1 --state-ratio 0.02" + getPortArgument()))
                .contains("Spilled, MB")
                .doesNotContain("differ");
    }

    @Test
    void suitesAgreeWithDuckDb() throws Exception {
        String arguments =
                " --data-dir data --dir cluster --workers 1 --heap 512m --warm-up-passes 0 --passes 1 --base-port "
                        + ports.getBasePort();
        assertThat(runBenchmark("tpc --scale 0.01 --queries 1,3 --keep-running" + arguments))
                .contains("Geometric mean of 2 medians");
        assertThat(runBenchmark("synthetic --shape rows=2000" + arguments))
                .containsPattern("Geometric mean of [1-9]\\d* medians");
    }
}
