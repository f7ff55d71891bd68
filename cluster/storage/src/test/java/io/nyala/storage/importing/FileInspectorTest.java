package io.nyala.storage.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.parquet.ChannelInput;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class FileInspectorTest {
    @Test
    void importsDurations() throws IOException {
        WriteLayout layout =
                new WriteLayout(List.of(new Column(1, "age", DataType.INTERVAL, false)), List.of(), List.of());
        try (ChannelInput input = new ChannelInput(Path.of("src/test/resources/pyarrow-duration.parquet"))) {
            assertThat(FileInspector.inspectFile(input, layout, List.of(), FeatureLevel.MINIMUM)
                            .rowCount())
                    .isOne();
        }
    }

    @Test
    void recordsAWriterZoneOnlyOnceEveryWorkerAppliesIt() throws IOException {
        WriteLayout layout =
                new WriteLayout(List.of(new Column(1, "at", DataType.TIMESTAMP, false)), List.of(), List.of());
        List<String> excludedNames = List.of(ColumnCoverage.ALL_NAMES);
        int level = Feature.WRITER_ZONES.getLevel();
        try (ChannelInput input = new ChannelInput(Path.of("src/test/resources/hive-4.0.1-oslo.parquet"))) {
            assertThatThrownBy(() -> FileInspector.inspectFile(input, layout, excludedNames, level - 1))
                    .hasMessageContaining("until every node is upgraded");
            assertThat(FileInspector.inspectFile(input, layout, excludedNames, level)
                            .mapping()
                            .findReadOptions(1))
                    .isEqualTo("zone=Europe/Oslo");
        }
    }
}
