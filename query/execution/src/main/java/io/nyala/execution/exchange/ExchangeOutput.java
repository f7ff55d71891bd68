package io.nyala.execution.exchange;

import io.nyala.execution.batch.BatchSplitter;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.RowPartitioner;
import io.nyala.execution.memory.PageAllowance;
import io.nyala.execution.pipeline.InputUse;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.execution.sort.SortedMerge;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.Fragment;
import io.nyala.plan.FrequentKeys;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The last sink of a fragment. It coalesces small batches, and broadcasts them or partitions them by key. */
public final class ExchangeOutput implements SinkFactory {
    /** A merge holds several decoded batches of every sender, so sorted batches take only this part of the window. */
    private static final int SORTED_BATCHES_PER_WINDOW = 8;

    /** A batch of this size whose rows all have the same receivers is sent without a copy. */
    private static final int MIN_UNBUFFERED_ROW_COUNT = Batch.TARGET_ROW_COUNT / 4;

    private final ExchangeSink exchange;
    private final List<DataType> types;
    private final int[] hashIndexes;
    private final boolean isPartitioned;
    private final boolean isSorted;
    private final PlanNodeContext context;
    private final @Nullable KeyRouter router;
    private final Fragment fragment;

    /** Receives batches of the output columns of fragment's root. */
    public ExchangeOutput(Fragment fragment, ExchangeSink exchange, PlanNodeContext context) {
        List<Column> columns = fragment.root().getOutputColumns();
        this.exchange = exchange;
        this.fragment = fragment;
        this.context = context;
        this.types = Columns.getTypes(columns);
        this.router = fragment.output() == Fragment.Output.BOUNDS
                ? new KeyRouter(((RoutedSink) exchange).getKeyRoutes())
                : null;
        this.isPartitioned = fragment.output() == Fragment.Output.HASH || router != null;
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
        FrequentKeys frequentKeys = fragment.frequentKeys();
        FrequentKeySender frequentKeySender = frequentKeys == null
                ? null
                : new FrequentKeySender(
                        frequentKeys,
                        fragment.root().getOutputColumns(),
                        exchange.getReceiverCount(),
                        context.evaluationContext());
        return new Sink() {
            @Override
            public void pushBatch(Batch batch) {
                checkLongValues(batch);
                if (frequentKeySender != null) {
                    frequentKeySender.addBatch(batch, partitioner);
                } else if (router == null) {
                    partitioner.addBatch(batch);
                } else {
                    routeBatch(batch, router, partitioner);
                }
            }

            @Override
            public InputUse getInputUse() {
                boolean isScattered = fragment.output() == Fragment.Output.HASH && exchange.getReceiverCount() > 1;
                return isScattered ? InputUse.COPIED : InputUse.RETAINED;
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

    /** Pipelines split their batches, so one above maxPageBytes has a long row. No scan has refused it if it was computed. */
    private void checkLongValues(Batch batch) {
        long maxBytes = context.memory().getPageAllowance().getMaxPageBytes();
        if (batch.getRetainedBytes() > maxBytes && Batches.getFlatBytes(batch) > maxBytes) {
            throw PageAllowance.createLongValueRefusal(Batches.getFlatBytes(batch));
        }
    }

    private void routeBatch(Batch batch, KeyRouter keyRouter, RowPartitioner partitioner) {
        int[] receiverIndexes = batch.rowCount() < MIN_UNBUFFERED_ROW_COUNT || BatchSplitter.isOversized(batch)
                ? null
                : keyRouter.findCommonReceivers(getRoutingKeys(batch), batch.rowCount());
        if (receiverIndexes == null) {
            partitioner.addSelectedRows(
                    batch,
                    (slice, consumer) -> keyRouter.selectRows(getRoutingKeys(slice), slice.rowCount(), consumer));
        } else if (receiverIndexes.length > 0) {
            ((RoutedSink) exchange).multicastBatch(receiverIndexes, Batches.compactBatch(batch, types));
        }
    }

    private LongVector getRoutingKeys(Batch batch) {
        return (LongVector) batch.getColumn(hashIndexes[0]).toFlat();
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
