package io.nyala.testing.client;

import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;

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

    /** Replaces the footer of path by that of another writer, which footerEdit completes. Returns path. */
    static Path editFooter(Path path, Consumer<FileMetaData> footerEdit) throws IOException {
        byte[] content = Files.readAllBytes(path);
        ByteBuffer tail = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
        int footerStart = content.length - 8 - tail.getInt(content.length - 8);
        FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(content, footerStart, content.length));
        footerEdit.accept(metadata.setCreated_by("parquet-mr version 1.13.1").setKey_value_metadata(new ArrayList<>()));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(content, 0, footerStart);
        Util.writeFileMetaData(metadata, output);
        tail.putInt(content.length - 8, output.size() - footerStart);
        output.write(content, content.length - 8, 8);
        return Files.write(path, output.toByteArray());
    }
}
