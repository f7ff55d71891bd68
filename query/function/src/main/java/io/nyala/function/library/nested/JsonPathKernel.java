package io.nyala.function.library.nested;

import io.nyala.function.column.TextColumnWriter;
import io.nyala.function.column.Vectors;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.Row;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.text.JsonPath;
import io.nyala.function.text.JsonPath.Step;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.type.TypeKind;
import java.util.function.Function;

/** Extracts from each JSON value of the first argument the value at the path that the other arguments give. */
final class JsonPathKernel implements ScalarKernel {
    private final Row row;
    private final Function<Row, Step[]> stepReader;
    private final boolean isPathConstant;
    private final boolean isJsonb;
    private final boolean returnsText;

    JsonPathKernel(CallSite site, Function<Row, Step[]> stepReader) {
        this.stepReader = stepReader;
        row = new Row(site);
        isPathConstant = site.arguments().stream().skip(1).allMatch(Literal.class::isInstance);
        isJsonb = site.getType(0).kind() == TypeKind.JSONB;
        returnsText = site.resultType().kind() == TypeKind.TEXT;
    }

    @Override
    public FlatVector evaluateRows(FlatVector[] arguments, int rowCount) {
        BytesVector input = (BytesVector) arguments[0];
        boolean[] argumentNulls = Vectors.mergeNulls(arguments, rowCount);
        boolean[] nulls = new boolean[rowCount];
        TextColumnWriter output = new TextColumnWriter(rowCount);
        JsonPath path = null;
        for (int index = 0; index < rowCount; index++) {
            if (argumentNulls != null && argumentNulls[index]) {
                nulls[index] = true;
            } else {
                if (path == null || !isPathConstant) {
                    row.getContext().monitor().checkCancellation();
                    row.setPosition(arguments, index);
                    path = new JsonPath(stepReader.apply(row), isJsonb);
                }
                int start = input.starts()[index];
                nulls[index] =
                        !path.appendValue(input.data(), start, start + input.lengths()[index], returnsText, output);
            }
            output.finishRow();
        }
        return output.buildVector(nulls);
    }
}
