package io.nyala.function.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationMonitor;
import io.nyala.function.ValueLimits;
import io.nyala.function.column.Vectors;
import io.nyala.function.datetime.Intervals;
import io.nyala.function.expression.Expression;
import io.nyala.function.type.TypeCategory;
import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.FlatVector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;

/** Calls a RowFunction once per row. If isStrict, a row with a NULL argument is NULL without a call. */
public final class RowKernel implements ScalarKernel {
    private static final int CHARGED_STEP_BYTES = 16 << 10;

    private final DataType resultType;
    private final boolean isStrict;
    private final RowFunction function;
    private final Row row;
    private final boolean hasBoundedArguments;

    public RowKernel(CallSite site, boolean isStrict, RowFunction function) {
        this.resultType = site.resultType();
        this.isStrict = isStrict;
        this.function = function;
        this.row = new Row(site);
        hasBoundedArguments = site.arguments().stream()
                .map(Expression::type)
                .allMatch(type -> type.getPhysicalType() == PhysicalType.DOUBLE
                        || type.kind().isInteger()
                        || type.kind() == TypeKind.INTERVAL
                        || TypeCategory.of(type.kind()) == TypeCategory.DATETIME);
    }

    @Override
    public FlatVector evaluateRows(FlatVector[] arguments, int rowCount) {
        boolean[] nulls = isStrict ? Vectors.mergeNulls(arguments, rowCount) : null;
        VectorBuilder builder = VectorBuilder.create(resultType, rowCount);
        EvaluationMonitor monitor = row.getContext().monitor();
        long unchargedBytes = 0;
        // A function of numbers and times is short, and has a result of a fixed size.
        boolean isBounded = !builder.hasVariableWidth() && !resultType.equals(DataType.NUMERIC) && hasBoundedArguments;
        if (isBounded && resultType.kind() == TypeKind.INTERVAL) {
            EvaluationBudget.addResultBytes(rowCount * ValueLimits.estimateBytes(Intervals.ZERO));
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls != null && nulls[rowIndex]) {
                builder.appendNull();
                continue;
            }
            row.setPosition(arguments, rowIndex);
            if (isBounded) {
                builder.appendValue(function.evaluateRow(row));
                continue;
            }
            monitor.checkCancellation();
            Object result = function.evaluateRow(row);
            byte[] encodedText = result instanceof String text ? text.getBytes(UTF_8) : null;
            unchargedBytes += encodedText != null ? encodedText.length : ValueLimits.estimateBytes(result);
            if (unchargedBytes >= CHARGED_STEP_BYTES) {
                // A builder of bytes holds its old and its doubled array while it grows.
                EvaluationBudget.addResultBytes((builder instanceof BytesVectorBuilder ? 3 : 2) * unchargedBytes);
                unchargedBytes = 0;
            }
            if (encodedText != null) {
                ((BytesVectorBuilder) builder).appendBytes(encodedText, 0, encodedText.length);
            } else {
                builder.appendValue(result);
            }
        }
        return builder.build();
    }
}
