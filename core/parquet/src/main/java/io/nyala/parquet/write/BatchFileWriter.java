package io.nyala.parquet.write;

import io.nyala.vector.Batch;
import io.nyala.vector.DataType;
import io.nyala.vector.FlatVector;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches as one Parquet file with statistics, a page index and page CRCs. Confined to one thread. The file is
 * complete only after finishFile, and is not fsynced.
 */
public final class BatchFileWriter implements Closeable {
    public static final int ROW_GROUP_ROW_COUNT = 32 * Batch.TARGET_ROW_COUNT;

    /** A multiple of the batch size, so that a scan's batches do not span pages. */
    private static final int PAGE_ROW_COUNT = 4 * Batch.TARGET_ROW_COUNT;

    private static final long MAX_ROW_GROUP_BYTES = 32L << 20;
    private static final int STATISTICS_VALUE_BYTES = 64;
    private static final ParquetProperties PROPERTIES = ParquetProperties.builder()
            .withPageRowCountLimit(PAGE_ROW_COUNT)
            .withMinRowCountForPageSizeCheck(Batch.TARGET_ROW_COUNT)
            .withMaxRowCountForPageSizeCheck(Batch.TARGET_ROW_COUNT)
            .withDictionaryPageSize(256 * 1024)
            .withStatisticsTruncateLength(STATISTICS_VALUE_BYTES)
            .withColumnIndexTruncateLength(STATISTICS_VALUE_BYTES)
            .withSizeStatisticsEnabled(false)
            .withPageWriteChecksumEnabled(true)
            .build();

    private final List<String> columnNames;
    private final List<DataType> types;
    private final MessageType schema;
    private final ChecksumOutputFile output;
    private final ParquetFileWriter fileWriter;
    private @Nullable RowGroup rowGroup;
    private long rowCount;

    /** Creates or replaces the file at path. There must be at least one column. */
    public BatchFileWriter(Path path, List<String> columnNames, List<DataType> types) throws IOException {
        this.columnNames = columnNames;
        this.types = types;
        schema = FileSchemas.createSchema(columnNames, types);
        output = new ChecksumOutputFile(path);
        fileWriter = new ParquetFileWriter(
                output, schema, ParquetFileWriter.Mode.OVERWRITE, MAX_ROW_GROUP_BYTES, 0, null, PROPERTIES);
        fileWriter.start();
    }

    public void writeBatch(Batch batch) throws IOException {
        FlatVector[] columns = new FlatVector[types.size()];
        Arrays.setAll(columns, index -> batch.getColumn(index).toFlat());
        for (int firstRow = 0; firstRow < batch.rowCount(); ) {
            RowGroup group = rowGroup == null ? new RowGroup() : rowGroup;
            rowGroup = group;
            int sliceRowCount = Math.min(
                    batch.rowCount() - firstRow, Batch.TARGET_ROW_COUNT - group.rowCount % Batch.TARGET_ROW_COUNT);
            group.writeRows(columns, firstRow, sliceRowCount);
            firstRow += sliceRowCount;
            rowCount += sliceRowCount;
            if (group.rowCount == ROW_GROUP_ROW_COUNT || group.columnStore.getBufferedSize() >= MAX_ROW_GROUP_BYTES) {
                flushRowGroup();
            }
        }
    }

    /** Ends the current row group, if any, which releases its buffers. */
    public void flushRowGroup() throws IOException {
        if (rowGroup != null) {
            rowGroup.writeToFile();
            rowGroup = null;
        }
    }

    /** Returns the size of the flushed row groups. */
    public long getWrittenBytes() {
        return output.getPos();
    }

    public WrittenFile finishFile() throws IOException {
        flushRowGroup();
        fileWriter.end(FileSchemas.createFooterMetadata(columnNames, types));
        output.close();
        return new WrittenFile(output.getPos(), rowCount, output.getChecksum());
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    /** The encoded pages of the open row group. */
    private final class RowGroup {
        private final ColumnChunkPageWriteStore pageStore = new ColumnChunkPageWriteStore(
                new SnappyPageCompressor(), schema, PROPERTIES.getAllocator(), STATISTICS_VALUE_BYTES, true);
        private final ColumnWriteStore columnStore = PROPERTIES.newColumnWriteStore(schema, pageStore);
        private final VectorWriter[] writers = new VectorWriter[types.size()];
        private int rowCount;

        RowGroup() {
            List<ColumnDescriptor> descriptors = schema.getColumns();
            Arrays.setAll(writers, index -> {
                ColumnDescriptor descriptor = descriptors.get(index);
                return new VectorWriter(types.get(index), descriptor, columnStore.getColumnWriter(descriptor));
            });
        }

        /** Writes column by column. The slice never crosses a row count at which columnStore checks page sizes. */
        void writeRows(FlatVector[] columns, int firstRow, int sliceRowCount) {
            for (int index = 0; index < writers.length; index++) {
                writers[index].writeRows(columns[index], firstRow, firstRow + sliceRowCount);
            }
            for (int row = 0; row < sliceRowCount; row++) {
                columnStore.endRecord();
            }
            rowCount += sliceRowCount;
        }

        void writeToFile() throws IOException {
            fileWriter.startBlock(rowCount);
            columnStore.flush();
            pageStore.flushToFileWriter(fileWriter);
            fileWriter.endBlock();
            columnStore.close();
            pageStore.close();
        }
    }
}
