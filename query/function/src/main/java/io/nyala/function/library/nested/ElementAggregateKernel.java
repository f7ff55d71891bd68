package io.nyala.function.library.nested;

import static java.util.Objects.requireNonNull;

import io.nyala.function.Accumulator;
import io.nyala.function.AggregateFunction;
import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;

/** Evaluates $aggregate_elements(array, name) with one group per row. A NULL array counts as empty. */
final class ElementAggregateKernel implements ScalarKernel {
    private final AggregateFunction function;
    private final EvaluationContext context;

    ElementAggregateKernel(CallSite site) {
        List<DataType> types = List.of(site.getType(0).getElementType());
        function = FunctionCatalog.getDeclaration((String) requireNonNull(site.findLiteral(1)), types)
                .createAggregate(types);
        context = site.context();
    }

    @Override
    public FlatVector evaluateRows(FlatVector[] arguments, int rowCount) {
        EvaluationBudget.addCopiedRows(arguments[0], RowRanges.getSequence(rowCount), rowCount);
        ListVector arrays = ((ListVector) arguments[0]).compactElements(rowCount);
        int[] groupIds = new int[arrays.elements().size()];
        for (int row = 0, start = 0; row < rowCount; start += arrays.lengths()[row++]) {
            Arrays.fill(groupIds, start, start + arrays.lengths()[row], row);
        }
        Accumulator accumulator = function.createAccumulator(context);
        if (groupIds.length > 0) {
            accumulator.addRows(groupIds, rowCount, new Vector[] {arrays.elements()}, groupIds.length);
        }
        return accumulator.getResults(0, rowCount).toFlat();
    }
}
