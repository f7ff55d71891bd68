package io.nyala.function;

import static io.nyala.common.SqlState.OUT_OF_MEMORY;

import io.nyala.common.NyalaException;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.NestedVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Charges the values that one evaluator builds for a batch to its EvaluationMonitor, and polls that for cancellation.
 * Kernels reach the budget of the running evaluation through the static methods. Confined to one thread at a time.
 */
public final class EvaluationBudget {
    /** Processing fewer bytes than this needs neither a reservation nor a cancellation check. */
    public static final int LONG_VALUE_BYTES = 4096;

    /** Reservations are rounded down to a multiple of this, so that an ordinary batch never calls the monitor. */
    private static final long GRANULE_BYTES = 4 << 20;

    private static final long MAX_SPECULATION_BYTES = 32 << 20;

    private static final ScopedValue<EvaluationBudget> CURRENT = ScopedValue.newInstance();

    private final EvaluationMonitor monitor;
    private long resultBytes;
    private long scratchBytes;
    private long cacheBytes;
    private long reservedBytes;
    private long limitBytes = Long.MAX_VALUE;

    public EvaluationBudget(EvaluationContext context) {
        monitor = context.monitor();
    }

    /** Runs computation under this budget, and releases all its bytes afterwards. */
    public <T> T runEvaluation(Supplier<T> computation) {
        return runEvaluation(computation, _ -> 0);
    }

    /** Like runEvaluation, but the bytes that resultSizer reports stay reserved until the next evaluation. */
    public <T> T runEvaluation(Supplier<T> computation, ToLongFunction<T> resultSizer) {
        resultBytes = 0;
        scratchBytes = 0;
        long retainedBytes = 0;
        try {
            T result = ScopedValue.where(CURRENT, this).call(computation::get);
            retainedBytes = reservedBytes == 0 ? 0 : Math.min(resultBytes, resultSizer.applyAsLong(result));
            return result;
        } finally {
            resizeReservation(Math.min(retainedBytes, reservedBytes));
        }
    }

    /** Appends the entries of values at rows to output, if the query has the memory. The caller accounts for output. */
    public void copyRows(Vector values, int[] rows, int rowCount, VectorBuilder output) {
        if (output.hasVariableWidth()) {
            runEvaluation(() -> {
                addCopiedRows(values.toFlat(), rows, rowCount);
                return output;
            });
        }
        output.appendRows(values, rows, rowCount);
    }

    /** Returns the result of an optional computation, or null if it fails or needs more than MAX_SPECULATION_BYTES. */
    public static <T> @Nullable T trySpeculation(Supplier<T> computation) {
        EvaluationBudget budget = getCurrent();
        long oldResultBytes = budget.resultBytes;
        long oldScratchBytes = budget.scratchBytes;
        long oldLimitBytes = budget.limitBytes;
        budget.limitBytes = Math.min(oldLimitBytes, oldResultBytes + oldScratchBytes + MAX_SPECULATION_BYTES);
        try {
            return computation.get();
        } catch (NyalaException _) {
            budget.resultBytes = oldResultBytes;
            budget.scratchBytes = oldScratchBytes;
            return null;
        } finally {
            budget.limitBytes = oldLimitBytes;
        }
    }

    /** Call before allocating byteCount bytes that stay reachable until the evaluation ends. */
    public static void addResultBytes(long byteCount) {
        EvaluationBudget budget = getCurrent();
        budget.resultBytes += byteCount;
        budget.growReservation();
    }

    /** Call before allocating byteCount bytes that become garbage with the current row. The largest request counts. */
    public static void reserveScratchBytes(long byteCount) {
        if (byteCount >= LONG_VALUE_BYTES) {
            EvaluationBudget budget = getCurrent();
            budget.scratchBytes = Math.max(budget.scratchBytes, byteCount);
            budget.growReservation();
        }
    }

    /** Reports a change in the size of a kernel's cache, which counts in this evaluation and in all later ones. */
    public static void changeCacheBytes(long deltaBytes) {
        EvaluationBudget budget = getCurrent();
        budget.cacheBytes += deltaBytes;
        budget.growReservation();
    }

    /** Call before a VectorBuilder copies the entries of values at rows, which may all refer to one long range. */
    public static void addCopiedRows(FlatVector values, int[] rows, int rowCount) {
        if (values instanceof BytesVector bytes) {
            long byteCount = 0;
            for (int index = 0; index < rowCount; index++) {
                byteCount += bytes.lengths()[rows[index]];
            }
            addResultBytes(2 * byteCount);
        } else if (values instanceof NestedVector nested) {
            // Charging in steps ends the measuring early if many rows share a long array.
            int stepRowCount = RowRanges.isSequence(rows) ? 128 : 1;
            EvaluationBudget budget = getCurrent();
            for (int index = 0; index < rowCount; index += stepRowCount) {
                budget.resultBytes +=
                        2 * nested.estimateCopyBytes(rows[index], Math.min(stepRowCount, rowCount - index));
                budget.growReservation();
            }
        }
    }

    public static void checkCancellation() {
        getCurrent().monitor.checkCancellation();
    }

    /** Checks for cancellation if the next step processes a long value. */
    public static void checkCancellation(int byteCount) {
        if (byteCount >= LONG_VALUE_BYTES) {
            checkCancellation();
        }
    }

    private EvaluationBudget() {
        monitor = EvaluationMonitor.DETACHED;
    }

    /** The text formats also run outside any evaluation, where each request is checked by itself. */
    private static EvaluationBudget getCurrent() {
        return CURRENT.isBound() ? CURRENT.get() : new EvaluationBudget();
    }

    private void growReservation() {
        if (resultBytes + scratchBytes > limitBytes) {
            throw new NyalaException(OUT_OF_MEMORY, "out of memory: an optional computation exceeds its limit");
        }
        long usedBytes = resultBytes + scratchBytes + cacheBytes;
        if (usedBytes - reservedBytes >= GRANULE_BYTES) {
            resizeReservation(usedBytes);
        }
    }

    private void resizeReservation(long byteCount) {
        long newBytes = byteCount / GRANULE_BYTES * GRANULE_BYTES;
        if (newBytes != reservedBytes) {
            monitor.resizeReservation(reservedBytes, newBytes);
            reservedBytes = newBytes;
        }
    }
}
