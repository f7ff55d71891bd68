package io.nyala.optimizer.join;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns the equalities between the two inputs of each join into hash keys, and computes their operands below it. */
public final class ExtractJoinKeys implements OptimizerRule {
    private final ColumnAllocator allocator;

    public ExtractJoinKeys(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root, node -> node instanceof Join join ? extractKeys(join, allocator) : node);
    }

    private static PlanNode extractKeys(Join join, ColumnAllocator allocator) {
        Set<Column> rightColumns = Plans.getOutputSet(join.right());
        Map<Column, Expression> leftAssignments = new LinkedHashMap<>();
        Map<Column, Expression> rightAssignments = new LinkedHashMap<>();
        List<JoinKey> keys = new ArrayList<>(join.keys());
        List<Expression> remaining = new ArrayList<>();
        for (Expression conjunct : splitConjuncts(join.condition())) {
            Comparison equality = Predicates.orientEquality(conjunct, rightColumns::contains);
            if (equality == null || FunctionRegistry.isVolatile(equality)) {
                remaining.add(conjunct);
                continue;
            }
            keys.add(new JoinKey(
                    Plans.assignColumn(removeWideningCast(equality.left()), leftAssignments, allocator),
                    Plans.assignColumn(removeWideningCast(equality.right()), rightAssignments, allocator),
                    equality.operator() == ComparisonOperator.EQUAL ? NullMatching.NEVER : NullMatching.EQUAL));
        }
        return new Join(
                join.kind(),
                Plans.appendColumns(join.left(), leftAssignments),
                Plans.appendColumns(join.right(), rightAssignments),
                keys,
                combineConjuncts(remaining),
                join.mark(),
                join.asofKey());
    }

    /** These casts keep the encoding, and would only hide the scanned column from runtime filters. */
    private static Expression removeWideningCast(Expression expression) {
        if (expression instanceof Cast(Expression operand, DataType target, boolean _)) {
            TypeKind source = operand.type().kind();
            if ((source.isInteger() && target.kind() == TypeKind.BIGINT)
                    || (source == TypeKind.SMALLINT && target.kind() == TypeKind.INTEGER)
                    || (source == TypeKind.VARCHAR && target.kind() == TypeKind.TEXT)) {
                return operand;
            }
        }
        return expression;
    }
}
