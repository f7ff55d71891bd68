package io.nyala.testing.client;

import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Writes small Parquet files. */
final class ParquetFixtures {
    private ParquetFixtures() {}

    /** @param names separated by commas */
    static Path writeFile(Path path, String names, List<DataType> types, Object[]... rows) throws IOException {
        Files.createDirectories(path.getParent());
        try (BatchFileWriter writer = new BatchFileWriter(path, List.of(names.split(",")), types)) {
            writer.writeBatch(Batch.fromRows(
                    types, Arrays.stream(rows).map(Arrays::asList).toList()));
            writer.finishFile();
        }
        return path;
    }

    static Object[] createRow(Object... values) {
        return values;
    }
}
