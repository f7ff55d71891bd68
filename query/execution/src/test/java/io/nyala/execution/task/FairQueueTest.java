package io.nyala.execution.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FairQueueTest {
    private static final long SLICE_NANOS = 2_000_000;

    enum Lane {
        SHORT,
        BATCH,
        LONG
    }

    private record Query(int roleId, Lane lane) {}

    private final FairQueue<Query> queue = new FairQueue<>(0);
    private long nowNanos;

    @ParameterizedTest
    @EnumSource
    void aLightRoleGoesFirstAndThenGetsHalfBesideAFloodOfShortQueries(Lane lane) {
        addQueries(200, new Query(1, Lane.SHORT));
        runSlices(1000);
        Query light = new Query(2, lane);
        addQueries(1, light);

        assertThat(runSlices(20)).containsOnly(light);
        assertThat(Collections.frequency(runSlices(2000), light)).isBetween(900, 1100);
    }

    @Test
    void aBackloggedRoleRunsItsOldestShortQueryFirstButNewOnesOvertake() {
        FairQueue<Long> startTimes = new FairQueue<>(0, 4);
        for (long startNanos = 10; startNanos > 0; startNanos--) {
            startTimes.addQuery(
                    startNanos,
                    new QueryOrder.Priority(1, false, 0, startNanos),
                    (11 - startNanos) * QueryOrder.UNORDERED_CPU_NANOS,
                    20);
        }
        startTimes.addQuery(20L, new QueryOrder.Priority(1, false, 0, 20), 0, 20);

        assertThat(Stream.generate(() -> startTimes.pollQuery(20)).limit(8))
                .containsExactly(20L, 10L, 9L, 8L, 7L, 1L, 2L, 3L);
    }

    @Test
    void aLightRoleOvertakesAFloodThatHasJustBegun() {
        addQueries(200, new Query(1, Lane.SHORT));
        nowNanos++;
        Query light = new Query(2, Lane.SHORT);
        addQueries(1, light);

        assertThat(runSlices(3)).contains(light);
    }

    @Test
    void aFloodIsThrottledOnAThreadThatGetsLittleProcessorTime() {
        addQueries(200, new Query(1, Lane.SHORT));
        Query light = new Query(2, Lane.SHORT);
        addQueries(1, light);
        int lightCount = 0;
        for (int sliceIndex = 0; sliceIndex < 100; sliceIndex++) {
            nowNanos += 50 * SLICE_NANOS;
            lightCount += Collections.frequency(runSlices(1), light);
        }

        assertThat(lightCount).isBetween(45, 55);
    }

    @Test
    void threeRolesInDifferentLanesGetEqualShares() {
        List<Query> queries = List.of(new Query(1, Lane.SHORT), new Query(2, Lane.BATCH), new Query(3, Lane.LONG));
        queries.forEach(query -> addQueries(100 / query.roleId(), query));

        List<Query> slices = runSlices(6000);

        assertThat(queries)
                .allSatisfy(query ->
                        assertThat(Collections.frequency(slices, query)).isBetween(1900, 2100));
    }

    @Test
    void aThrottledRolesShortQueryOvertakesItsLongOnes() {
        addQueries(50, new Query(1, Lane.LONG));
        runSlices(1000);
        addQueries(50, new Query(2, Lane.SHORT));
        runSlices(1000);
        Query lookup = new Query(1, Lane.SHORT);
        addQueries(1, lookup);

        assertThat(runSlices(6)).contains(lookup);
    }

    @Test
    void aRolesThrottledQueriesDoNotStarveItsOtherQueries() {
        Query report = new Query(1, Lane.LONG);
        addQueries(1, report);
        addQueries(5, new Query(1, Lane.SHORT));
        runSlices(50 * QueryOrder.LONG_LANE_PERIOD);
        Query lookup = new Query(2, Lane.SHORT);
        addQueries(1, lookup);
        assertThat(queue.pollQuery(nowNanos)).isEqualTo(lookup);

        assertThat(Collections.frequency(runSlices(100 * QueryOrder.LONG_LANE_PERIOD), report))
                .isBetween(90, 110);
    }

    @Test
    void idleTimeRepaysEarlierUse() {
        addQueries(1, new Query(1, Lane.LONG));
        runSlices(1000);
        queue.pollQuery(nowNanos);
        assertThat(queue.pollQuery(nowNanos)).isNull();
        nowNanos += FairQueue.MAX_CREDIT_NANOS;
        Query lookup = new Query(1, Lane.SHORT);
        addQueries(1, new Query(2, Lane.BATCH));
        addQueries(1, lookup);

        assertThat(runSlices(5)).containsOnly(lookup);
    }

    @Test
    void useOfManyThreadsWithoutAWaitingQueryIsNoDebt() {
        for (int sliceIndex = 0; sliceIndex < 100_000; sliceIndex++) {
            nowNanos += SLICE_NANOS / 64;
            queue.recordSlice(1, 1, SLICE_NANOS, nowNanos);
        }
        Query earlier = new Query(1, Lane.SHORT);
        addQueries(1, earlier);
        addQueries(1, new Query(2, Lane.SHORT));

        assertThat(runSlices(20)).doesNotContain(earlier);
        assertThat(Collections.frequency(runSlices(2000), earlier)).isBetween(900, 1100);
    }

    @Test
    void aLookupOvertakesTheLargeQueriesOfManyEquallyServedRoles() {
        for (int roleId = 0; roleId < 400; roleId++) {
            addQueries(1, new Query(roleId, Lane.BATCH));
        }
        runSlices(100);
        Query lookup = new Query(399, Lane.SHORT);
        addQueries(1, lookup);

        assertThat(runSlices(1)).containsOnly(lookup);
    }

    @Test
    void everyAddedQueryIsPolledOnce() {
        Random random = new Random(1);
        List<Query> waitingQueries = new ArrayList<>();
        for (int step = 0; step < 200_000; step++) {
            nowNanos += random.nextLong(SLICE_NANOS);
            if (random.nextInt(100) < 49) {
                waitingQueries.add(new Query(random.nextInt(1 + random.nextInt(6)), Lane.values()[random.nextInt(3)]));
                addQueries(1, waitingQueries.getLast());
            } else if (waitingQueries.isEmpty()) {
                assertThat(queue.pollQuery(nowNanos)).isNull();
            } else {
                Query query = queue.pollQuery(nowNanos);
                assertThat(waitingQueries.remove(query)).isTrue();
                queue.recordSlice(query.roleId(), 1, random.nextLong(30 * SLICE_NANOS), nowNanos);
            }
        }
    }

    private void addQueries(int queryCount, Query query) {
        QueryOrder.Priority priority = new QueryOrder.Priority(
                query.roleId(), query.lane() == Lane.LONG, query.lane() == Lane.BATCH ? SLICE_NANOS : 0, nowNanos);
        for (int index = 0; index < queryCount; index++) {
            queue.addQuery(query, priority, 0, nowNanos);
        }
    }

    private List<Query> runSlices(int sliceCount) {
        List<Query> order = new ArrayList<>();
        while (order.size() < sliceCount) {
            Query query = queue.pollQuery(nowNanos);
            nowNanos += SLICE_NANOS;
            queue.recordSlice(query.roleId(), 1, SLICE_NANOS, nowNanos);
            addQueries(1, query);
            order.add(query);
        }
        return order;
    }
}
