package io.nyala.function.kernel;

import io.nyala.function.EvaluationMonitor;
import io.nyala.function.column.TextColumnWriter;
import io.nyala.function.column.Vectors;
import io.nyala.vector.FlatVector;

/** Calls a strict function once per row that has no NULL argument. The function writes bytes, not a boxed value. */
public final class TextKernel implements ScalarKernel {
    @FunctionalInterface
    public interface TextFunction {
        /** Appends the result to output. Returns false, having appended nothing, if the result is NULL. */
        boolean writeRow(Row row, TextColumnWriter output);
    }

    private final TextFunction function;
    private final Row row;

    public TextKernel(CallSite site, TextFunction function) {
        this.function = function;
        this.row = new Row(site);
    }

    @Override
    public FlatVector evaluateRows(FlatVector[] arguments, int rowCount) {
        boolean[] argumentNulls = Vectors.mergeNulls(arguments, rowCount);
        boolean[] nulls = null;
        TextColumnWriter output = new TextColumnWriter(rowCount);
        EvaluationMonitor monitor = row.getContext().monitor();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            monitor.checkCancellation();
            row.setPosition(arguments, rowIndex);
            if ((argumentNulls != null && argumentNulls[rowIndex]) || !function.writeRow(row, output)) {
                nulls = nulls == null ? new boolean[rowCount] : nulls;
                nulls[rowIndex] = true;
            }
            output.finishRow();
        }
        return output.buildVector(nulls);
    }
}
