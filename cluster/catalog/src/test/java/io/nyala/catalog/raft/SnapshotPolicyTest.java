package io.nyala.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SnapshotPolicyTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final SnapshotPolicy policy = new SnapshotPolicy(100, Duration.ofSeconds(2));

    @Test
    void fewSmallEntriesThatAreSlowToApplyStartASnapshot() {
        assertThat(countEntriesUntilDue(10, SECOND_NANOS / 2)).isEqualTo(4);
    }

    @Test
    void manyOrLargeEntriesStartASnapshot() {
        assertThat(countEntriesUntilDue(10, 0)).isEqualTo(100);
        assertThat(countEntriesUntilDue(16 << 20, 0)).isEqualTo(4);
    }

    @Test
    void largeOrSlowSnapshotIsWrittenLessOften() {
        policy.recordSnapshotEnd(160 << 20, 5 * SECOND_NANOS);
        assertThat(countEntriesUntilDue(16 << 20, 0)).isEqualTo(10);
        assertThat(countEntriesUntilDue(10, SECOND_NANOS)).isEqualTo(10);
    }

    private int countEntriesUntilDue(int sizeBytes, long applyNanos) {
        policy.recordSnapshotStart();
        int entryCount = 0;
        for (; !policy.isSnapshotDue(); entryCount++) {
            policy.recordEntry(sizeBytes, applyNanos);
        }
        return entryCount;
    }
}
