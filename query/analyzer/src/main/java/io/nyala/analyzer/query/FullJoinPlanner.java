package io.nyala.analyzer.query;

import io.nyala.analyzer.expression.DeferredPlanner;
import io.nyala.analyzer.expression.ProjectionBuilder;
import io.nyala.analyzer.scope.FromItem;
import io.nyala.analyzer.scope.Scope;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.SortKey;
import io.nyala.plan.WindowCall;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Plans a FULL JOIN whose condition has a subquery that needs both sides, and reads each side once. It joins the numbered
 * rows on the rest of the condition, tests the pairs, and pads each row none of whose pairs has passed.
 */
final class FullJoinPlanner {
    private FullJoinPlanner() {}

    /** @param pairCondition the conjuncts with such a subquery; joinCondition has the others */
    static PlanNode planJoin(
            Scope scope, FromItem left, FromItem right, Expression joinCondition, Expression pairCondition) {
        Column leftNumber = scope.allocateColumn("left_number", DataType.BIGINT);
        Column rightNumber = scope.allocateColumn("right_number", DataType.BIGINT);
        PlanNode pairs = JoinAnalyzer.planOuterJoin(
                scope,
                JoinKind.FULL,
                new FromItem(numberRows(left.plan(), List.of(), List.of(), leftNumber), left.namespace()),
                new FromItem(numberRows(right.plan(), List.of(), List.of(), rightNumber), right.namespace()),
                joinCondition,
                false);
        Expression test = new Case(
                List.of(new And(List.of(new Not(new IsNull(leftNumber)), new Not(new IsNull(rightNumber))))),
                List.of(new Comparison(ComparisonOperator.NOT_DISTINCT, pairCondition, Literal.TRUE)),
                Literal.FALSE,
                DataType.BOOLEAN);
        Column isMatch = scope.allocateColumn("is_match", DataType.BOOLEAN);
        PlanNode rows = ProjectionBuilder.appendColumns(
                DeferredPlanner.planDeferred(scope, pairs, List.of(test)), Map.of(isMatch, test));

        List<Column> outputs = Stream.of(left, right)
                .flatMap(side -> side.plan().getOutputColumns().stream())
                .toList();
        List<List<Expression>> projections = new ArrayList<>(List.of(createProjection(outputs, outputs, isMatch)));
        for (Column number : List.of(leftNumber, rightNumber)) {
            FromItem side = number.equals(leftNumber) ? left : right;
            // The first pair of a row is a match if any is.
            Column rank = scope.allocateColumn("pair_rank", DataType.BIGINT);
            rows = numberRows(rows, List.of(number), List.of(new SortKey(isMatch, true, false)), rank);
            Expression isUnmatched = new And(List.of(
                    new Not(new IsNull(number)),
                    new Not(isMatch),
                    new Comparison(ComparisonOperator.EQUAL, rank, new Literal(1L, DataType.BIGINT))));
            projections.add(createProjection(outputs, side.plan().getOutputColumns(), isUnmatched));
        }

        // The names of both sides are bound to outputs, so the columns below the Expand get other ids.
        ColumnRenamer renamer =
                ColumnRenamer.createForCopy(rows, scope.state().getContext().columnAllocator());
        Column isEmitted = scope.allocateColumn("is_emitted", DataType.BOOLEAN);
        PlanNode candidates = new Expand(
                renamer.renamePlan(rows),
                Stream.concat(outputs.stream(), Stream.of(isEmitted)).toList(),
                projections.stream()
                        .map(values ->
                                values.stream().map(renamer::renameExpression).toList())
                        .toList());
        return new Project(new Filter(candidates, isEmitted), outputs, List.copyOf(outputs));
    }

    private static PlanNode numberRows(PlanNode input, List<Column> partitionBy, List<SortKey> orderBy, Column number) {
        return new Window(input, partitionBy, orderBy, List.of(WindowCall.createRanking("row_number", number)));
    }

    /** Returns outputs, with NULL for those that are not in keptColumns, and then isEmitted. */
    private static List<Expression> createProjection(
            List<Column> outputs, List<Column> keptColumns, Expression isEmitted) {
        return Stream.concat(
                        outputs.stream()
                                .<Expression>map(column ->
                                        keptColumns.contains(column) ? column : new Literal(null, column.type())),
                        Stream.of(isEmitted))
                .toList();
    }
}
