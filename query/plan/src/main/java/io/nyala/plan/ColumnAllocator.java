package io.nyala.plan;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationMonitor;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.type.DataType;

/**
 * Issues the column ids of one statement. Confined to the planning thread. Whatever enlarges a plan allocates columns, so
 * this is also where a growing plan is charged, cancelled or refused.
 */
public final class ColumnAllocator {
    private static final int MAX_COLUMN_COUNT = 2_000_000;
    private static final int CANCELLATION_CHECK_INTERVAL = 64;

    /** The column, and its entries in the operators' lists. */
    private static final long BYTES_PER_COLUMN = 128;

    private final EvaluationMonitor monitor;
    private int nextId;

    /** For a statement that cannot be cancelled. */
    public ColumnAllocator() {
        this(EvaluationMonitor.DETACHED);
    }

    public ColumnAllocator(EvaluationMonitor monitor) {
        this.monitor = monitor;
    }

    /** Returns an independent allocator that issues the ids which this one will issue next. */
    public ColumnAllocator createCopy() {
        ColumnAllocator copy = new ColumnAllocator(monitor);
        copy.nextId = nextId;
        return copy;
    }

    /** Issues the ids since the creation of copy again. The caller must have discarded their columns. */
    public void restoreCopy(ColumnAllocator copy) {
        nextId = copy.nextId;
    }

    /** Returns a bound above all ids that have been issued. */
    public int getNextId() {
        return nextId;
    }

    /** Issues no further id below endId. */
    public void skipIds(int endId) {
        nextId = Math.max(nextId, endId);
    }

    public Column allocateColumn(String name, DataType type) {
        if (nextId % CANCELLATION_CHECK_INTERVAL == 0) {
            monitor.checkCancellation();
            monitor.reservePlanBytes(CANCELLATION_CHECK_INTERVAL * BYTES_PER_COLUMN);
        }
        if (nextId == MAX_COLUMN_COUNT) {
            throw new NyalaException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "the plan of the statement exceeds the limit of " + MAX_COLUMN_COUNT + " columns in all operators");
        }
        return new Column(nextId++, name, type);
    }
}
