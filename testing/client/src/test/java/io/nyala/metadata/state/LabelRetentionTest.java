package io.nyala.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.blob.Blob;
import io.nyala.testing.harness.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LabelRetentionTest {
    private static final int TABLE_ID = 20_000;

    @Test
    @KnownBug(id = "commit-17", failure = "the label of the first load")
    void labelOutlastsTheLabelsOfOtherTables() {
        MetadataState state = new MetadataState(
                MetadataState.INITIAL.withUncommitted(List.of(new Change.RecordLabel(TABLE_ID, "monday"))));
        KeyLog labels = state.labels;
        // Stands for a million labelled commits, which would take too long.
        Blob fullChunk = new Blob(ByteString.copyFrom(new byte[labels.chunkKeyCount() * 2 * Long.BYTES]));
        List<Blob> chunks = new ArrayList<>(labels.chunks());
        chunks.addAll(Collections.nCopies(labels.maxChunkCount() - 1, fullChunk));
        state.labels = labels.withChunks(chunks);

        MetadataState laterState = state.withUncommitted(List.of(new Change.RecordLabel(TABLE_ID + 1, "tuesday")));

        assertThat(laterState.hasLabel(TABLE_ID, "monday"))
                .as("the label of the first load")
                .isTrue();
    }
}
