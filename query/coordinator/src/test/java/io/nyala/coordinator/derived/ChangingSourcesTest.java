package io.nyala.coordinator.derived;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangingSourcesTest {
    private long nowNanos;
    private final ChangingSources sources = new ChangingSources(() -> nowNanos);

    @Test
    void postponesAFileUntilItsChangesPause() {
        assertThat(IntStream.rangeClosed(1, 6).mapToObj(version -> recordAfterTwoSeconds(1, version)))
                .containsExactly(false, false, false, true, true, true);
        assertThat(recordAfterTwoSeconds(2, 7)).isFalse();
        assertThat(IntStream.range(0, 2).mapToObj(_ -> recordAfterTwoSeconds(1, 6)))
                .containsExactly(true, false);
    }

    private boolean recordAfterTwoSeconds(long contentId, int version) {
        nowNanos += 2_000_000_000;
        DataFile file = new DataFile(contentId, 100, 10, 0, 1, 0, List.of(), ByteString.EMPTY)
                .withDeletionVector(
                        100 + version,
                        new DeletionVector(
                                contentId, version, new DeletionVector.VectorFile(200 + version, 50, 0, 1), 0));
        return sources.recordSource(
                ByteString.copyFromUtf8("version " + version),
                List.of(new ScanSplit(file, new ColumnMapping(Map.of()), List.of())));
    }
}
