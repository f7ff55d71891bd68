package io.nyala.optimizer.rule;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.EvaluationContext;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Folds constants and brings boolean expressions into the normal form that the other rules match. */
public final class ExpressionSimplifier {
    private final EvaluationContext context;

    public ExpressionSimplifier(EvaluationContext context) {
        this.context = context;
    }

    public Expression simplifyExpression(Expression expression) {
        if (Predicates.isTrivial(expression)) {
            return expression;
        }
        return Expressions.rewriteBottomUp(
                ConstantFolder.foldConstants(expression, context), ExpressionSimplifier::simplifyNode);
    }

    /** Simplifies a filter or join condition, in which NULL and FALSE have the same effect. */
    public Expression simplifyCondition(Expression condition) {
        return replaceNullByFalse(simplifyExpression(condition));
    }

    private static Expression replaceNullByFalse(Expression condition) {
        return switch (condition) {
            case Literal literal when literal.value() == null -> Literal.FALSE;
            case And and -> simplifyAnd(Plans.mapList(and.operands(), ExpressionSimplifier::replaceNullByFalse));
            case Or or -> simplifyOr(Plans.mapList(or.operands(), ExpressionSimplifier::replaceNullByFalse));
            default -> condition;
        };
    }

    private static Expression simplifyNode(Expression expression) {
        return switch (expression) {
            case Not not -> negateCondition(not.operand());
            case And and -> simplifyAnd(and.operands());
            case Or or -> simplifyOr(or.operands());
            case InList inList
            when inList.candidates().size() == 1 ->
                Predicates.createEquality(inList.operand(), inList.candidates().getFirst());
            default -> expression;
        };
    }

    private static Expression negateCondition(Expression condition) {
        return switch (condition) {
            case Not not -> not.operand();
            case Literal literal ->
                literal.value() instanceof Boolean value ? new Literal(!value, DataType.BOOLEAN) : literal;
            case And and -> simplifyOr(Plans.mapList(and.operands(), ExpressionSimplifier::negateCondition));
            case Or or -> simplifyAnd(Plans.mapList(or.operands(), ExpressionSimplifier::negateCondition));
            case Comparison comparison ->
                new Comparison(comparison.operator().negateOperator(), comparison.left(), comparison.right());
            default -> new Not(condition);
        };
    }

    private static Expression simplifyAnd(List<Expression> operands) {
        List<Expression> conjuncts = removeDuplicates(splitConjuncts(new And(operands)));
        return conjuncts.contains(Literal.FALSE) ? Literal.FALSE : combineConjuncts(conjuncts);
    }

    private static Expression simplifyOr(List<Expression> operands) {
        List<Expression> flattened = new ArrayList<>();
        for (Expression operand : operands) {
            if (operand instanceof Or or) {
                flattened.addAll(or.operands());
            } else if (operand.equals(Literal.TRUE)) {
                return Literal.TRUE;
            } else if (!operand.equals(Literal.FALSE)) {
                flattened.add(operand);
            }
        }
        List<Expression> disjuncts = mergeEqualities(removeDuplicates(flattened));
        return disjuncts.size() < 2 ? Predicates.combineDisjuncts(disjuncts) : extractCommonFactors(disjuncts);
    }

    /** Rewrites (a AND b) OR (a AND c) to a AND (b OR c), which exposes join keys. */
    private static Expression extractCommonFactors(List<Expression> disjuncts) {
        List<Expression> factors = new ArrayList<>(splitConjuncts(disjuncts.getFirst()));
        for (Expression disjunct : disjuncts) {
            factors.retainAll(splitConjuncts(disjunct));
        }
        factors.removeIf(factor -> FunctionRegistry.isVolatile(factor) || Predicates.needsGuard(factor));
        if (factors.isEmpty()) {
            return new Or(disjuncts);
        }
        List<Expression> remainders = Plans.mapList(
                disjuncts,
                disjunct -> combineConjuncts(
                        Plans.filterList(splitConjuncts(disjunct), conjunct -> !factors.contains(conjunct))));
        return simplifyAnd(Plans.concatenate(factors, List.of(simplifyOr(remainders))));
    }

    /** Rewrites a = 1 OR a = 2 to a IN (1, 2). */
    private static List<Expression> mergeEqualities(List<Expression> disjuncts) {
        Map<Column, List<Expression>> candidatesByColumn = new LinkedHashMap<>();
        List<Expression> others = new ArrayList<>();
        for (Expression disjunct : disjuncts) {
            List<Expression> operands = disjunct.getChildren();
            boolean isMembership = disjunct instanceof InList
                    || (disjunct instanceof Comparison comparison && comparison.operator() == ComparisonOperator.EQUAL);
            if (isMembership
                    && operands.getFirst() instanceof Column column
                    && operands.stream().skip(1).allMatch(Literal.class::isInstance)) {
                candidatesByColumn
                        .computeIfAbsent(column, _ -> new ArrayList<>())
                        .addAll(operands.subList(1, operands.size()));
            } else {
                others.add(disjunct);
            }
        }
        if (candidatesByColumn.size() + others.size() == disjuncts.size()) {
            return disjuncts;
        }
        List<Expression> merged = new ArrayList<>();
        candidatesByColumn.forEach(
                (column, candidates) -> merged.add(simplifyNode(new InList(column, removeDuplicates(candidates)))));
        return Plans.concatenate(merged, others);
    }

    static List<Expression> removeDuplicates(List<Expression> expressions) {
        if (expressions.size() < 2) {
            return expressions;
        }
        Set<Expression> seen = new HashSet<>();
        return Plans.filterList(
                expressions, expression -> seen.add(expression) || FunctionRegistry.isVolatile(expression));
    }
}
