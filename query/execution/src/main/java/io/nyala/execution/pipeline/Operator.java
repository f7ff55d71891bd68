package io.nyala.execution.pipeline;

import io.nyala.vector.Batch;
import org.jspecify.annotations.Nullable;

/** One instance's streaming step between a source and a sink. Used by one thread at a time; no method blocks. */
public interface Operator extends AutoCloseable {
    /** Supplies a batch of at least one row. Called only after pollOutput has returned null. */
    void pushBatch(Batch batch);

    /** Called after pushBatch, and applies to that batch. */
    default InputUse getInputUse() {
        return InputUse.RETAINED;
    }

    /**
     * Does a bounded amount of work. Returns a batch, which is empty if that work gave no rows, or null when the input
     * so far is consumed.
     */
    @Nullable
    Batch pollOutput();

    /** Declares the end of input; pollOutput then returns the retained rows. */
    default void finishInput() {}

    /** Whether further input would be ignored. */
    default boolean isSatisfied() {
        return false;
    }

    @Override
    default void close() {}
}
