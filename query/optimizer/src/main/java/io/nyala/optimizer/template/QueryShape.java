package io.nyala.optimizer.template;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.rule.ExpressionSimplifier;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The analyzer's plan with a parameter slot in place of each constant that a condition compares with a column. A slot is a Column
 * with a negative id. Equal constants share one, so that rules which compare conditions find the same equalities for all values.
 *
 * <p>No rule may read the value of a slot, except for an estimate. So a shape has only this form: projections, aggregates, sorts
 * and limits, above filters and joins of scans. Nothing is computed below a condition, since that could put a constant in place
 * of its column, and the comparison would be folded. See journal/plan-templates.md.
 */
public final class QueryShape {
    /** Longer lists vary in length, and rarely repeat a shape. */
    private static final int MAX_SLOT_COUNT = 32;

    private final ExpressionSimplifier simplifier;
    private final List<Literal> values = new ArrayList<>();
    private final PlanNode root;
    private boolean hasTooManySlots;

    private QueryShape(PlanNode analyzedRoot, PlanningContext context) {
        simplifier = new ExpressionSimplifier(context.evaluationContext());
        root = PlanTraversal.rewriteBottomUp(
                analyzedRoot,
                node -> hasCondition(node) ? ExpressionRewrites.rewriteExpressions(node, this::createSlots) : node);
    }

    /** Returns null if the plan does not have the form of a shape. It evaluates the stable functions of the conditions. */
    public static @Nullable QueryShape findShape(PlanNode analyzedRoot, PlanningContext context) {
        if (!context.isEnabled(OptionalRule.REUSE_TEMPLATES)
                || !context.isEnabled(OptionalRule.SIMPLIFY_EXPRESSIONS)
                // Without a join, a reuse saves no more time than a miss adds.
                || !context.acceptsRewrite(PlanTraversal.containsNode(analyzedRoot, PlanNode.Join.class::isInstance))
                || !hasForm(analyzedRoot)) {
            return null;
        }
        QueryShape shape = new QueryShape(analyzedRoot, context);
        return shape.hasTooManySlots ? null : shape;
    }

    /** Returns the plan with slots. It is equal for all statements of the shape. */
    public PlanNode getRoot() {
        return root;
    }

    /** Returns the plan to optimize, which has this statement's Literal object for each slot. */
    public PlanNode bindRoot() {
        return PlanTraversal.rewriteBottomUp(root, this::bindNode);
    }

    public PlanNode bindNode(PlanNode node) {
        return values.isEmpty() ? node : ExpressionRewrites.rewriteExpressions(node, this::bindExpression);
    }

    public Expression bindExpression(Expression expression) {
        return Expressions.rewriteBottomUp(
                expression, node -> node instanceof Column column && column.id() < 0 ? values.get(~column.id()) : node);
    }

    /**
     * Puts the slots back into a template that was planned from bindRoot. Returns null if a rule may have read a value: its
     * Literal is missing, or there is an equal one that may be a copy.
     */
    public @Nullable PlanTemplate restoreSlots(PlanTemplate template) {
        BitSet restoredSlots = new BitSet();
        BitSet copiedSlots = new BitSet();
        PlanTemplate result =
                template.rewriteExpressions(expression -> Expressions.rewriteBottomUp(expression, node -> {
                    int index = node instanceof Literal ? values.indexOf(node) : -1;
                    if (index < 0) {
                        return node;
                    }
                    (values.get(index) == node ? restoredSlots : copiedSlots).set(index);
                    return createSlot(index);
                }));
        return restoredSlots.cardinality() == values.size() && copiedSlots.isEmpty() ? result : null;
    }

    private static boolean hasForm(PlanNode root) {
        PlanNode node = root;
        while (node instanceof PlanNode.Project
                || node instanceof PlanNode.Aggregate
                || node instanceof PlanNode.Sort
                || node instanceof PlanNode.TopN
                || node instanceof PlanNode.Limit) {
            node = ((PlanNode.Unary) node).input();
        }
        // The references of a CTE share one node object. Inserting slots would copy it, and hide it from
        // SeparateRepeatedPlans.
        Set<PlanNode> visitedNodes = Collections.newSetFromMap(new IdentityHashMap<>());
        return !PlanTraversal.containsNode(
                node, input -> !visitedNodes.add(input) || !(hasCondition(input) || isColumnProjection(input)));
    }

    private static boolean isColumnProjection(PlanNode node) {
        return node instanceof PlanNode.Project project
                && project.expressions().stream().allMatch(Column.class::isInstance);
    }

    private static boolean hasCondition(PlanNode node) {
        return node instanceof TableScan
                || node instanceof PlanNode.Filter
                || (node instanceof PlanNode.Join join && join.asofKey() == null);
    }

    /** Folds the constants first. A constant expression could otherwise become equal to the value of a slot. */
    private Expression createSlots(Expression condition) {
        return Expressions.rewriteBottomUp(simplifier.simplifyCondition(condition), node -> switch (node) {
            case Comparison(ComparisonOperator operator, Column column, Literal value) ->
                new Comparison(operator, column, replaceValue(value));
            case InList(Column column, List<Expression> candidates) ->
                new InList(column, Plans.mapList(candidates, this::replaceValue));
            default -> node;
        });
    }

    private Expression replaceValue(Expression operand) {
        if (!(operand instanceof Literal literal) || literal.value() == null || !isSlotType(literal.type())) {
            return operand;
        }
        int index = values.indexOf(literal);
        if (index < 0 && values.size() == MAX_SLOT_COUNT) {
            hasTooManySlots = true;
            return operand;
        } else if (index < 0) {
            index = values.size();
            // A new object, since the analyzer may use one Literal in several expressions, as it does for a parameter.
            values.add(new Literal(literal.value(), literal.type()));
        }
        return createSlot(index);
    }

    /** SplitNumericScales reads the value of an unconstrained numeric. */
    private static boolean isSlotType(DataType type) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, VARCHAR, UUID -> true;
            default -> type.isFixedNumeric();
        };
    }

    private Column createSlot(int index) {
        return new Column(~index, "$slot", values.get(index).type());
    }
}
