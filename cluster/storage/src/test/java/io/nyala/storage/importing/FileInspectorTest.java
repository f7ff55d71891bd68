package io.nyala.storage.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.nyala.metadata.column.Column;
import io.nyala.metadata.statistics.ColumnSketch;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileInspectorTest {
    @Test
    void importsDurations() throws IOException {
        WriteLayout layout =
                new WriteLayout(List.of(new Column(1, "age", DataType.INTERVAL, false)), List.of(), List.of());
        try (ChannelInput input = new ChannelInput(Path.of("src/test/resources/pyarrow-duration.parquet"))) {
            assertThat(FileInspector.inspectFile(input, layout, List.of()).rowCount())
                    .isOne();
        }
    }

    @Test
    void inspectsADictionaryEntryThatOnlyTheLastBatchUses(@TempDir Path directory) throws IOException {
        List<DataType> types = List.of(DataType.TEXT);
        List<List<Object>> rows = new ArrayList<>();
        for (int row = 0; row < 40_000; row++) {
            rows.add(Collections.singletonList(row % 4 == 0 ? null : "v" + row % 8));
        }
        rows.add(List.of("very long"));
        Path path = directory.resolve("data.parquet");
        try (BatchFileWriter writer = new BatchFileWriter(path, List.of("code"), types)) {
            writer.writeBatch(Batch.fromRows(types, rows));
            writer.finishFile();
        }

        assertThat(inspectColumn(path, DataType.TEXT)
                        .statistics()
                        .sketchesByColumnId()
                        .values())
                .extracting(ColumnSketch::nullCount, ColumnSketch::minimum, ColumnSketch::maximum)
                .containsExactly(tuple(10_000L, "v1", "very long"));
        assertThatThrownBy(() -> inspectColumn(path, DataType.ofLength(TypeKind.VARCHAR, 2)))
                .hasMessageContaining("too long");
    }

    private static FileInspector.Inspection inspectColumn(Path path, DataType type) throws IOException {
        WriteLayout layout = new WriteLayout(List.of(new Column(1, "code", type, false)), List.of(), List.of());
        try (ChannelInput input = new ChannelInput(path)) {
            return FileInspector.inspectFile(input, layout, List.of());
        }
    }

    @Test
    void recordsTheWriterZone() throws IOException {
        WriteLayout layout =
                new WriteLayout(List.of(new Column(1, "at", DataType.TIMESTAMP, false)), List.of(), List.of());
        List<String> excludedNames = List.of(ColumnCoverage.ALL_NAMES);
        try (ChannelInput input = new ChannelInput(Path.of("src/test/resources/hive-4.0.1-oslo.parquet"))) {
            assertThat(FileInspector.inspectFile(input, layout, excludedNames)
                            .mapping()
                            .findReadOptions(1))
                    .isEqualTo("zone=Europe/Oslo");
        }
    }
}
