package io.nyala.optimizer.numeric;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.number.Decimals;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Groups by a rounded quotient, such as floor(price / 10) * 10, in a fixed-scale type, so that it takes the paths of integers. */
public final class NarrowRoundedKeys implements OptimizerRule {
    private static final Set<String> ROUNDING_FUNCTIONS = Set.of("round", "trunc", "floor", "ceil", "ceiling");

    private static final Set<String> OPERATORS = Set.of("+", "-", "*");

    private final ColumnAllocator allocator;

    public NarrowRoundedKeys(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root, node -> node instanceof Aggregate aggregate ? narrowKeys(aggregate) : node);
    }

    private PlanNode narrowKeys(Aggregate aggregate) {
        if (!(aggregate.input() instanceof Project project)
                || Plans.filterList(aggregate.keys(), key -> key.type().equals(DataType.NUMERIC))
                        .isEmpty()) {
            return aggregate;
        }
        Map<Column, Expression> inputs = Plans.getAssignments(project);
        Map<Column, Expression> outputs = Plans.createPassThrough(aggregate.getOutputColumns());
        List<Column> keys = new ArrayList<>();
        for (Column key : aggregate.keys()) {
            Expression value = inputs.getOrDefault(key, key);
            DataType type = findRoundedType(value);
            keys.add(
                    type.isFixedNumeric()
                            ? Plans.assignColumn(ScaledExpressions.convertNumber(value, type), inputs, allocator)
                            : key);
            outputs.put(key, type.isFixedNumeric() ? ScaledExpressions.convertNumber(keys.getLast(), key.type()) : key);
        }
        return keys.equals(aggregate.keys())
                ? aggregate
                : Plans.createProject(
                        new Aggregate(
                                Plans.createProject(project.input(), inputs),
                                keys,
                                aggregate.calls(),
                                aggregate.step()),
                        outputs);
    }

    /** Returns a type with the scale of value that holds all its results, or unconstrained numeric. */
    private static DataType findRoundedType(Expression value) {
        if (value instanceof Call call
                && OPERATORS.contains(call.name())
                && call.arguments().size() == 2) {
            return findResultType(call);
        }
        if (!(value instanceof Call rounding
                && ROUNDING_FUNCTIONS.contains(rounding.name())
                && rounding.arguments().getFirst() instanceof Call quotient
                && quotient.name().equals("/"))) {
            return DataType.NUMERIC;
        }
        long scale = rounding.arguments().size() == 1
                ? 0
                : rounding.arguments().getLast() instanceof Literal(Long decimalCount, DataType _) ? decimalCount : -1;
        DataType dividend = quotient.arguments().getFirst().type();
        DataType divisor = quotient.arguments().getLast().type();
        return dividend.isFixedNumeric() && divisor.isFixedNumeric() && scale >= 0 && scale <= DataType.MAX_PRECISION
                ? Decimals.getExactType(Decimals.getIntegerDigits(dividend) + divisor.scale() + 1, (int) scale)
                : DataType.NUMERIC;
    }

    private static DataType findResultType(Call operation) {
        DataType left = findOperandType(operation.arguments().getFirst());
        DataType right = findOperandType(operation.arguments().getLast());
        if (!operation.type().equals(DataType.NUMERIC) || !left.isFixedNumeric() || !right.isFixedNumeric()) {
            return DataType.NUMERIC;
        }
        int leftDigits = Decimals.getIntegerDigits(left);
        int rightDigits = Decimals.getIntegerDigits(right);
        return operation.name().equals("*")
                ? Decimals.getExactType(leftDigits + rightDigits, left.scale() + right.scale())
                : Decimals.getExactType(Math.max(leftDigits, rightDigits) + 1, Math.max(left.scale(), right.scale()));
    }

    private static DataType findOperandType(Expression operand) {
        if (operand.type().isFixedNumeric()) {
            return operand.type();
        }
        return operand instanceof Literal(BigDecimal number, DataType _) && number.scale() >= 0
                ? Decimals.getExactType(Math.max(1, number.precision() - number.scale()), number.scale())
                : findRoundedType(operand);
    }
}
