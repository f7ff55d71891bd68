package io.nyala.testing.lake;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.types.Types;

/** Writes and reads tables with Iceberg's own library. */
final class IcebergTables {
    private IcebergTables() {}

    static Record createRecord(Types.StructType type, Object... values) {
        Record record = GenericRecord.create(type);
        for (int index = 0; index < values.length; index++) {
            record.set(index, values[index]);
        }
        return record;
    }

    static DataFile appendRow(Table table, Object... values) throws IOException {
        return appendRows(table, List.of(createRecord(table.schema().asStruct(), values)));
    }

    /** @param rows all of one partition */
    static DataFile appendRows(Table table, List<Record> rows) throws IOException {
        PartitionKey partition = new PartitionKey(table.spec(), table.schema());
        partition.partition(new InternalRecordWrapper(table.schema().asStruct()).wrap(rows.getFirst()));
        var writer = new GenericFileWriterFactory.Builder(table)
                .build()
                .newDataWriter(createFiles(table, FileFormat.PARQUET).newOutputFile(), table.spec(), partition);
        try (writer) {
            writer.write(rows);
        }
        table.newAppend().appendFile(writer.toDataFile()).commit();
        return writer.toDataFile();
    }

    /** Writes a position delete file, or from format version 3 a deletion vector. */
    static void deletePositions(Table table, DataFile file, long... positions) throws IOException {
        DeleteFile deleteFile;
        if (TableUtil.formatVersion(table) >= 3) {
            BaseDVFileWriter writer = new BaseDVFileWriter(createFiles(table, FileFormat.PUFFIN), _ -> null);
            try (writer) {
                Arrays.stream(positions)
                        .forEach(position -> writer.delete(file.location(), position, table.spec(), file.partition()));
            }
            deleteFile = writer.result().deleteFiles().getFirst();
        } else {
            var writer = new GenericFileWriterFactory.Builder(table)
                    .build()
                    .newPositionDeleteWriter(
                            createFiles(table, FileFormat.PARQUET).newOutputFile(), table.spec(), file.partition());
            try (writer) {
                Arrays.stream(positions)
                        .forEach(position ->
                                writer.write(PositionDelete.<Record>create().set(file.location(), position)));
            }
            deleteFile = writer.toDeleteFile();
        }
        table.newRowDelta().addDeletes(deleteFile).commit();
    }

    static void deleteEqualRows(Table table, StructLike partition, String columnName, Object... values)
            throws IOException {
        Schema keySchema = table.schema().select(columnName);
        var writer = new GenericFileWriterFactory.Builder(table)
                .equalityFieldIds(new int[] {keySchema.findField(columnName).fieldId()})
                .equalityDeleteRowSchema(keySchema)
                .build()
                .newEqualityDeleteWriter(
                        createFiles(table, FileFormat.PARQUET).newOutputFile(), table.spec(), partition);
        try (writer) {
            Arrays.stream(values).forEach(value -> writer.write(createRecord(keySchema.asStruct(), value)));
        }
        table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
    }

    /** Returns the fields of each row, separated by "|". */
    static List<String> readRows(Table table) throws IOException {
        List<String> rows = new ArrayList<>();
        try (CloseableIterable<Record> records = IcebergGenerics.read(table).build()) {
            records.forEach(record -> rows.add(table.schema().columns().stream()
                    .map(column -> String.valueOf(record.getField(column.name())))
                    .collect(Collectors.joining("|"))));
        }
        return rows;
    }

    private static OutputFileFactory createFiles(Table table, FileFormat format) {
        return OutputFileFactory.builderFor(table, 0, 0).format(format).build();
    }
}
