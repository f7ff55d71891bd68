package io.nyala.storage.importing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.parquet.footer.FileOrigin;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TableFormatsTest {
    @Test
    void refusesTheNameOfSparkOnlyFromTheWriterOfDeltaRs() {
        String path = "a/part-00001-" + new UUID(1, 2) + "-c000.snappy.parquet";
        FileOrigin rustOrigin = new FileOrigin(false, false, true, false, null, false);
        assertThatThrownBy(() -> TableFormats.checkDataFile(path, rustOrigin)).hasMessageContaining("Delta Lake");
        assertThatCode(() -> {
                    TableFormats.checkDataFile("a/part-0.parquet", rustOrigin);
                    TableFormats.checkDataFile(path, new FileOrigin(false, false, false, false, null, false));
                })
                .doesNotThrowAnyException();
    }

    @Test
    void dateOrTimeBeforeAUuidIsNoTableVersion() {
        String suffix = "-" + new UUID(1, 2) + "-0.parquet";
        FileOrigin origin = new FileOrigin(false, false, false, false, null, false);
        assertThatThrownBy(() -> TableFormats.checkDataFile("a/12" + suffix, origin))
                .hasMessageContaining("Delta Lake");
        assertThatCode(() -> {
                    TableFormats.checkDataFile("a/20260131" + suffix, origin);
                    TableFormats.checkDataFile("a/1769817600" + suffix, origin);
                })
                .doesNotThrowAnyException();
    }
}
