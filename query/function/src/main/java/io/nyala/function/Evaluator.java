package io.nyala.function;

import io.nyala.vector.Batch;
import io.nyala.vector.Vector;

/** A compiled expression. Confined to one thread at a time. */
public interface Evaluator {
    /** Returns one value per row, in any Vector encoding. Columns that the expression does not use may be null. */
    Vector evaluateBatch(Batch input);
}
