package io.nyala.optimizer.join;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;
import static io.nyala.optimizer.tree.Plans.mapList;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a nested loop on "a.x = b.x OR a.y = b.y" into a hash join. Each input row is repeated once per disjunct, with that
 * disjunct's operand as its key. A pair is kept only for the first disjunct that it satisfies. See journal/range-joins.md.
 */
public final class SplitDisjunctiveJoins implements OptimizerRule {
    private static final int MAX_DISJUNCT_COUNT = 8;
    private static final double MIN_PAIR_COUNT = 10_000;

    private final PlanningState state;

    /** One input of the new join, and for each of its new columns the value in each disjunct's copy of a row. */
    private record Side(PlanNode input, List<Expression> operands, Map<Column, List<Expression>> newColumns) {
        Side(PlanNode input, List<Expression> operands) {
            this(input, operands, new LinkedHashMap<>());
        }

        boolean needsCopies() {
            return operands.stream().distinct().count() > 1;
        }
    }

    public SplitDisjunctiveJoins(PlanningState state) {
        this.state = state;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(root, node -> node instanceof Join join ? rewriteJoin(join) : node);
    }

    private PlanNode rewriteJoin(Join join) {
        List<Expression> conjuncts = splitConjuncts(join.condition());
        for (Expression conjunct : conjuncts) {
            List<Expression> disjuncts = switch (conjunct) {
                case Or or -> or.operands();
                case InList list ->
                    mapList(list.candidates(), candidate -> Predicates.createEquality(list.operand(), candidate));
                default -> List.of();
            };
            if (disjuncts.isEmpty() || disjuncts.size() > MAX_DISJUNCT_COUNT || !isLargeNestedLoop(join, conjuncts)) {
                continue;
            }
            Set<Column> rightColumns = Plans.getOutputSet(join.right());
            List<Comparison> equalities = disjuncts.stream()
                    .map(disjunct -> findEquality(disjunct, rightColumns))
                    .filter(Objects::nonNull)
                    .toList();
            Side left = new Side(join.left(), mapList(equalities, Comparison::left));
            Side right = new Side(join.right(), mapList(equalities, Comparison::right));
            // The rows of an input that the join preserves or tests must not be repeated.
            if (equalities.size() == disjuncts.size()
                    && (!left.needsCopies()
                            || join.kind() == JoinKind.INNER
                            || join.kind() == JoinKind.RIGHT
                            || !join.kind().emitsLeftColumns())
                    && (!right.needsCopies() || Plans.isLeftDriven(join.kind()))) {
                return splitJoin(join, Plans.filterList(conjuncts, other -> other != conjunct), disjuncts, left, right);
            }
        }
        return join;
    }

    private boolean isLargeNestedLoop(Join join, List<Expression> conjuncts) {
        Set<Column> rightColumns = Plans.getOutputSet(join.right());
        return join.keys().isEmpty()
                && join.asofKey() == null
                && !FunctionRegistry.isVolatile(join.condition())
                && conjuncts.stream()
                        .allMatch(conjunct -> Predicates.orientEquality(conjunct, rightColumns::contains) == null)
                && (!state.context().isEnabled(OptionalRule.CHECK_BENEFITS)
                        || (state.estimator().estimateNode(join.left()).rowCount() - 1)
                                        * (state.estimator()
                                                        .estimateNode(join.right())
                                                        .rowCount()
                                                - 1)
                                >= MIN_PAIR_COUNT);
    }

    private static @Nullable Comparison findEquality(Expression disjunct, Set<Column> rightColumns) {
        for (Expression conjunct : splitConjuncts(disjunct)) {
            Comparison equality = Predicates.orientEquality(conjunct, rightColumns::contains);
            if (equality != null
                    && equality.operator() == ComparisonOperator.EQUAL
                    && equality.left().type().equals(equality.right().type())
                    && Predicates.isSafeToDuplicate(equality)) {
                return equality;
            }
        }
        return null;
    }

    private PlanNode splitJoin(
            Join join, List<Expression> otherConjuncts, List<Expression> disjuncts, Side left, Side right) {
        List<Expression> conjuncts = new ArrayList<>();
        List<DataType> keyTypes =
                left.operands.stream().map(Expression::type).distinct().toList();
        for (DataType type : keyTypes) {
            conjuncts.add(new Comparison(
                    keyTypes.size() == 1 ? ComparisonOperator.EQUAL : ComparisonOperator.NOT_DISTINCT,
                    addKey(left, type),
                    addKey(right, type)));
        }
        List<Expression> indexes = IntStream.range(0, disjuncts.size())
                .<Expression>mapToObj(index -> new Literal((long) index, DataType.INTEGER))
                .toList();
        List<Column> indexColumns = mapList(
                Plans.filterList(List.of(left, right), Side::needsCopies),
                side -> addColumn(side, "disjunct", indexes));
        if (indexColumns.size() == 2) {
            conjuncts.add(Predicates.createEquality(indexColumns.getFirst(), indexColumns.getLast()));
        }
        conjuncts.addAll(otherConjuncts);
        conjuncts.add(
                indexColumns.isEmpty()
                        ? Predicates.combineDisjuncts(disjuncts)
                        : new Case(
                                disjuncts,
                                mapList(indexes, index -> Predicates.createEquality(indexColumns.getFirst(), index)),
                                Literal.FALSE,
                                DataType.BOOLEAN));
        return Plans.selectColumns(
                new Join(
                        join.kind(),
                        repeatRows(left),
                        repeatRows(right),
                        List.of(),
                        combineConjuncts(conjuncts),
                        join.mark()),
                join.getOutputColumns());
    }

    /** Returns the key of side for the disjuncts whose operands have type. It is NULL for the other disjuncts. */
    private Expression addKey(Side side, DataType type) {
        return side.needsCopies()
                ? addColumn(
                        side,
                        "key",
                        mapList(
                                side.operands,
                                operand -> operand.type().equals(type) ? operand : new Literal(null, type)))
                : side.operands.getFirst();
    }

    private Column addColumn(Side side, String name, List<Expression> values) {
        Column column =
                state.getAllocator().allocateColumn(name, values.getFirst().type());
        side.newColumns.put(column, values);
        return column;
    }

    private PlanNode repeatRows(Side side) {
        if (!side.needsCopies()) {
            return side.input;
        }
        Column hasKey = addColumn(side, "has_key", mapList(side.operands, Predicates::createIsNotNull));
        List<Column> inputColumns = side.input.getOutputColumns();
        List<List<Expression>> projections = IntStream.range(0, side.operands.size())
                .mapToObj(index -> Plans.<Expression>concatenate(
                        inputColumns, mapList(side.newColumns.values(), values -> values.get(index))))
                .toList();
        return Plans.addFilter(
                new Expand(side.input, Plans.concatenate(inputColumns, side.newColumns.keySet()), projections),
                List.of(hasKey));
    }
}
