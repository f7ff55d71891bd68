package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.hash.DenseCodeEncoder;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.function.StateFold;
import io.nyala.plan.AggregateCall;
import io.nyala.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Aggregates counts, exact sums, minima and maxima at the dense code of their keys, without group ids. It rejects a batch
 * that it cannot represent, and no total overflows, so range errors arise only in accumulators. One thread at a time may
 * add rows; afterwards several may read. See journal/dense-aggregation.md.
 */
final class DenseTable implements AutoCloseable {
    private static final double MAX_MAGNITUDE = 0x1p62;

    final AggregateLayout layout;
    final List<StateFold> folds;
    final DenseKeyLayout keyLayout;
    /** The groups that readers have returned. */
    final AtomicLong readGroupCount = new AtomicLong();

    private final PlanNodeContext context;
    private final MemoryReservation keyReservation;
    private final MemoryReservation reservation;
    private final DenseCodeEncoder encoder;
    private final PlaneWriter inputWriter;
    private final PlaneWriter stateWriter;
    /** Includes those of merged tables. */
    private final List<PlaneWriter> writers = new ArrayList<>();

    private final AtomicInteger nextPartition = new AtomicInteger();
    private final AtomicInteger openReaderCount = new AtomicInteger();

    DenseTable(AggregateLayout layout, DenseKeyLayout keyLayout, PlanNodeContext context) {
        this.layout = layout;
        folds = layout.findStateFolds(context.evaluationContext());
        this.keyLayout = keyLayout;
        this.context = context;
        keyReservation = context.createReservation();
        reservation = context.createReservation();
        encoder = new DenseCodeEncoder(keyLayout.code(), Columns.getTypes(layout.node.keys()), keyReservation);
        inputWriter = createWriter(layout.readsStates());
        stateWriter = createWriter(true);
    }

    /** Adds a batch of the node's input, or returns false and adds nothing. */
    boolean tryAddInput(Batch batch) {
        return tryAddRows(batch, inputWriter);
    }

    /** Like tryAddInput, for a batch of states. */
    boolean tryMergeStates(Batch batch) {
        return tryAddRows(batch, stateWriter);
    }

    /** Takes the rows of other and closes it, if both have the same layout. */
    boolean tryMergeTable(DenseTable other) {
        if (other.keyLayout != keyLayout || getMaxMagnitude() + other.getMaxMagnitude() > MAX_MAGNITUDE) {
            return false;
        }
        writers.addAll(other.writers);
        other.close();
        updateReservation();
        return true;
    }

    long getRetainedBytes() {
        return keyReservation.getBytes() + reservation.getBytes();
    }

    /** Returns readerCount readers for one thread each, which together return each group once, and then close this table. */
    List<SupplierSource.BatchSupplier> drainGroups(int readerCount, boolean emitsStates) {
        openReaderCount.set(readerCount);
        List<WordPlane> planes =
                writers.stream().flatMap(writer -> writer.getPlanes().stream()).toList();
        return Stream.<SupplierSource.BatchSupplier>generate(() -> new DenseReader(this, planes, emitsStates, context))
                .limit(readerCount)
                .toList();
    }

    SupplierSource.BatchSupplier drainStates() {
        return drainGroups(1, true).getFirst();
    }

    /** Returns a partition that no reader has had, which is PARTITION_COUNT or more after the last. */
    int claimPartition() {
        return nextPartition.getAndIncrement();
    }

    void releaseBytes(long byteCount) {
        reservation.addBytes(-byteCount);
    }

    void finishReader() {
        if (openReaderCount.decrementAndGet() == 0) {
            close();
        }
    }

    @Override
    public void close() {
        keyReservation.close();
        reservation.close();
    }

    private boolean tryAddRows(Batch batch, PlaneWriter writer) {
        if (batch.rowCount() == 0) {
            return true;
        }
        int[] codes = encoder.encodeRows(batch.columns(), batch.rowCount());
        if (codes == null
                || !writer.tryAddRows(batch, codes, MAX_MAGNITUDE - getMaxMagnitude() + writer.getMaxMagnitude())) {
            return false;
        }
        updateReservation();
        return true;
    }

    private double getMaxMagnitude() {
        double magnitude = 0;
        for (PlaneWriter writer : writers) {
            magnitude += writer.getMaxMagnitude();
        }
        return magnitude;
    }

    private void updateReservation() {
        long byteCount = 0;
        for (PlaneWriter writer : writers) {
            for (WordPlane plane : writer.getPlanes()) {
                byteCount += plane.getRetainedBytes();
            }
        }
        reservation.setBytes(byteCount);
    }

    /** Defines the totals as DenseReader describes them. */
    private PlaneWriter createWriter(boolean readsStates) {
        List<FoldOperand> operands = new ArrayList<>();

        int state = 0;
        for (int callIndex = 0; callIndex < layout.functions.size(); callIndex++) {
            AggregateCall call = layout.node.calls().get(callIndex);
            int endState =
                    state + layout.functions.get(callIndex).getStateTypes().size();
            for (; state < endState; state++) {
                StateFold fold = folds.get(state);
                int column = readsStates
                        ? layout.getKeyCount() + state
                        : call.arguments().isEmpty()
                                ? FoldOperand.NO_COLUMN
                                : Columns.getIndex(
                                        layout.getInputColumns(),
                                        call.arguments().getFirst());
                addOperand(operands, readsStates && fold == StateFold.COUNT ? StateFold.SUM : fold, column, state);
                if (fold == StateFold.SUM) {
                    addOperand(operands, StateFold.COUNT, column, folds.size() + state);
                }
            }
        }
        PlaneWriter writer = new PlaneWriter(operands, keyLayout.slotBits());
        writers.add(writer);
        return writer;
    }

    private static void addOperand(List<FoldOperand> operands, StateFold fold, int column, int totalIndex) {
        FoldOperand operand = operands.stream()
                .filter(other -> other.fold == fold && other.column == column)
                .findFirst()
                .orElse(null);
        if (operand == null) {
            operand = new FoldOperand(fold, column);
            operands.add(operand);
        }
        operand.totalIndexes.add(totalIndex);
    }
}
