package io.nyala.execution.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunQueueTest {
    private static final long SLICE_NANOS = 2_000_000;

    private record Query(int roleId, boolean isBackground, long cpuNanos) {}

    private final RunQueue<Query> queue = new RunQueue<>();
    private long nowNanos;

    @Test
    void aShortQueryOvertakesAnyNumberOfLongOnesButDoesNotStarveThem() {
        addQueries(500, new Query(1, false, RunQueue.SHORT_LANE_CPU_NANOS));
        addQueries(500, new Query(1, true, 0));
        runSlices(2000);
        Query shortQuery = new Query(1, false, RunQueue.SHORT_LANE_CPU_NANOS - 1);
        addQueries(1, shortQuery);

        assertThat(runSlices(RunQueue.LONG_LANE_PERIOD - 1)).containsOnly(shortQuery);
        assertThat(runSlices(1)).doesNotContain(shortQuery);
    }

    @Test
    void aRoleWithOneQueryGetsAsMuchAsARoleWithFiftyAndNoMore() {
        addQueries(50, new Query(1, true, 0));
        runSlices(10_000);
        Query single = new Query(2, false, Long.MAX_VALUE / 8);
        addQueries(1, single);

        assertThat(Collections.frequency(runSlices(100), single)).isBetween(49, 51);
    }

    private void addQueries(int queryCount, Query query) {
        for (int index = 0; index < queryCount; index++) {
            queue.addQuery(query, query.roleId(), query.isBackground(), query.cpuNanos(), nowNanos);
        }
    }

    private List<Query> runSlices(int sliceCount) {
        List<Query> order = new ArrayList<>();
        while (order.size() < sliceCount) {
            Query query = queue.pollQuery();
            nowNanos += SLICE_NANOS;
            queue.recordSlice(query.roleId(), SLICE_NANOS);
            addQueries(1, query);
            order.add(query);
        }
        return order;
    }
}
