package io.nyala.execution.sort;

import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.Operator;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, for each partition, the maxRank least leading words of the sort key seen so far, and drops the rows whose word
 * is greater than all of them. Rows that arrive worst first all pass that test at first, so they are buffered and tested
 * again. It passes everything past MAX_WORD_COUNT words, if it drops too few rows, or if its table is refused memory.
 */
public final class RankFilterOperator implements Operator {
    private static final long MAX_WORD_COUNT = 1 << 20;
    private static final long MAX_BUFFER_BYTES = 8 << 20;
    private static final int BATCH_OVERHEAD_BYTES = 256;

    private final MemoryReservation heapsReservation;
    private final MemoryReservation bufferReservation;
    private final Queue<Batch> outputs = new ArrayDeque<>();
    private List<RankHeaps.Candidates> buffer = new ArrayList<>();

    /** Null once the operator passes everything. */
    private @Nullable RankHeaps heaps;

    private long bufferBytes;
    private long grantedBytes;
    private long inputRowCount;
    private long outputRowCount;

    public RankFilterOperator(PlanNode.RankFilter node, List<Column> columns, OperatorContext context) {
        heapsReservation = context.createReservation();
        heaps = new RankHeaps(
                columns, node.partitionBy(), node.key(), node.maxRank(), MAX_WORD_COUNT, heapsReservation);
        bufferReservation = context.createReservation();
    }

    @Override
    public void pushBatch(Batch batch) {
        boolean isIneffective = outputRowCount > Math.max(MAX_WORD_COUNT, inputRowCount * 2 / 3);
        RankHeaps.Candidates candidates =
                isIneffective || heaps == null || !reserveHeaps(heaps.estimatePeakBytes(batch))
                        ? null
                        : heaps.addRows(batch);
        if (candidates == null) {
            finishInput();
            closeHeaps();
            outputs.add(batch);
            return;
        }
        inputRowCount += batch.rowCount();
        addCandidates(candidates);
        if (!reserveBuffer(bufferBytes)) {
            filterBuffer();
            if (!reserveBuffer(2 * bufferBytes)) {
                emitBuffer();
            }
        }
    }

    @Override
    public @Nullable Batch pollOutput() {
        return outputs.poll();
    }

    @Override
    public void finishInput() {
        filterBuffer();
        emitBuffer();
    }

    @Override
    public void close() {
        closeHeaps();
    }

    private void closeHeaps() {
        if (heaps != null) {
            heaps = null;
            heapsReservation.close();
            bufferReservation.close();
        }
    }

    private boolean reserveHeaps(long byteCount) {
        return byteCount <= heapsReservation.getCoveredBytes()
                || heapsReservation.tryReserve(byteCount + byteCount / 8);
    }

    private boolean reserveBuffer(long byteCount) {
        if (byteCount > grantedBytes && byteCount <= MAX_BUFFER_BYTES) {
            grantedBytes = bufferReservation.reserveUpTo(Math.min(MAX_BUFFER_BYTES, 2 * byteCount));
        }
        return byteCount <= grantedBytes;
    }

    /** Buffers those of candidates that pass the current bounds. */
    private void addCandidates(RankHeaps.Candidates candidates) {
        RankHeaps.Candidates kept = Objects.requireNonNull(heaps).filterRows(candidates);
        if (kept.batch().rowCount() > 0) {
            buffer.add(kept);
            bufferBytes += BATCH_OVERHEAD_BYTES
                    + kept.batch().getRetainedBytes()
                    + (long) RankHeaps.BYTES_PER_CANDIDATE * kept.batch().rowCount();
        }
    }

    private void filterBuffer() {
        List<RankHeaps.Candidates> previous = buffer;
        buffer = new ArrayList<>();
        bufferBytes = 0;
        previous.forEach(this::addCandidates);
    }

    private void emitBuffer() {
        for (RankHeaps.Candidates candidates : buffer) {
            outputs.add(candidates.batch());
            outputRowCount += candidates.batch().rowCount();
        }
        buffer.clear();
        bufferBytes = 0;
    }
}
