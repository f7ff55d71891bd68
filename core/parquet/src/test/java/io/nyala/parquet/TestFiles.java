package io.nyala.parquet;

import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.parquet.write.PageCompression;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Writes and reads whole files as rows of boxed values. */
final class TestFiles {
    private TestFiles() {}

    static WrittenFile writeRows(Path path, List<DataType> types, List<? extends List<?>> rows) throws IOException {
        return writeRows(path, types, rows, PageCompression.LZ4);
    }

    static WrittenFile writeRows(
            Path path, List<DataType> types, List<? extends List<?>> rows, PageCompression compression)
            throws IOException {
        List<String> names =
                IntStream.range(0, types.size()).mapToObj(index -> "c" + index).toList();
        try (BatchFileWriter writer = new BatchFileWriter(path, names, types, compression)) {
            for (int start = 0; start < rows.size(); start += 3000) {
                writer.writeBatch(Batch.fromRows(types, rows.subList(start, Math.min(rows.size(), start + 3000))));
            }
            return writer.finishFile();
        }
    }

    static List<FileColumn.Supported> getSupportedColumns(ParquetFooter footer) {
        return footer.schema().columns().stream()
                .filter(FileColumn.Supported.class::isInstance)
                .map(FileColumn.Supported.class::cast)
                .toList();
    }

    /** Reads each supported column in its own type. */
    static List<List<Object>> readRows(ParquetInput input) {
        List<FileColumn.Supported> columns = getSupportedColumns(FooterParser.readFooter(input));
        return readRows(
                input, columns.stream().map(FileColumn.Supported::getType).toList());
    }

    static List<List<Object>> readRows(ParquetInput input, List<DataType> types) {
        ParquetFooter footer = FooterParser.readFooter(input);
        List<FileColumn.Supported> columns = getSupportedColumns(footer);
        List<ColumnReader> readers = IntStream.range(0, types.size())
                .mapToObj(index -> new ColumnReader(columns.get(index), types.get(index)))
                .toList();
        ArrayPool pool = new ArrayPool();
        readers.forEach(column -> column.setArrayPool(pool));
        BatchFileReader reader = new BatchFileReader(input, footer.rowGroups(), readers);
        List<List<Object>> rows = new ArrayList<>();
        for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
            for (int row = 0; row < batch.rowCount(); row++) {
                rows.add(batch.getRow(types, row));
            }
            pool.recycleArrays();
        }
        return rows;
    }
}
