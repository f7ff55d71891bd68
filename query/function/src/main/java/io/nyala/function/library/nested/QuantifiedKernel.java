package io.nyala.function.library.nested;

import static java.util.Objects.requireNonNull;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.Evaluator;
import io.nyala.function.column.Vectors;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/** Evaluates $any(value, array, symbol, isAll) by applying the operator to batches of the elements of many rows. */
final class QuantifiedKernel implements ScalarKernel {

    private final Evaluator evaluator;

    /** The result of a row without a deciding element: 1 for ALL and 0 for ANY. */
    private final long defaultResult;

    QuantifiedKernel(CallSite site) {
        DataType elementType = site.getType(1).getElementType();
        List<Column> columns = List.of(new Column(0, "value", site.getType(0)), new Column(1, "element", elementType));
        Expression test =
                FunctionCatalog.resolveOperator((String) requireNonNull(site.findLiteral(2)), List.copyOf(columns));
        evaluator = ExpressionCompiler.compileExpression(test, columns, site.context());
        defaultResult = (Boolean) requireNonNull(site.findLiteral(3)) ? 1 : 0;
    }

    @Override
    public FlatVector evaluateRows(FlatVector[] arguments, int rowCount) {
        long[] results = new long[rowCount];
        Arrays.fill(results, defaultResult);
        boolean[] nulls = new boolean[rowCount];
        IntArrayList rows = new IntArrayList();
        IntArrayList elementIndexes = new IntArrayList();
        ListVector arrays = (ListVector) arguments[1];
        for (int row = 0; row < rowCount; row++) {
            nulls[row] = arrays.isNull(row);
            for (int offset = 0; offset < arrays.getLength(row); offset++) {
                rows.add(row);
                elementIndexes.add(arrays.starts()[row] + offset);
                if (rows.size() == Batch.TARGET_ROW_COUNT) {
                    testElements(
                            arguments[0],
                            rows,
                            arrays.elements().gatherRows(elementIndexes.elements(), rows.size()),
                            results,
                            nulls);
                    elementIndexes.clear();
                    rows.clear();
                }
            }
        }
        testElements(
                arguments[0],
                rows,
                arrays.elements().gatherRows(elementIndexes.elements(), rows.size()),
                results,
                nulls);
        for (int row = 0; row < rowCount; row++) {
            nulls[row] &= results[row] == defaultResult;
        }
        return new LongVector(results, nulls, rowCount);
    }

    /** Element i belongs to the array at rows[i]. */
    private void testElements(
            FlatVector values, IntArrayList rows, FlatVector elements, long[] results, boolean[] nulls) {
        EvaluationBudget.checkCancellation();
        Vector[] operands = {values.gatherRows(rows.elements(), rows.size()), elements};
        FlatVector outcomes =
                evaluator.evaluateBatch(new Batch(operands, rows.size())).toFlat();
        for (int index = 0; index < rows.size(); index++) {
            if (outcomes.isNull(index)) {
                nulls[rows.getInt(index)] = true;
            } else if (Vectors.getLongs(outcomes)[index] != defaultResult) {
                results[rows.getInt(index)] = 1 - defaultResult;
            }
        }
    }
}
