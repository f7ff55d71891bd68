package io.nyala.coordinator.spool;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.Batch;
import io.nyala.vector.DataType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultSpoolTest {
    private static final List<DataType> TYPES = List.of(DataType.BIGINT);

    @Test
    void keepsTheOrderAcrossMemoryAndDiskAndLeavesNoFile(@TempDir Path directory) {
        SpoolDirectory spools = new SpoolDirectory(directory, 1000);
        List<Object> values = new ArrayList<>();
        try (ResultSpool spool = spools.createSpool()) {
            for (long value = 0; value < 100; value++) {
                spool.broadcastBatch(Batch.fromRows(TYPES, List.of(List.of(value))));
            }
            spool.readBatches().forEachRemaining(batch -> values.addAll(batch.getRow(TYPES, 0)));
            assertThat(spool.getRowCount()).isEqualTo(100);
        }

        assertThat(values)
                .isEqualTo(java.util.stream.LongStream.range(0, 100).boxed().toList());
        assertThat(directory).isEmptyDirectory();
        assertThat(spools.reserveMemory(1000)).isTrue();
    }
}
