package io.nyala.execution.write;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.WriteSinkFactory;
import io.nyala.metadata.column.Column;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableWrite;
import io.nyala.storage.FileWriteAccess;
import io.nyala.storage.importing.ValueValidator;
import io.nyala.storage.layout.SortOrder;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.storage.write.TableWriter;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Executes a TableWrite node. All instances on a worker share one writer, so that they share files too. */
public final class TableWriteSink implements WriteSinkFactory {
    private static final long MAX_BUFFER_BYTES = 512 << 20;

    /** The encoder holds a second copy of the rows of a row group. */
    private static final int RESERVED_BYTES_PER_BUFFERED_BYTE = 2;

    private final TableWriter writer;
    private final int[] inputIndexes;

    /** Empty unless the WriteContext validates text. */
    private final List<Column> validatedColumns;

    private final MemoryReservation reservation;
    private final CompletableFuture<Batch> output = new CompletableFuture<>();

    @GuardedBy("this")
    private long grantedBytes;

    public TableWriteSink(FileWriteAccess store, TableWrite write, WriteContext writeContext, OperatorContext context) {
        WriteLayout layout = createLayout(write);
        validatedColumns = writeContext.validatesText() ? layout.columns() : List.of();
        writer = new TableWriter(
                store,
                layout,
                writeContext.fileIds(),
                TableWrites.getSortKeys(write).isEmpty() ? null : new SortOrder(write.sortColumnIds()));
        inputIndexes = write.columns().stream()
                .map(ScanColumn::column)
                .mapToInt(write.input().getOutputColumns()::indexOf)
                .toArray();
        reservation = context.createReservation();
    }

    @Override
    public Sink createSink() {
        return new Sink() {
            @Override
            public void pushBatch(Batch batch) {
                Vector[] columns =
                        Arrays.stream(inputIndexes).mapToObj(batch::getColumn).toArray(Vector[]::new);
                for (int index = 0; index < validatedColumns.size(); index++) {
                    ValueValidator.validateEncoding(
                            validatedColumns.get(index).name(),
                            validatedColumns.get(index).type(),
                            columns[index]);
                }
                Batch rows = new Batch(columns, batch.rowCount());
                growBuffers(writer.getRetainedBytes() + rows.getRetainedBytes());
                writer.appendBatch(rows);
                reservation.setBytes(writer.getRetainedBytes());
            }

            @Override
            public CompletableFuture<?> getWritableFuture() {
                return writer.getWritableFuture();
            }

            @Override
            public boolean finishInput() {
                return true;
            }
        };
    }

    @Override
    public CompletableFuture<?> finishInput() {
        return writer.finishWrite()
                .thenAccept(
                        result -> output.complete(new WriteResult(result.files(), result.statistics()).encodeBatch()));
    }

    @Override
    public Batch getOutputBatch() {
        return output.resultNow();
    }

    @Override
    public void close() {
        writer.close();
        reservation.close();
    }

    /** The writer flushes at half of its limit. It gets more as long as the worker has more, and otherwise flushes sooner. */
    private synchronized void growBuffers(long neededBytes) {
        if (2 * neededBytes > Math.max(grantedBytes, TableWriter.MIN_MEMORY_BYTES) && grantedBytes < MAX_BUFFER_BYTES) {
            long requestedBytes = Math.min(MAX_BUFFER_BYTES, 3 * neededBytes);
            grantedBytes = reservation.reserveUpTo(RESERVED_BYTES_PER_BUFFERED_BYTE * requestedBytes)
                    / RESERVED_BYTES_PER_BUFFERED_BYTE;
            writer.raiseMemoryLimit(grantedBytes);
        }
    }

    private static WriteLayout createLayout(TableWrite write) {
        List<Column> columns = new ArrayList<>();
        Map<Integer, Column> keysByIndex = new TreeMap<>();
        for (int index = 0; index < write.columns().size(); index++) {
            ScanColumn source = write.columns().get(index);
            Column column = new Column(
                    source.tableColumnId(),
                    write.columnNames().get(index),
                    source.column().type(),
                    false);
            columns.add(column);
            if (source.partitionKeyIndex() >= 0) {
                keysByIndex.put(source.partitionKeyIndex(), column);
            }
        }
        return new WriteLayout(columns, List.copyOf(keysByIndex.values()), write.boundColumnIds());
    }
}
