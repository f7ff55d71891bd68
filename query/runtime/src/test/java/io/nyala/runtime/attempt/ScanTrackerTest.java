package io.nyala.runtime.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 1 and 2 each have a scan that is estimated at 10 ms. */
class ScanTrackerTest {
    private static final long MILLISECOND = 1_000_000;

    private final ScanTracker tracker = new ScanTracker(1);

    @BeforeEach
    void addScans() {
        tracker.addScan(1, 10 * MILLISECOND, 0);
        tracker.addScan(2, 10 * MILLISECOND, 0);
    }

    @Test
    void comparesUnderestimatedScansWithTheFirstDelivery() {
        assertThat(tracker.takeLateNodes(900 * MILLISECOND)).isEmpty();
        tracker.recordDelivery(0, 1000 * MILLISECOND);
        assertThat(tracker.takeLateNodes(1400 * MILLISECOND)).isEmpty();
        assertThat(tracker.takeLateNodes(1600 * MILLISECOND)).containsExactly(1, 2);
    }

    @Test
    void replacesTheOnlyLateScanEarly() {
        tracker.recordDelivery(1, 10 * MILLISECOND);
        assertThat(tracker.takeLateNodes(70 * MILLISECOND)).containsExactly(2);
    }
}
