package io.nyala.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.editing.MutableState;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.index.KeyLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadLabelsTest {
    private static final Change UPGRADE = new Operation.RaiseFeatureLevel(Feature.PERMANENT_LABELS.getLevel());

    @Test
    void markerMakesNoCommitARepetition() {
        TestLog log = new TestLog(FeatureLevel.UNRECORDED);
        Change.RecordLabel marker = LoadLabels.createMarker(TestLog.TABLE_ID, "monday");
        MetadataState state = log.commit(marker).state();

        assertThat(LoadLabels.hasLabelOrMarker(state, TestLog.TABLE_ID, "monday"))
                .isTrue();
        assertThat(LoadLabels.isRepeated(state, marker)).isFalse();
        assertThat(LoadLabels.isRepeated(state, new Change.RecordLabel(TestLog.TABLE_ID, "monday")))
                .isFalse();
    }

    @Test
    void labelOfAnEarlierFeatureLevelOutlastsTheLabelsOfOtherTables() {
        MetadataState state = new MetadataState(new MutableState(
                MetadataState.INITIAL.withUncommitted(List.of(new Change.RecordLabel(TestLog.TABLE_ID, "monday")))
                        .content));
        KeyLog labels = state.content.labels;
        // Stands for a million labelled commits, which would take too long.
        Blob fullChunk = new Blob(ByteString.copyFrom(new byte[labels.chunkKeyCount() * 2 * Long.BYTES]));
        List<Blob> chunks = new ArrayList<>(labels.chunks());
        chunks.addAll(Collections.nCopies(labels.maxChunkCount() - 1, fullChunk));
        state.content.labels = labels.withChunks(chunks);

        MetadataState laterState =
                state.withUncommitted(List.of(UPGRADE, new Change.RecordLabel(TestLog.TABLE_ID + 1, "tuesday")));

        assertThat(laterState.hasLabel(TestLog.TABLE_ID, "monday")).isTrue();
        assertThat(laterState.hasLabel(TestLog.TABLE_ID + 1, "tuesday")).isTrue();
    }

    @Test
    void everyLabelKeepsItsDigestThroughBucketSplitsAndACheckpoint() {
        TestLog log = new TestLog(FeatureLevel.UNRECORDED);
        log.commit(UPGRADE);
        List<Change.RecordLabel> labels = IntStream.rangeClosed(1, 20_000)
                .mapToObj(index -> new Change.RecordLabel(TestLog.TABLE_ID + index % 3, "batch-" + index, index))
                .toList();
        MetadataState state = log.commit(labels.toArray(Change[]::new)).state();

        MetadataState restored = StateCodec.decodeRoot(StateCodec.encodeRoot(state), state.indexBlobs());

        assertThat(restored.content.labelIndex.bucketsByMinKey()).hasSizeGreaterThan(9);
        assertThat(labels)
                .allMatch(label -> LoadLabels.hasDigest(restored, label))
                .noneMatch(label -> restored.hasLabel(label.tableId(), "other " + label.label()));
    }
}
