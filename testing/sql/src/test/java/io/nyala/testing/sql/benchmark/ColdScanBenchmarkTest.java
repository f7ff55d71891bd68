package io.nyala.testing.sql.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ColdScanBenchmarkTest extends BenchmarkTestBase {
    @Test
    void coldLookupsReadLittleAndBlockNoQueryThread() throws Exception {
        String output = runBenchmark("cold-scans --dir . --files 2 --row-groups 1 --rounds 1 --disks ssd --base-port "
                + ports.getBasePort());
        Matcher lookup = Pattern.compile("SSD LOOKUP: .* ([0-9.]+) MB per file, minimum ([0-9.]+)")
                .matcher(output);
        assertThat(lookup.find()).as(output).isTrue();
        assertThat(Double.parseDouble(lookup.group(1)) / Double.parseDouble(lookup.group(2)))
                .isBetween(0.9, 1.5);
        assertThat(output).contains("LOOKUP beside 8 scans", "Reads that blocked a query thread: 0");
    }
}
