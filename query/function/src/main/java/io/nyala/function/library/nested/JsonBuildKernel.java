package io.nyala.function.library.nested;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.cast.CastKernels;
import io.nyala.function.column.TextColumnWriter;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.text.JsonColumns;
import io.nyala.vector.FlatVector;
import io.nyala.vector.type.TypeKind;
import java.util.Arrays;

/** Evaluates to_json, json_build_array or json_build_object, or their jsonb forms. */
record JsonBuildKernel(CallSite site, Shape shape) implements ScalarKernel {
    enum Shape {
        VALUE,
        ARRAY,
        OBJECT
    }

    private static final byte[] COMMA = ", ".getBytes(UTF_8);
    private static final byte[] COLON = " : ".getBytes(UTF_8);

    @Override
    public FlatVector evaluateRows(FlatVector[] arguments, int rowCount) {
        if (shape == Shape.OBJECT && arguments.length % 2 != 0 && rowCount > 0) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE, "argument list must have even number of elements");
        }
        JsonColumns.ValueWriter[] writers = new JsonColumns.ValueWriter[arguments.length];
        Arrays.setAll(
                writers,
                index -> isKey(index)
                        ? JsonColumns.createKeyWriter(site.getType(index), arguments[index], site.context())
                        : JsonColumns.createWriter(site.getType(index), arguments[index], site.context()));
        boolean[] nulls = shape == Shape.VALUE ? arguments[0].nulls() : null;
        TextColumnWriter output = new TextColumnWriter(rowCount);
        for (int row = 0; row < rowCount; row++) {
            site.context().monitor().checkCancellation();
            if (shape != Shape.VALUE) {
                appendContainer(writers, row, output);
            } else if (nulls == null || !nulls[row]) {
                writers[0].appendValue(row, output);
            }
            output.finishRow();
        }
        return CastKernels.convertToJson(
                output.buildVector(nulls), TypeKind.JSON, site.resultType().kind(), rowCount);
    }

    private boolean isKey(int argumentIndex) {
        return shape == Shape.OBJECT && argumentIndex % 2 == 0;
    }

    private void appendContainer(JsonColumns.ValueWriter[] writers, int row, TextColumnWriter output) {
        output.appendByte(shape == Shape.ARRAY ? '[' : '{');
        for (int index = 0; index < writers.length; index++) {
            if (index > 0) {
                byte[] separator = isKey(index - 1) ? COLON : COMMA;
                output.appendBytes(separator, 0, separator.length);
            }
            writers[index].appendValue(row, output);
        }
        output.appendByte(shape == Shape.ARRAY ? ']' : '}');
    }
}
