package io.nyala.runtime.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.runtime.attempt.ScanTracker.LateNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each scan is estimated at 10 ms. */
class ScanTrackerTest {
    private static final long MILLISECOND = 1_000_000;

    private final ScanTracker tracker = new ScanTracker();

    @Test
    void comparesUnderestimatedScansWithTheFirstDelivery() {
        addScans(2);
        assertThat(takeLateIndexes(900)).isEmpty();
        tracker.recordDelivery(0, 1000 * MILLISECOND);
        assertThat(takeLateIndexes(1400)).isEmpty();
        assertThat(takeLateIndexes(1600)).containsExactly(1, 2);
    }

    @Test
    void replacesTheOnlyLateScanEarly() {
        addScans(2);
        tracker.recordDelivery(1, 10 * MILLISECOND);
        assertThat(takeLateIndexes(70)).containsExactly(2);
    }

    @Test
    void theLastTenthIsLateSoonAfterTheMedian() {
        addScans(100);
        IntStream.rangeClosed(1, 89).forEach(nodeIndex -> tracker.recordDelivery(nodeIndex, 20 * MILLISECOND));
        assertThat(takeLateIndexes(30)).isEmpty();
        tracker.recordDelivery(90, 20 * MILLISECOND);
        assertThat(takeLateIndexes(28)).isEmpty();
        assertThat(takeLateIndexes(30)).hasSize(10);
    }

    @Test
    void deadlinesFollowAtDoublingIntervalsWithoutALimit() {
        addScans(3);
        tracker.recordDelivery(1, 20 * MILLISECOND);
        tracker.recordDelivery(2, 20 * MILLISECOND);

        assertThat(IntStream.range(0, 1000)
                        .filter(millis -> !takeLateIndexes(millis).isEmpty()))
                .containsExactly(30, 89, 206, 439, 904);
    }

    @Test
    void aNodeIsSilentIfItHasNotAnsweredSinceItsPreviousDeadline() {
        addScans(1);
        assertThat(tracker.takeLateNodes(100 * MILLISECOND)).containsExactly(new LateNode(1, false));
        tracker.recordAnswer(1);
        assertThat(tracker.takeLateNodes(300 * MILLISECOND)).containsExactly(new LateNode(1, false));
        assertThat(tracker.takeLateNodes(700 * MILLISECOND)).containsExactly(new LateNode(1, true));
    }

    private void addScans(int nodeCount) {
        IntStream.rangeClosed(1, nodeCount).forEach(nodeIndex -> tracker.addScan(nodeIndex, 10 * MILLISECOND, 0));
    }

    private List<Integer> takeLateIndexes(long nowMillis) {
        return tracker.takeLateNodes(nowMillis * MILLISECOND).stream()
                .map(LateNode::nodeIndex)
                .toList();
    }
}
