package io.nyala.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.TestLog;
import org.junit.jupiter.api.Test;

class LoadLabelsTest {
    @Test
    void markerMakesNoCommitARepetition() {
        TestLog log = new TestLog();
        Change.RecordLabel marker = LoadLabels.createMarker(TestLog.TABLE_ID, "monday");
        MetadataState state = log.commit(marker).state();

        assertThat(LoadLabels.hasLabelOrMarker(state, TestLog.TABLE_ID, "monday"))
                .isTrue();
        assertThat(LoadLabels.isRepeated(state, marker)).isFalse();
        assertThat(LoadLabels.isRepeated(state, new Change.RecordLabel(TestLog.TABLE_ID, "monday")))
                .isFalse();
    }
}
