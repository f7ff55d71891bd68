package io.nyala.execution.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryOrderTest {
    private static final long SLICE_NANOS = 2_000_000;

    private record Query(QueryOrder.Priority priority, long cpuNanos) {
        Query(int roleId, boolean isBackground, long cpuNanos) {
            this(new QueryOrder.Priority(roleId, isBackground, 0, 0), cpuNanos);
        }
    }

    private final FairQueue<Query> queue = new FairQueue<>(0);
    private long nowNanos;

    @Test
    void aShortQueryOvertakesAnyNumberOfLongOnesButDoesNotStarveThem() {
        addQueries(500, new Query(1, false, QueryOrder.SHORT_LANE_CPU_NANOS));
        addQueries(500, new Query(1, true, 0));
        runSlices(2000);
        Query shortQuery = new Query(1, false, QueryOrder.SHORT_LANE_CPU_NANOS - 1);
        addQueries(1, shortQuery);

        assertThat(runSlices(QueryOrder.LONG_LANE_PERIOD - 1)).containsOnly(shortQuery);
        assertThat(runSlices(1)).doesNotContain(shortQuery);
    }

    @Test
    void aRoleWithOneQueryGetsAsMuchAsARoleWithFiftyAndNoMore() {
        addQueries(50, new Query(1, true, 0));
        runSlices(10_000);
        Query single = new Query(2, false, Long.MAX_VALUE / 8);
        addQueries(1, single);
        runSlices((int) (2 * FairQueue.MAX_CREDIT_NANOS / SLICE_NANOS));

        assertThat(Collections.frequency(runSlices(100), single)).isBetween(49, 51);
    }

    @Test
    void largeQueriesRunInTheOrderOfTheirStartPlusDelay() {
        Query expensive = startLargeQuery(1000);
        Query cheap = startLargeQuery(100);
        assertThat(runSlices(10)).containsOnly(cheap);
        Query laterCheap = startLargeQuery(100);
        assertThat(runSlices(500)).containsOnly(cheap);
        Query latestCheap = startLargeQuery(100);

        assertThat(pollQueries(4)).containsExactly(cheap, laterCheap, expensive, latestCheap);
    }

    @Test
    void aCheapLargeQueryOvertakesABacklogOfExpensiveOnes() {
        Query expensive = startLargeQuery(1000);
        runSlices(1000);
        Query laterExpensive = startLargeQuery(1000);
        runSlices(1000);
        Query cheap = startLargeQuery(150);

        assertThat(pollQueries(3)).containsExactly(cheap, expensive, laterExpensive);
    }

    @Test
    void noLargeQueryIsOvertakenAfterTheMaximumDelay() {
        Query expensive = startLargeQuery(5000);
        nowNanos += QueryOrder.MAX_BATCH_DELAY_NANOS;
        Query cheap = startLargeQuery(50);

        assertThat(pollQueries(2)).containsExactly(expensive, cheap);
    }

    @Test
    void smallQueriesOvertakeALargeOneButDoNotStarveIt() {
        Query large = startLargeQuery(100);
        runSlices(1000);
        addQueries(20, new Query(1, false, 0));

        assertThat(Collections.frequency(runSlices(10 * QueryOrder.BATCH_LANE_PERIOD), large))
                .isEqualTo(10);
    }

    @Test
    void aLargeQueryOvertakesLongOnesButDoesNotStarveThem() {
        addQueries(5, new Query(1, false, QueryOrder.SHORT_LANE_CPU_NANOS));
        Query large = startLargeQuery(1000);

        assertThat(runSlices(QueryOrder.LONG_LANE_PERIOD - 1)).containsOnly(large);
        assertThat(runSlices(1)).doesNotContain(large);
    }

    @Test
    void aSmallQueryFinishesItsTasksBeforeNewerOnesStart() {
        Query older = new Query(new QueryOrder.Priority(1, false, 0, nowNanos), 1_000_000);
        nowNanos += 10_000_000;
        addQueries(5, new Query(new QueryOrder.Priority(1, false, 0, nowNanos), 0));
        addQueries(1, older);

        assertThat(runSlices(5)).containsOnly(older);
    }

    @Test
    void largeQueriesOfTheLongLaneRunOldestFirstAndLeaveALongerOneItsShare() {
        List<Query> queries = Stream.of(2, 1, 3)
                .map(startNanos ->
                        new Query(new QueryOrder.Priority(1, false, 1, startNanos), QueryOrder.SHORT_LANE_CPU_NANOS))
                .toList();
        Query longer = new Query(new QueryOrder.Priority(1, false, 1, 0), QueryOrder.ORDERED_CPU_NANOS);
        queries.forEach(query -> addQueries(1, query));
        addQueries(1, longer);
        runSlices(100);
        List<Query> order = runSlices(100);
        assertThat(order).containsOnly(queries.get(1), longer);
        assertThat(Collections.frequency(order, longer)).isBetween(20, 35);
    }

    private Query startLargeQuery(long delayMillis) {
        Query query = new Query(new QueryOrder.Priority(1, false, delayMillis * 1_000_000, nowNanos), 0);
        addQueries(1, query);
        return query;
    }

    private List<Query> pollQueries(int queryCount) {
        return Stream.generate(() -> {
                    nowNanos += FairQueue.SWEEP_INTERVAL_NANOS;
                    return queue.pollQuery(nowNanos);
                })
                .limit(queryCount)
                .toList();
    }

    private void addQueries(int queryCount, Query query) {
        for (int index = 0; index < queryCount; index++) {
            queue.addQuery(query, query.priority(), query.cpuNanos(), nowNanos);
        }
    }

    private List<Query> runSlices(int sliceCount) {
        List<Query> order = new ArrayList<>();
        while (order.size() < sliceCount) {
            Query query = queue.pollQuery(nowNanos);
            nowNanos += SLICE_NANOS;
            queue.recordSlice(query.priority().roleId(), 1, SLICE_NANOS, nowNanos);
            addQueries(1, query);
            order.add(query);
        }
        return order;
    }
}
