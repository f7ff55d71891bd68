package io.nyala.optimizer.rule;

import static java.util.Objects.requireNonNull;

import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.library.aggregate.WideSums;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Project;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes aggregate calls from intermediate results of finer groups. Intermediate results can be combined any number
 * of times, and keep their types. An average is carried as a sum and a count.
 */
public final class AggregateRollup {
    /** The function that combines the results of each function. */
    private static final Map<String, String> COMBINING_NAMES = Map.of(
            "count",
            "sum",
            "sum",
            "sum",
            WideSums.SUM,
            "sum",
            "min",
            "min",
            "max",
            "max",
            "bool_and",
            "bool_and",
            "bool_or",
            "bool_or");

    /** The function that computes the dividend of each average. */
    private static final Map<String, String> SUM_NAMES = Map.of("avg", "sum", WideSums.AVERAGE, WideSums.SUM);

    private final PlanningContext context;
    private final List<AggregateCall> lowerCalls = new ArrayList<>();
    /** The value of each original output in terms of the outputs of lowerCalls. */
    private final Map<Column, Expression> results = new LinkedHashMap<>();

    /** canRollUp must be true for each of calls. */
    AggregateRollup(List<AggregateCall> calls, PlanningContext context) {
        this.context = context;
        for (AggregateCall call : calls) {
            Column output = call.outputs().getFirst();
            String sumName = SUM_NAMES.get(call.name());
            results.put(
                    output,
                    sumName != null
                            ? createQuotient(addLowerCall(sumName, call), addLowerCall("count", call), output.type())
                            : addLowerCall(call.name(), call));
        }
    }

    /** Returns a projection of an aggregate that has a sum and a count in place of each exact average of aggregate. */
    public static Project splitAverages(Aggregate aggregate, PlanningContext context) {
        List<AggregateCall> averages = Plans.filterList(aggregate.calls(), call -> isAverage(call) && canRollUp(call));
        AggregateRollup rollup = new AggregateRollup(averages, context);
        List<AggregateCall> calls = Plans.concatenate(
                Plans.filterList(aggregate.calls(), call -> !averages.contains(call)), rollup.lowerCalls);
        return rollup.finishResults(
                new Aggregate(aggregate.input(), aggregate.keys(), calls, aggregate.step()),
                aggregate.getOutputColumns());
    }

    static boolean isAverage(AggregateCall call) {
        return SUM_NAMES.containsKey(call.name());
    }

    static boolean canRollUp(AggregateCall call) {
        DataType type = call.outputs().getFirst().type();
        // The sum of real values is rounded to real, while their average is not.
        boolean isExactAverage = isAverage(call)
                && (type.equals(DataType.NUMERIC)
                        || call.arguments().getFirst().type().equals(DataType.DOUBLE));
        return (isExactAverage || COMBINING_NAMES.containsKey(call.name()))
                && !call.isDistinct()
                && call.orderBy().isEmpty();
    }

    /** Returns the calls that compute the intermediate results from rows. */
    List<AggregateCall> getLowerCalls() {
        return lowerCalls;
    }

    List<Column> getLowerOutputs() {
        return Plans.mapList(lowerCalls, call -> call.outputs().getFirst());
    }

    /**
     * Combines the intermediate results inputs by keys. Emits keys, the outputs of otherCalls, and last the combined
     * intermediate results as new columns.
     */
    Project combineResults(PlanNode input, List<Column> inputs, List<Column> keys, List<AggregateCall> otherCalls) {
        List<AggregateCall> calls = new ArrayList<>(otherCalls);
        Map<Column, Expression> assignments = Plans.createPassThrough(keys);
        otherCalls.forEach(call -> assignments.putAll(Plans.createPassThrough(call.outputs())));
        for (int index = 0; index < inputs.size(); index++) {
            AggregateCall lowerCall = lowerCalls.get(index);
            Column column = inputs.get(index);
            AggregateCall call =
                    createCall(requireNonNull(COMBINING_NAMES.get(lowerCall.name())), List.of(column), null);
            calls.add(call);
            assignments.put(
                    context.columnAllocator().allocateColumn(lowerCall.name(), column.type()),
                    AggregateCalls.applyEmptyResult(
                            lowerCall,
                            castValue(call.outputs().getFirst(), column.type()),
                            context.evaluationContext()));
        }
        return Plans.createProject(new Aggregate(input, keys, calls, AggregateStep.SINGLE), assignments);
    }

    /** Returns the intermediate results among the outputs of a plan that emits them last. */
    List<Column> findResults(PlanNode plan) {
        List<Column> outputs = plan.getOutputColumns();
        return outputs.subList(outputs.size() - lowerCalls.size(), outputs.size());
    }

    /** Emits outputs: those of the original calls from the intermediate results of input, and the others unchanged. */
    Project finishResults(PlanNode input, List<Column> outputs) {
        ColumnRenamer renamer = new ColumnRenamer(Plans.zipColumns(getLowerOutputs(), findResults(input)));
        return new Project(
                input,
                outputs,
                Plans.mapList(
                        outputs,
                        output ->
                                results.containsKey(output) ? renamer.renameExpression(results.get(output)) : output));
    }

    private Column addLowerCall(String name, AggregateCall original) {
        lowerCalls.add(createCall(name, original.arguments(), original.filter()));
        return lowerCalls.getLast().outputs().getFirst();
    }

    private AggregateCall createCall(String name, List<Column> arguments, @Nullable Column filter) {
        DataType type = FunctionRegistry.getAggregate(name, Plans.mapList(arguments, Column::type))
                .getResultType();
        return Plans.createAggregateCall(
                name, arguments, filter, context.columnAllocator().allocateColumn(name, type));
    }

    /** The sum is NULL whenever the count is 0, so the division cannot fail. */
    private static Expression createQuotient(Column sum, Column count, DataType type) {
        Expression dividend =
                sum.type().kind().isInteger() ? TypeCoercion.buildExplicitCast(sum, DataType.NUMERIC) : sum;
        return castValue(FunctionRegistry.resolveOperator("/", List.of(dividend, count)), type);
    }

    private static Expression castValue(Expression value, DataType type) {
        return value.type().equals(type) ? value : new Cast(value, type, false);
    }
}
