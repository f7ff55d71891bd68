package io.nyala.analyzer.query;

import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.clause.AggregationPlanner;
import io.nyala.analyzer.clause.DistinctPlanner;
import io.nyala.analyzer.expression.CallBinder;
import io.nyala.analyzer.expression.ProjectionBuilder;
import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.QueryPlan.OutputColumn;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.common.SqlState;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.type.Padding;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.SetOperation;
import io.nyala.parser.ast.Query.SetOperator;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;

/** Lowers UNION, INTERSECT and EXCEPT to UnionAll and Aggregate. */
final class SetOperationAnalyzer {
    private SetOperationAnalyzer() {}

    static QueryPlan analyzeOperation(Scope scope, SetOperation operation) {
        List<QueryPlan> operands = new ArrayList<>();
        for (Query operand : listOperands(operation)) {
            operands.add(QueryAnalyzer.analyzeQuery(scope, operand));
        }
        return combineOperands(scope, operation, operands);
    }

    /** Flattens a chain of unions. A UNION also absorbs the UNION ALL operations to its left. */
    private static List<Query> listOperands(SetOperation operation) {
        List<Query> operands = new ArrayList<>(List.of(operation.right()));
        Query left = operation.left();
        while (operation.operator() == SetOperator.UNION
                && !left.hasClauses()
                && left.body() instanceof SetOperation nested
                && nested.operator() == SetOperator.UNION
                && (nested.isAll() || !operation.isAll())) {
            operands.add(nested.right());
            left = nested.left();
        }
        operands.add(left);
        return operands.reversed();
    }

    static QueryPlan combineOperands(Scope scope, SetOperation operation, List<QueryPlan> operands) {
        List<DataType> types = findCommonTypes(operation, operands);
        List<Column> columns = new ArrayList<>();
        for (OutputColumn output : operands.getFirst().outputs()) {
            columns.add(scope.allocateColumn(output.name(), types.get(columns.size())));
        }
        List<PlanNode> inputs = Errors.runAtPosition(
                operation.position(),
                () -> operands.stream()
                        .map(operand -> QueryAnalyzer.coerceOutputs(scope, operand, types))
                        .toList());
        if (operation.operator() != SetOperator.UNION) {
            return QueryPlan.ofColumns(planCounting(scope, operation, inputs, columns), columns);
        }
        PlanNode union = createUnion(inputs, columns);
        return QueryPlan.ofColumns(
                operation.isAll() ? union : DistinctPlanner.planDistinct(scope, union, columns), columns);
    }

    static List<DataType> findCommonTypes(SetOperation operation, List<QueryPlan> operands) {
        String name = operation.operator().name();
        int columnCount = operands.getFirst().outputs().size();
        if (operands.stream().anyMatch(operand -> operand.outputs().size() != columnCount)) {
            throw createError(
                    SqlState.SYNTAX_ERROR,
                    operation.position(),
                    "each " + name + " query must have the same number of columns");
        }
        List<DataType> types = new ArrayList<>();
        while (types.size() < columnCount) {
            List<Expression> values = operands.stream()
                    .map(operand -> operand.outputs().get(types.size()).getCoercibleValue())
                    .toList();
            types.add(Errors.runAtPosition(operation.position(), () -> TypeCoercion.findCommonType(name, values)));
        }
        return types;
    }

    private static PlanNode createUnion(List<PlanNode> inputs, List<Column> columns) {
        return new UnionAll(
                inputs, inputs.stream().map(PlanNode::getOutputColumns).toList(), columns);
    }

    /** Counts each distinct row on both sides, and emits it as often as the operator requires. */
    private static PlanNode planCounting(
            Scope scope, SetOperation operation, List<PlanNode> inputs, List<Column> columns) {
        columns.forEach(TypeResolver::checkComparable);
        Column isLeft = scope.allocateColumn("is_left", DataType.BOOLEAN);
        List<Column> unionColumns = new ArrayList<>();
        for (Column column : columns) {
            unionColumns.add(
                    Padding.holdsPadding(column.type()) ? scope.allocateColumn(column.name(), column.type()) : column);
        }
        unionColumns.add(isLeft);
        PlanNode union = createUnion(
                List.of(
                        tagRows(scope, inputs.getFirst(), Literal.TRUE),
                        tagRows(scope, inputs.getLast(), Literal.FALSE)),
                unionColumns);
        Column leftCount = scope.allocateColumn("left_count", DataType.BIGINT);
        Column totalCount = scope.allocateColumn("total_count", DataType.BIGINT);
        List<AggregateCall> calls = new ArrayList<>(List.of(
                AggregationPlanner.createRowCount(isLeft, leftCount),
                AggregationPlanner.createRowCount(null, totalCount)));
        ProjectionBuilder projection = new ProjectionBuilder(scope, union);
        projection.keepInputColumns();
        List<Column> keys = new ArrayList<>();
        for (Column column : columns) {
            Column source = unionColumns.get(keys.size());
            keys.add(projection.addKey(source));
            if (!source.equals(column)) {
                calls.add(AggregationPlanner.createAnyValue(source, isLeft, column));
            }
        }
        PlanNode counts = new Aggregate(projection.buildPlan(), keys, calls, AggregateStep.SINGLE);
        Expression rightCount = FunctionRegistry.resolveOperator("-", List.of(totalCount, leftCount));
        boolean isIntersect = operation.operator() == SetOperator.INTERSECT;
        if (!operation.isAll()) {
            Literal zero = new Literal(0L, DataType.BIGINT);
            ComparisonOperator rightTest = isIntersect ? ComparisonOperator.GREATER : ComparisonOperator.EQUAL;
            return new Filter(
                    counts,
                    new And(List.of(
                            new Comparison(ComparisonOperator.GREATER, leftCount, zero),
                            new Comparison(rightTest, rightCount, zero))));
        }
        Expression copyCount = isIntersect
                ? FunctionRegistry.resolveCall("least", List.of(leftCount, rightCount))
                : FunctionRegistry.resolveOperator("-", List.of(leftCount, rightCount));
        SetCall series = CallBinder.resolveSetCall(
                scope, "generate_series", List.of(new Literal(1L, DataType.BIGINT), copyCount));
        return new Unnest(counts, List.of(series), null);
    }

    private static PlanNode tagRows(Scope scope, PlanNode input, Literal isLeft) {
        ProjectionBuilder projection = new ProjectionBuilder(scope, input);
        projection.keepInputColumns();
        projection.addUnique("is_left", isLeft);
        return projection.buildPlan();
    }
}
