package io.nyala.execution.write;

import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.WriteSinkFactory;
import io.nyala.metadata.Column;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableWrite;
import io.nyala.storage.FileStore;
import io.nyala.storage.write.FileIdRange;
import io.nyala.storage.write.TableWriter;
import io.nyala.storage.write.WriteLayout;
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
    private final TableWriter writer;
    private final int[] inputIndexes;
    private final MemoryReservation reservation;
    private final CompletableFuture<Batch> output = new CompletableFuture<>();

    public TableWriteSink(FileStore store, TableWrite write, WriteContext writeContext, OperatorContext context) {
        writer = new TableWriter(
                store,
                createLayout(write),
                new FileIdRange(writeContext.writeId(), writeContext.firstSequence(), writeContext.endSequence()));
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
                writer.appendBatch(new Batch(columns, batch.rowCount()));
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
        return new WriteLayout(columns, List.copyOf(keysByIndex.values()));
    }
}
