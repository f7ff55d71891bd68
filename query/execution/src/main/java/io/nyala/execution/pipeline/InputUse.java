package io.nyala.execution.pipeline;

import io.nyala.execution.batch.Batches;
import io.nyala.vector.Batch;

/** What a stage does with the arrays of an input batch, which decides whether their source may reuse them. */
public enum InputUse {
    /** It may read them after it has consumed the batch. */
    RETAINED,

    /** Its outputs for the batch may contain them. It does not read them once pollOutput has returned null. */
    FORWARDED,

    /** It has not read them since pushBatch returned, and no output contains them. */
    COPIED;

    /** Returns the use by a stage that retains or emits only keptRows: input itself, or a result of its gatherRows. */
    public static InputUse ofKeptRows(Batch input, Batch keptRows) {
        return keptRows == input || Batches.sharesNumbers(keptRows) ? RETAINED : COPIED;
    }
}
