package io.nyala.benchmark.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.benchmark.freight.data.FileSpec;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.TableSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FreightDataTest {
    @ParameterizedTest
    @ValueSource(doubles = {1, 10, 100})
    void noTwoFilesOfATableShareARowKey(double scale) {
        for (TableSpec table : new FreightData(1, scale, true).getHotTables()) {
            long endKey = 0;
            for (FileSpec file : table.files().get().toList()) {
                assertThat(file.firstKey()).as(table.name()).isGreaterThanOrEqualTo(endKey);
                endKey = file.firstKey() + file.rowCount();
            }
        }
    }
}
