package io.nyala.benchmark.freight.phase;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.benchmark.freight.driver.RunRecord.QueryOutcome;
import io.nyala.benchmark.freight.query.QueryClass;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class PhaseReportTest {
    @Test
    void reportsTheTailAndItsCause() {
        // Worker n scans from 1 ms to 10 n ms, and works for 4 ms. The last one works for 34 ms.
        var timeline = IntStream.rangeClosed(1, 10)
                .mapToObj(index -> Map.of(
                        "node",
                        "worker-" + index,
                        "fragment_id",
                        1,
                        "start_nanos",
                        1_000_000,
                        "end_nanos",
                        index * 10_000_000,
                        "work_nanos",
                        index == 10 ? 34_000_000 : 4_000_000))
                .toList();
        var plan = List.of(Map.of("text", "Fragment 1 on source nodes, output: result"), Map.of("text", "  Scan t"));
        var profile = QueryProfile.parsePage(
                new QueryOutcome(QueryClass.SWEEP, "sweep", 1, 0, 105, 0, 0, 0, 0, 0, false, null),
                JsonMapper.shared().valueToTree(Map.of("plan", plan, "timeline", timeline)));
        var output = new ByteArrayOutputStream();

        new PhaseReport(new PrintStream(output, true, UTF_8)).printGroup("sweep", List.of(profile));

        assertThat(output.toString(UTF_8))
                .contains(
                        "scan in 1 queries: half of the workers 50.0, 90% 90.0, all 100.0",
                        "start +0.0, work +30.0, wait +20.0; worker-10 was last 1 times",
                        "not started 1, operators 7, waiting 51, ended 40");
    }
}
