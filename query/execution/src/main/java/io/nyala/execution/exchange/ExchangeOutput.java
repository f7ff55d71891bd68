package io.nyala.execution.exchange;

import io.nyala.execution.buffer.Columns;
import io.nyala.execution.buffer.RowPartitioner;
import io.nyala.execution.pipeline.NodeContext;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.execution.sort.SortedMerge;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import io.nyala.vector.DataType;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The last sink of a fragment. It coalesces small batches, and broadcasts them or partitions them by hash. */
public final class ExchangeOutput implements SinkFactory {
    /** A merge holds several decoded batches of every sender, so sorted batches take only this part of the window. */
    private static final int SORTED_BATCHES_PER_WINDOW = 8;

    private final ExchangeSink exchange;
    private final List<DataType> types;
    private final int[] hashIndexes;
    private final boolean isPartitioned;
    private final boolean isSorted;
    private final NodeContext context;

    /** Receives batches of the output columns of fragment's root. */
    public ExchangeOutput(Fragment fragment, ExchangeSink exchange, NodeContext context) {
        List<Column> columns = fragment.root().getOutputColumns();
        this.exchange = exchange;
        this.context = context;
        this.types = Columns.getTypes(columns);
        this.isPartitioned = fragment.output() == Fragment.Output.HASH;
        this.isSorted = fragment.output() == Fragment.Output.BROADCAST
                && (fragment.root() instanceof PlanNode.Sort || fragment.root() instanceof PlanNode.TopN);
        this.hashIndexes = Columns.getIndexes(columns, isPartitioned ? fragment.hashColumns() : List.of());
    }

    @Override
    public Sink createSink() {
        RowPartitioner partitioner = new RowPartitioner(
                types,
                hashIndexes,
                isPartitioned ? exchange.getReceiverCount() : 1,
                RowPartitioner.WORKER_LEVEL,
                context,
                this::sendBatch);
        return new Sink() {
            @Override
            public void pushBatch(Batch batch) {
                partitioner.addBatch(batch);
            }

            @Override
            public CompletableFuture<?> getWritableFuture() {
                return exchange.getWritableFuture();
            }

            @Override
            public boolean finishInput() {
                partitioner.flushPartitions();
                return true;
            }

            @Override
            public void close() {
                partitioner.close();
            }
        };
    }

    @Override
    public CompletableFuture<?> finishInput() {
        return Pipeline.READY;
    }

    private void sendBatch(int receiverIndex, Batch batch) {

        if (isPartitioned) {
            exchange.sendBatch(receiverIndex, batch);
        } else if (isSorted) {
            int sliceRowCount =
                    SortedMerge.getInputRowCount(batch, exchange.getWindowBytes() / SORTED_BATCHES_PER_WINDOW);
            for (int firstRow = 0; firstRow < batch.rowCount(); firstRow += sliceRowCount) {
                exchange.broadcastBatch(
                        batch.sliceRows(firstRow, Math.min(sliceRowCount, batch.rowCount() - firstRow)));
            }
        } else {
            exchange.broadcastBatch(batch);
        }
    }
}
