package io.nyala.external.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class EqualityDeleteIndexTest {
    /** Iceberg's planner keeps those metrics for 30,000 files at once. */
    @Test
    void wideKeyNeedsTheMetricsOfFewColumns() throws IOException {
        int[] fieldIds = IntStream.rangeClosed(1, 40).toArray();
        Schema schema = new Schema(IntStream.of(fieldIds)
                .mapToObj(id -> Types.NestedField.optional(id, "c" + id, Types.LongType.get()))
                .toList());
        try (InMemoryCatalog catalog = new InMemoryCatalog()) {
            catalog.initialize("memory", Map.of());
            catalog.createNamespace(Namespace.of("freight"));
            BaseTable table = (BaseTable) catalog.createTable(TableIdentifier.of("freight", "t"), schema);
            table.newRowDelta()
                    .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                            .ofEqualityDeletes(fieldIds)
                            .withPath("deletes.parquet")
                            .withFileSizeInBytes(1)
                            .withRecordCount(1)
                            .build())
                    .commit();

            EqualityDeleteIndex index =
                    new EqualityDeleteIndex(table.operations().current(), table.io(), false, () -> {});

            assertThat(index.listKeyNames()).containsExactlyInAnyOrder("c1", "c2", "c3", "c4");
        }
    }
}
