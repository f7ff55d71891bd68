package io.nyala.optimizer.rollup;

import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.plan.rollup.RollupDefinition.Measure;
import io.nyala.plan.rollup.TimeBucket;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Derives the automatic rollup for an aggregate. Queries that differ only in the constants of their conditions get the same one. */
final class RollupProposal {
    /** Ordering expressions by their text takes time in proportion to their size times their depth. */
    private static final int MAX_EXPRESSION_DEPTH = 100;

    private final FactPath path;
    private final PlanningContext context;
    private final Set<Column> partitionColumns = new HashSet<>();
    private final Set<Expression> conjuncts = new TreeSet<>(Comparator.comparing(Object::toString));
    private final Set<Expression> keys = new TreeSet<>(Comparator.comparing(Object::toString));
    private final Set<Measure> measures = new TreeSet<>(Comparator.comparing(Object::toString));

    RollupProposal(FactPath path, PlanningContext context) {
        this.path = path;
        this.context = context;
        path.listScans().stream()
                .flatMap(scan -> scan.columns().stream())
                .filter(column -> column.partitionKeyIndex() >= 0)
                .forEach(column -> partitionColumns.add((Column) path.inlineExpression(column.column())));
    }

    /** Whether createDefinition may be called. */
    boolean isShallow(Grouping grouping) {
        return Stream.of(
                        path.listScanConjuncts().stream(),
                        path.operators.stream().flatMap(node -> NodeExpressions.getExpressions(node).stream()),
                        grouping.listInputKeys().stream(),
                        grouping.sets().calls().stream()
                                .flatMap(call -> path.createMeasure(call).listExpressions().stream()))
                .flatMap(expressions -> expressions)
                .noneMatch(expression -> Expressions.exceedsDepth(expression, MAX_EXPRESSION_DEPTH));
    }

    RollupDefinition createDefinition(Grouping grouping) {
        for (Expression conjunct : path.listScanConjuncts()) {
            if (isFlagTest(conjunct) && !Predicates.usesOnly(conjunct, partitionColumns)) {
                conjuncts.add(conjunct);
            } else {
                addKeys(conjunct);
            }
        }
        for (PlanNode node : Plans.filterList(path.operators, operator -> !(operator instanceof Project))) {
            NodeExpressions.getExpressions(node).forEach(expression -> addKeys(path.inlineExpression(expression)));
        }
        grouping.listInputKeys().forEach(key -> addKeys(path.inlineExpression(key)));
        for (AggregateCall call : grouping.sets().calls()) {
            Measure measure = path.createMeasure(call);
            Measure stored = Measures.findStoredForm(call, measure);
            if (stored == null || !measure.arguments().stream().allMatch(RollupProposal::usesOnlySource)) {
                measure.listExpressions().forEach(this::addKeys);
            } else if (usesOnlySource(measure.filter())) {
                measures.add(stored);
            } else {
                measures.add(new Measure(stored.name(), stored.arguments(), Literal.TRUE));
                addKeys(measure.filter());
            }
        }
        return RollupDefinitions.createDefinition(path, List.copyOf(conjuncts), keys, measures, true, context);
    }

    /**
     * Whether definition may be built from rows that its proposer cannot read. With any expression of the proposer's choice, one
     * such row could decide whether the build fails or exceeds a size limit.
     */
    static boolean isLeakproof(RollupDefinition definition) {
        return Stream.concat(
                                definition.keys().stream(),
                                definition.measures().stream().flatMap(measure -> measure.listExpressions().stream()))
                        .allMatch(RollupProposal::isLeakproof)
                && definition.measures().stream().noneMatch(Measures::canFail);
    }

    private static boolean isLeakproof(Expression expression) {
        TimeBucket bucket = TimeBucket.findGranularity(expression);
        return bucket != null
                ? bucket.operand() instanceof Column
                : switch (expression) {
                    case Column _, Literal _ -> true;
                    case Expression.Cast cast -> cast.operand() instanceof Column && !FunctionRegistry.canFail(cast);
                    default -> false;
                };
    }

    private static boolean isFlagTest(Expression expression) {
        return expression instanceof Column
                || ((expression instanceof Expression.Not || expression instanceof Expression.IsNull)
                        && isFlagTest(expression.getChildren().getFirst()));
    }

    private static boolean usesOnlySource(Expression expression) {
        return Expressions.getColumns(expression).stream().allMatch(RollupDefinition::isSourceColumn);
    }

    /** Adds the largest parts of expression that use only the table, and that are no conditions. */
    private void addKeys(Expression expression) {
        if (Predicates.usesOnly(expression, partitionColumns)) {
            return;
        }
        if (expression instanceof Comparison(ComparisonOperator _, Expression time, Literal _)
                && usesOnlySource(time)
                && (time.type().kind() == TypeKind.TIMESTAMP || time.type().kind() == TypeKind.TIMESTAMPTZ)) {
            keys.add(TypeCoercion.buildExplicitCast(time, DataType.DATE));
        } else if (expression instanceof Expression.Condition || !usesOnlySource(expression)) {
            expression.getChildren().forEach(this::addKeys);
        } else {
            keys.add(expression);
        }
    }
}
