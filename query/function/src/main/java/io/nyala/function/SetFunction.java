package io.nyala.function;

import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.List;

/** A set-returning function bound to its argument types. Confined to one thread at a time. */
public interface SetFunction {
    /** Returns the default name of each output column. A single column has the function's name. */
    List<String> getOutputNames();

    List<DataType> getOutputTypes();

    /** Starts the call for one row of arguments, and invalidates the previous cursor. context is the same in all calls. */
    Cursor openCursor(Vector[] arguments, int row, EvaluationContext context);

    /** The remaining output rows of one call. */
    interface Cursor {
        /**
         * Appends at most maxRowCount rows to outputs, which has one builder per output type, and returns their count.
         * A count below maxRowCount means that no row remains; later calls return 0.
         */
        int appendRows(VectorBuilder[] outputs, int maxRowCount);
    }
}
