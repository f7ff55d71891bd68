package io.nyala.function.kernel;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SetFunction;
import io.nyala.function.ValueLimits;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A set-returning function on boxed values. If isStrict, a NULL argument gives no rows. A row of several columns is a List. */
public final class BoxedSetFunction implements SetFunction {
    private final List<DataType> argumentTypes;
    private final List<String> outputNames;
    private final List<DataType> outputTypes;
    private final boolean isStrict;
    private final Function<Row, Iterator<?>> generator;

    /** Shared by successive cursors, so that a pattern is compiled once. */
    private @Nullable Row call;

    public BoxedSetFunction(
            List<DataType> argumentTypes,
            List<String> outputNames,
            List<DataType> outputTypes,
            boolean isStrict,
            Function<Row, Iterator<?>> generator) {
        this.argumentTypes = argumentTypes;
        this.outputNames = outputNames;
        this.outputTypes = outputTypes;
        this.isStrict = isStrict;
        this.generator = generator;
    }

    /** Returns the factory of a strict function with one column. */
    public static Function<List<DataType>, SetFunction> createFactory(
            String name, Function<List<DataType>, DataType> outputTypeRule, Function<Row, Iterator<?>> generator) {
        return types ->
                new BoxedSetFunction(types, List.of(name), List.of(outputTypeRule.apply(types)), true, generator);
    }

    @Override
    public List<String> getOutputNames() {
        return outputNames;
    }

    @Override
    public List<DataType> getOutputTypes() {
        return outputTypes;
    }

    @Override
    public Cursor openCursor(Vector[] arguments, int row, EvaluationContext context) {

        FlatVector[] values = new FlatVector[arguments.length];
        for (int index = 0; index < arguments.length; index++) {
            if (isStrict && arguments[index].isNull(row)) {
                return (_, _) -> 0;
            }
            values[index] = arguments[index].gatherRows(new int[] {row}, 1).toFlat();
        }
        if (call == null) {
            List<Expression> placeholders = argumentTypes.stream()
                    .<Expression>map(type -> new Literal(null, type))
                    .toList();
            call = new Row(new CallSite(outputNames.getFirst(), placeholders, outputTypes.getFirst(), context));
        }
        Row currentCall = call;
        currentCall.setPosition(values, 0);
        EvaluationBudget budget = new EvaluationBudget(context);
        Iterator<?> rows = budget.runEvaluation(() -> generator.apply(currentCall));
        return (outputs, maxRowCount) -> budget.runEvaluation(() -> appendRows(rows, outputs, maxRowCount));
    }

    private static int appendRows(Iterator<?> rows, VectorBuilder[] outputs, int maxRowCount) {
        int rowCount = 0;
        for (; rowCount < maxRowCount && rows.hasNext(); rowCount++) {
            Object next = rows.next();
            EvaluationBudget.addResultBytes(2 * ValueLimits.estimateBytes(next));
            for (int column = 0; column < outputs.length; column++) {
                outputs[column].appendValue(outputs.length == 1 ? next : ((List<?>) next).get(column));
            }
        }
        return rowCount;
    }
}
