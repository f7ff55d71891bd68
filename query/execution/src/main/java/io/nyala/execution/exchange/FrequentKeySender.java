package io.nyala.execution.exchange;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.buffer.RowPartitioner;
import io.nyala.function.EvaluationContext;
import io.nyala.function.RowFilter;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.FrequentKeys;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Sends the rows with FrequentKeys to all receivers, or to one after the other. Confined to one thread at a time. */
final class FrequentKeySender {
    private final RowFilter filter;
    private final boolean isCopied;
    private final int receiverCount;
    private int nextReceiverIndex;

    FrequentKeySender(FrequentKeys keys, List<Column> columns, int receiverCount, EvaluationContext context) {
        filter = ExpressionCompiler.compileFilter(keys.condition(), columns, context);
        isCopied = keys.isCopied();
        this.receiverCount = receiverCount;
        nextReceiverIndex = ThreadLocalRandom.current().nextInt(receiverCount);
    }

    /** Adds all rows of batch to partitioner, which hashes those with other keys. */
    void addBatch(Batch batch, RowPartitioner partitioner) {
        int rowCount = batch.rowCount();
        int[] rows = new int[rowCount];
        int frequentCount = filter.filterRows(batch, RowRanges.getSequence(rowCount), rowCount, rows);
        if (frequentCount == 0) {
            partitioner.addBatch(batch);
            return;
        }
        partitioner.addSelectedRows(batch.gatherRows(rows, frequentCount), this::selectReceivers);
        boolean[] isFrequent = new boolean[rowCount];
        for (int index = 0; index < frequentCount; index++) {
            isFrequent[rows[index]] = true;
        }
        if (frequentCount < rowCount) {
            partitioner.addBatch(batch.gatherRows(rows, Batches.selectRows(isFrequent, rowCount, false, rows)));
        }
    }

    private void selectReceivers(Batch batch, RowPartitioner.SelectionConsumer consumer) {
        for (int copyCount = isCopied ? receiverCount : 1; copyCount > 0; copyCount--) {
            consumer.acceptRows(nextReceiverIndex, RowRanges.getSequence(batch.rowCount()), batch.rowCount());
            nextReceiverIndex = (nextReceiverIndex + 1) % receiverCount;
        }
    }
}
