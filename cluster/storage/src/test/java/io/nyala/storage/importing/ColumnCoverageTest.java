package io.nyala.storage.importing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileSchema;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ColumnCoverageTest {
    @Test
    void anUnsupportedColumnMustBeExcluded() {
        FileSchema schema =
                new FileSchema(List.of(new FileColumn.Unsupported("shape", "of an unknown type")), 1, Map.of());
        assertThatThrownBy(() -> ColumnCoverage.parseOption(null, _ -> {}).checkSchema(schema, List.of(), List.of()))
                .hasMessageContaining("\"shape\" is not in the table");
        assertThatCode(() -> ColumnCoverage.parseOption("shape", _ -> {}).checkSchema(schema, List.of(), List.of()))
                .doesNotThrowAnyException();
    }
}
