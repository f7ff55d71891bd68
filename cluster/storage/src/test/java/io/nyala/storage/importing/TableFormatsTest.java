package io.nyala.storage.importing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableFormatsTest {
    @Test
    void hiveBaseIsRefusedWhileAWorkerMayOmitALaterOne() {
        String path = "orders/base_0000001/0";
        assertThatThrownBy(() -> TableFormats.checkHiveListing(Stream.of(path), 5))
                .hasMessageContaining(path);
        assertThatCode(() -> {
                    TableFormats.checkHiveListing(Stream.of(path), 6);
                    TableFormats.checkHiveListing(Stream.of("orders/day=1/0"), 5);
                })
                .doesNotThrowAnyException();
    }
}
