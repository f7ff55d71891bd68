package io.nyala.storage.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.metadata.column.Column;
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
    void importsDurationsOnlyOnceEveryWorkerCanReadThem() throws IOException {
        WriteLayout layout =
                new WriteLayout(List.of(new Column(1, "age", DataType.INTERVAL, false)), List.of(), List.of());
        try (ChannelInput input = new ChannelInput(Path.of("src/test/resources/pyarrow-duration.parquet"))) {
            assertThatThrownBy(() -> FileInspector.inspectFile(input, layout, List.of(), FeatureLevel.MINIMUM))
                    .hasMessageContaining("until every node is upgraded");
            assertThat(FileInspector.inspectFile(input, layout, List.of(), FeatureLevel.PERMANENT_LABELS)
                            .rowCount())
                    .isOne();
        }
    }
}
