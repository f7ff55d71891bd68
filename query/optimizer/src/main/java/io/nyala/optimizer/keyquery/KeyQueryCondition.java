package io.nyala.optimizer.keyquery;

import static io.nyala.function.expression.Expressions.combineConjuncts;

import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a key query summarizes one column, and which condition on a scan's column follows from its rows. */
sealed interface KeyQueryCondition {
    /** Returns the key query over values, which emits exactly the summarized columns. */
    PlanNode createQuery(PlanNode values, ColumnAllocator allocator);

    /** @param type the type of the summarized column */
    Expression createCondition(Column target, DataType type, List<List<Object>> rows);

    /** The target equals one of the values. */
    record Membership() implements KeyQueryCondition {
        static final int MAX_VALUE_COUNT = 10_000;

        @Override
        public PlanNode createQuery(PlanNode values, ColumnAllocator allocator) {
            return new Limit(Plans.createDistinct(values, values.getOutputColumns()), 0, MAX_VALUE_COUNT + 1);
        }

        @Override
        public Expression createCondition(Column target, DataType type, List<List<Object>> rows) {
            if (rows.size() > MAX_VALUE_COUNT) {
                return Literal.TRUE;
            }
            List<Expression> values = rows.stream()
                    .filter(row -> row.getFirst() != null)
                    .<Expression>map(row -> new Literal(row.getFirst(), type))
                    .toList();
            return values.isEmpty() ? Literal.FALSE : TypeCoercion.buildInList(target, values);
        }
    }

    /** The target equals one of any valueCount distinct values, if the first sampleRowCount rows have that many. */
    record AnyValues(long valueCount, long sampleRowCount) implements KeyQueryCondition {
        @Override
        public PlanNode createQuery(PlanNode values, ColumnAllocator allocator) {
            // One of the values may be NULL.
            return new Limit(
                    Plans.createDistinct(new Limit(values, 0, sampleRowCount), values.getOutputColumns()),
                    0,
                    valueCount + 1);
        }

        @Override
        public Expression createCondition(Column target, DataType type, List<List<Object>> rows) {
            return rows.size() > valueCount ? new Membership().createCondition(target, type, rows) : Literal.TRUE;
        }
    }

    /** "target operator value" is true for one of the values. */
    record Range(ComparisonOperator operator) implements KeyQueryCondition {
        @Override
        public PlanNode createQuery(PlanNode values, ColumnAllocator allocator) {
            Column value = values.getOutputColumns().getFirst();
            List<AggregateCall> calls = Plans.mapList(
                    List.of("min", "max"),
                    name -> Plans.createAggregateCall(
                            name,
                            List.of(value),
                            null,
                            allocator.allocateColumn(
                                    name,
                                    FunctionRegistry.getAggregate(name, List.of(value.type()))
                                            .getResultType())));
            return new Aggregate(values, List.of(), calls, AggregateStep.SINGLE);
        }

        @Override
        public Expression createCondition(Column target, DataType type, List<List<Object>> rows) {
            Literal minimum = new Literal(rows.getFirst().getFirst(), type);
            Literal maximum = new Literal(rows.getFirst().getLast(), type);
            return switch (operator) {
                case GREATER, GREATER_OR_EQUAL -> TypeCoercion.buildComparison(operator, target, minimum);
                case LESS, LESS_OR_EQUAL -> TypeCoercion.buildComparison(operator, target, maximum);
                case EQUAL ->
                    combineConjuncts(List.of(
                            TypeCoercion.buildComparison(ComparisonOperator.GREATER_OR_EQUAL, target, minimum),
                            TypeCoercion.buildComparison(ComparisonOperator.LESS_OR_EQUAL, target, maximum)));
                case NOT_EQUAL, DISTINCT, NOT_DISTINCT -> Literal.TRUE;
            };
        }
    }

    /** The row does not sort after the last of the first rowCount rows. The target is the column of the first key. */
    record Threshold(List<SortKey> keys, long rowCount) implements KeyQueryCondition {
        @Override
        public PlanNode createQuery(PlanNode values, ColumnAllocator allocator) {
            return new TopN(values, keys, rowCount);
        }

        @Override
        public Expression createCondition(Column target, DataType type, List<List<Object>> rows) {
            if (rows.isEmpty()) {
                return Literal.FALSE;
            }
            List<Object> lastRow = rows.getLast();
            // Unless the first row has a NULL, no row that sorts before the last has one.
            List<Expression> conjuncts = new ArrayList<>(List.of(createBound(
                    keys.getFirst(), lastRow.getFirst(), rows.getFirst().getFirst() == null)));
            List<Expression> differences = new ArrayList<>();
            for (int index = 1; index < keys.size(); index++) {
                Column previous = keys.get(index - 1).column();
                Object previousValue = lastRow.get(index - 1);
                differences.add(
                        previousValue == null
                                ? new Expression.Not(new Expression.IsNull(previous))
                                : new Comparison(
                                        ComparisonOperator.DISTINCT,
                                        previous,
                                        new Literal(previousValue, previous.type())));
                Expression bound = createBound(
                        keys.get(index), lastRow.get(index), keys.get(index).isNullsFirst());
                conjuncts.add(new Or(Plans.concatenate(differences, List.of(bound))));
            }
            return combineConjuncts(conjuncts);
        }

        private static Expression createBound(SortKey key, @Nullable Object last, boolean acceptsNull) {
            Expression isNull = new Expression.IsNull(key.column());
            if (last == null) {
                return key.isNullsFirst() ? isNull : Literal.TRUE;
            }
            Expression bound = new Comparison(
                    key.isDescending() ? ComparisonOperator.GREATER_OR_EQUAL : ComparisonOperator.LESS_OR_EQUAL,
                    key.column(),
                    new Literal(last, key.column().type()));
            return acceptsNull ? new Or(List.of(bound, isNull)) : bound;
        }
    }
}
