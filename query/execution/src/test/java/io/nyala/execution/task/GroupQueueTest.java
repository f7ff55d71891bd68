package io.nyala.execution.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.nyala.common.share.ShareOwner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupQueueTest {
    private static final long SLICE_NANOS = 2_000_000;

    private record Query(ShareOwner owner, boolean isLong) {}

    private final GroupQueue<Query> queue = new GroupQueue<>(0);
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"1, 3, false", "1, 3, true", "3, 1, true", "100, 300, false", "1, 50, true"})
    void groupsGetTheirWeightsWhateverTheirRolesAndLanes(int firstWeight, int secondWeight, boolean isSecondLong) {
        IntStream.range(0, 10)
                .forEach(roleId -> addQueries(20, new Query(new ShareOwner(roleId, 100, firstWeight), false)));
        Query second = new Query(new ShareOwner(20, 200, secondWeight), isSecondLong);
        addQueries(1, second);
        runSlices(500);

        double secondCount = Collections.frequency(runSlices(50_000), second);

        assertThat(secondCount / (50_000 - secondCount))
                .isCloseTo((double) secondWeight / firstWeight, withinPercentage(5));
    }

    @ParameterizedTest
    @CsvSource({"100, 1000", "2, 1"})
    void aLightRoleGoesBeforeAFloodInItsOwnOrAHeavierGroup(int groupId, int weight) {
        addQueries(200, new Query(new ShareOwner(1, 100, 1000), false));
        runSlices(1000);
        Query light = new Query(new ShareOwner(2, groupId, weight), false);
        addQueries(1, light);

        assertThat(runSlices(20)).containsOnly(light);
    }

    @Test
    void theRolesOfAGroupDivideItsShareEqually() {
        Query light = new Query(new ShareOwner(2, 100, 2), true);
        addQueries(200, new Query(new ShareOwner(1, 100, 2), false));
        addQueries(1, light);
        addQueries(50, new Query(ShareOwner.ofRole(3), false));

        assertThat(Collections.frequency(runSlices(6000), light)).isBetween(1900, 2100);
    }

    private void addQueries(int queryCount, Query query) {
        QueryOrder.Priority priority = new QueryOrder.Priority(query.owner().roleId(), query.isLong(), 0, nowNanos);
        IntStream.range(0, queryCount).forEach(_ -> queue.addQuery(query, query.owner(), priority, 0, nowNanos));
    }

    private List<Query> runSlices(int sliceCount) {
        List<Query> queries = new ArrayList<>();
        while (queries.size() < sliceCount) {
            Query query = queue.pollQuery(nowNanos);
            nowNanos += SLICE_NANOS;
            queue.recordSlice(query.owner(), SLICE_NANOS, nowNanos);
            addQueries(1, query);
            queries.add(query);
        }
        return queries;
    }
}
