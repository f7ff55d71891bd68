package io.nyala.function;

import static io.nyala.common.SqlState.OUT_OF_MEMORY;

import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;

/** Connects the evaluation of expressions to the memory limit and the cancellation of their query. Thread-safe. */
public interface EvaluationMonitor {
    /** For evaluation outside a fragment: one evaluator may hold a quarter of the heap, and is never cancelled. */
    EvaluationMonitor DETACHED = new EvaluationMonitor() {
        @Override
        public void resizeReservation(long oldBytes, long newBytes) {
            long limitBytes = HeapBudget.UNMONITORED_EVALUATION.getLimitBytes();
            if (newBytes > limitBytes) {
                throw new NyalaException(
                        OUT_OF_MEMORY,
                        "out of memory: the values of one expression need more than " + (limitBytes >> 20) + " MiB");
            }
        }

        @Override
        public void checkCancellation() {}
    };

    /** Changes the bytes that one evaluator holds. Throws OUT_OF_MEMORY, and keeps oldBytes, if they do not fit. */
    void resizeReservation(long oldBytes, long newBytes);

    /** Throws a NyalaException if the result is no longer needed. Called once per row by slow functions. */
    void checkCancellation();

    /** Precedes a growth of the statement's plan by byteCount. It may wait for the memory, so the caller holds no shared lock. */
    default void reservePlanBytes(long byteCount) {}
}
