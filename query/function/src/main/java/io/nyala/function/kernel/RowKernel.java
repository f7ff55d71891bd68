package io.nyala.function.kernel;

import io.nyala.vector.DataType;
import io.nyala.vector.FlatVector;
import io.nyala.vector.VectorBuilder;

/** Calls a RowFunction once per row. If isStrict, a row with a NULL argument is NULL without a call. */
public final class RowKernel implements ScalarKernel {
    private final DataType resultType;
    private final boolean isStrict;
    private final RowFunction function;
    private final Row row;

    public RowKernel(CallSite site, boolean isStrict, RowFunction function) {
        this.resultType = site.resultType();
        this.isStrict = isStrict;
        this.function = function;
        this.row = new Row(site);
    }

    @Override
    public FlatVector evaluateRows(FlatVector[] arguments, int rowCount) {
        boolean[] nulls = isStrict ? Vectors.mergeNulls(arguments, rowCount) : null;
        VectorBuilder builder = VectorBuilder.create(resultType, rowCount);
        long resultBytes = 0;
        long maxResultBytes = ValueLimits.MAX_BATCH_GROWTH_BYTES;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls != null && nulls[rowIndex]) {
                builder.appendNull();
                continue;
            }
            row.setPosition(arguments, rowIndex);
            Object result = function.evaluateRow(row);
            resultBytes += ValueLimits.estimateBytes(result);
            if (resultBytes > maxResultBytes) {
                maxResultBytes = ValueLimits.checkBatchBytes(resultBytes, arguments);
            }
            builder.appendValue(result);
        }
        return builder.build();
    }
}
