package io.nyala.analyzer.query;

import io.nyala.analyzer.expression.ProjectionBuilder;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.QueryPlan.OutputColumn;
import io.nyala.analyzer.scope.Scope;
import io.nyala.function.CoercionContext;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.SelectBlock;
import io.nyala.parser.ast.Query.SetOperation;
import io.nyala.parser.ast.Query.ValuesList;
import io.nyala.plan.PlanNode;
import io.nyala.vector.type.DataType;
import java.util.List;

/** Analyzes a query expression. */
public final class QueryAnalyzer {
    private QueryAnalyzer() {}

    /** The result's root can emit more columns than its outputs. */
    public static QueryPlan analyzeQuery(Scope outerScope, Query query) {
        outerScope.state().countRelations(1);
        Scope scope = CommonTableBinding.declareTables(outerScope, query.commonTables(), query.isRecursive());
        return switch (query.body()) {
            case SelectBlock select -> SelectAnalyzer.analyzeSelect(scope, select, query);
            case ValuesList values ->
                SelectAnalyzer.analyzeTrailingClauses(scope, ValuesAnalyzer.analyzeValues(scope, values), query);
            case SetOperation operation ->
                SelectAnalyzer.analyzeTrailingClauses(
                        scope, SetOperationAnalyzer.analyzeOperation(scope, operation), query);
        };
    }

    /** Returns a plan that emits exactly the outputs of plan, in order, coerced to types. */
    public static PlanNode coerceOutputs(Scope scope, QueryPlan plan, List<DataType> types) {
        ProjectionBuilder projection = new ProjectionBuilder(scope, plan.root());
        for (int index = 0; index < types.size(); index++) {
            OutputColumn output = plan.outputs().get(index);
            projection.addUnique(
                    output.name(),
                    scope.coerceExpression(output.getCoercibleValue(), types.get(index), CoercionContext.IMPLICIT));
        }
        return projection.buildPlan();
    }
}
