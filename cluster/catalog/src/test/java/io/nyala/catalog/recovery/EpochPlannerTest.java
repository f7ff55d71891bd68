package io.nyala.catalog.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EpochPlannerTest {
    private final Random random = new Random(1);
    private final MetadataState backup =
            applyChanges(MetadataState.INITIAL, List.of(new Operation.StartEpoch(1, false)));

    @Test
    void startsEachRestoreAboveTheEarlierOnesAndKeepsTheirFiles() {
        long usedWriteId = backup.getNextWriteId();
        for (int restoreCount = 1; restoreCount <= 4; restoreCount++) {
            List<Change> changes = planEpoch(true, usedWriteId);
            MetadataState restored = applyChanges(backup, changes);

            assertThat(changes).hasSize(restoreCount);
            assertThat(restored.getNextWriteId()).isGreaterThan(usedWriteId + 1_000_000);
            assertThat(restored.isWriteClosed(usedWriteId)).isFalse();
            usedWriteId = restored.getNextWriteId() + 5000;
        }
    }

    @Test
    void forcesAnOrdinaryEpochOnlyIfItsWriteIdsAreUsed() {
        long firstWriteId = applyChanges(backup, planEpoch(false, 0)).getNextWriteId();

        assertThat(planEpoch(false, firstWriteId - 1))
                .singleElement()
                .matches(change -> change instanceof Operation.StartEpoch start && !start.forced());
        assertThat(applyChanges(backup, planEpoch(false, firstWriteId)).getNextWriteId())
                .isGreaterThan(firstWriteId + 1_000_000);
    }

    @Test
    void ignoresTheWriteIdOfAStrayFileName() {
        assertThat(planEpoch(true, (1L << 36) - 1)).hasSize(1);
    }

    private List<Change> planEpoch(boolean forced, long usedWriteId) {
        return EpochPlanner.planEpoch(backup.getNextWriteId(), forced, LongStream.of(usedWriteId), random);
    }

    private static MetadataState applyChanges(MetadataState base, List<Change> changes) {
        MetadataEditor editor = new MetadataEditor(base);
        changes.forEach(editor::applyChange);
        return editor.finish().state();
    }
}
