package io.nyala.storage.compaction;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.ReadOptions;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.read.LiveRows;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads the rows of some files in turn, as batches of the table's current columns. Confined to one thread at a time. */
final class MergedRows implements Iterator<Batch>, AutoCloseable {
    private final TableMetadata table;
    private final List<Column> columns;
    private final Iterator<DataFile> files;
    private final Function<DataFile, OpenFile> opener;
    private final Function<DeletionVector, RoaringBitmap> vectorReader;

    @GuardedBy("this")
    private @Nullable OpenFile input;

    @GuardedBy("this")
    private Supplier<@Nullable Batch> reader = () -> null;

    @GuardedBy("this")
    private @Nullable Batch nextBatch;

    @GuardedBy("this")
    private int openedFileCount;

    MergedRows(
            TableMetadata table,
            List<Column> columns,
            List<DataFile> files,
            Function<DataFile, OpenFile> opener,
            Function<DeletionVector, RoaringBitmap> vectorReader) {
        this.vectorReader = vectorReader;
        this.table = table;
        this.columns = columns;
        this.files = files.iterator();
        this.opener = opener;
    }

    @Override
    public synchronized boolean hasNext() {
        nextBatch = nextBatch == null ? reader.get() : nextBatch;
        while (nextBatch == null && files.hasNext()) {
            openFile(files.next());
            nextBatch = reader.get();
        }
        return nextBatch != null;
    }

    @Override
    public synchronized Batch next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return Objects.requireNonNull(pollBatch());
    }

    /** Returns how many of the files have been opened. */
    synchronized int getOpenedFileCount() {
        return openedFileCount;
    }

    /** Returns null at the end of the current file. Unlike hasNext it opens no file, so it never waits for another worker. */
    synchronized @Nullable Batch pollBatch() {
        Batch batch = nextBatch == null ? reader.get() : nextBatch;
        nextBatch = null;
        return batch;
    }

    @Override
    public synchronized void close() {
        if (input != null) {
            input.close();
            input = null;
        }
    }

    @GuardedBy("this")
    private void openFile(DataFile file) {
        close();
        OpenFile opened = opener.apply(file);
        openedFileCount++;
        input = opened;
        ColumnMapping mapping = table.getColumnMapping(file.columnMappingId());
        List<ColumnReader> readers = new ArrayList<>();
        for (Column column : columns) {
            String name = mapping.findName(column.id());
            if (name != null) {
                FileColumn source =
                        Objects.requireNonNull(opened.footer().schema().findColumn(name));
                readers.add(new ColumnReader(
                        ReadOptions.applyOptions((FileColumn.Supported) source, mapping.findReadOptions(column.id())),
                        column.type()));
            }
        }
        BatchFileReader batches =
                new BatchFileReader(opened.input(), opened.footer().rowGroups(), readers);
        reader = () -> {
            Batch batch = batches.readBatch();
            return batch == null ? null : addConstantColumns(batch, mapping, file);
        };
        DeletionVector vector = file.deletionVector();
        if (vector != null) {
            reader = skipDeletedRows(reader, vectorReader.apply(vector));
        }
    }

    private static Supplier<@Nullable Batch> skipDeletedRows(
            Supplier<@Nullable Batch> source, RoaringBitmap deletedRows) {
        AtomicInteger nextRow = new AtomicInteger();
        return () -> {
            for (Batch batch = source.get(); batch != null; batch = source.get()) {
                int[] rows = new int[batch.rowCount()];
                int liveCount = LiveRows.selectRows(deletedRows, nextRow.getAndAdd(rows.length), rows.length, rows);
                if (liveCount > 0) {
                    return batch.gatherRows(rows, liveCount);
                }
            }
            return null;
        };
    }

    /** A column that the file lacks is a partition key column, or was added later. */
    private Batch addConstantColumns(Batch batch, ColumnMapping mapping, DataFile file) {
        Vector[] vectors = new Vector[columns.size()];
        for (int index = 0, readerIndex = 0; index < vectors.length; index++) {
            Column column = columns.get(index);
            int keyIndex = table.getPartitionKey().indexOf(column);
            vectors[index] = mapping.findName(column.id()) == null
                    ? ConstantVector.of(
                            column.type(),
                            keyIndex < 0 ? null : file.partitionValues().get(keyIndex),
                            batch.rowCount())
                    : batch.getColumn(readerIndex++);
        }
        return new Batch(vectors, batch.rowCount());
    }
}
