package io.nyala.analyzer.query;

import static io.nyala.analyzer.expression.ExpressionBinder.bindExpression;
import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.expression.CallBinder;
import io.nyala.analyzer.expression.ColumnNames;
import io.nyala.analyzer.expression.DeferredPlanner;
import io.nyala.analyzer.expression.ExpressionBinder;
import io.nyala.analyzer.expression.ProjectionBuilder;
import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.FromItem;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SourceMap;
import io.nyala.common.SqlState;
import io.nyala.function.FunctionKind;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.FieldAccess;
import io.nyala.parser.ast.SqlExpression.FunctionCall;
import io.nyala.parser.ast.TableReference.FunctionTable;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Analyzes function calls in FROM. */
final class FunctionTableAnalyzer {
    private FunctionTableAnalyzer() {}

    static FromItem analyzeFunctions(Scope scope, FunctionTable table) {
        SqlExpression firstCall = table.calls().getFirst();
        String functionName = ColumnNames.deriveName(firstCall, Literal.TRUE);
        QueryPlan plan = table.calls().size() == 1 && !table.hasOrdinality() && !isSetFunction(firstCall)
                ? planScalar(scope, firstCall, functionName)
                : planSets(scope, table);
        boolean expandsStructs = !namesWholeStruct(table, plan);
        boolean hasRecord = plan.getColumns().stream().anyMatch(column -> isExpanded(column, expandsStructs));
        if (hasRecord && !scope.views().isEmpty() && !scope.views().getLast().expandsFunctionRows()) {
            hasRecord = false;
            Optional.ofNullable(scope.findSourceMap())
                    .ifPresent(map ->
                            map.formerMeaning = "release 0.2 returned the rows of a function in FROM as one column");
        }
        SourceMap sourceMap = scope.findSourceMap();
        if (sourceMap != null
                && hasRecord
                && plan.getColumns().stream().noneMatch(column -> column.type().kind() == TypeKind.STRUCT)) {
            sourceMap.rowFunctions.add(new SourceMap.RowFunction(table, plan.getColumns()));
        }
        Column onlyOutput = plan.getColumns().size() == 1 ? plan.getColumns().getFirst() : null;
        plan = hasRecord ? expandRecords(scope, plan, expandsStructs, firstCall) : plan;
        List<Field> fields = new ArrayList<>(plan.getFields());
        boolean hasOneValue = !hasRecord && fields.size() == (table.hasOrdinality() ? 2 : 1);
        if (hasOneValue && table.alias() != null && fields.getFirst().name().equals(functionName)) {
            fields.set(0, new Field(table.alias().name(), fields.getFirst().value(), null));
        }
        FromItem item = FromAnalyzer.applyAlias(
                scope, new FromItem(plan.root(), Namespace.ofItem(functionName, null, fields)), table.alias());
        return onlyOutput != null && !(hasRecord && onlyOutput.type().kind() == TypeKind.RECORD)
                ? new FromItem(item.plan(), item.namespace().markScalar(new Field(functionName, onlyOutput, null)))
                : item;
    }

    /** Whether the alias has one name per output, as in unnest(stops) AS u (stop), and not the names of the fields. */
    private static boolean namesWholeStruct(FunctionTable table, QueryPlan plan) {
        List<String> names = table.alias() == null ? List.of() : table.alias().columnNames();
        return names.size() == plan.getColumns().size()
                && Names.findFieldIndex(plan.getColumns().getFirst().type().fieldNames(), names.getFirst()) != 0;
    }

    private static boolean isExpanded(Column column, boolean expandsStructs) {
        return column.type().kind() == TypeKind.RECORD
                || (expandsStructs && column.type().kind() == TypeKind.STRUCT);
    }

    /** A function that returns structs or the rows of a table has one column per field. */
    private static QueryPlan expandRecords(Scope scope, QueryPlan plan, boolean expandsStructs, SqlExpression call) {
        ProjectionBuilder projection = new ProjectionBuilder(scope, plan.root());
        List<Column> outputs = new ArrayList<>();
        for (Column column : plan.getColumns()) {
            List<String> fieldNames = column.type().fieldNames();
            if (!isExpanded(column, expandsStructs)) {
                outputs.add(projection.addUnique(column.name(), column));
                continue;
            } else if (column.type().kind() == TypeKind.STRUCT) {
                projection.addUnique(column.name(), column);
                fieldNames = fieldNames.stream().map(Names::normalizeName).toList();
            } else if (fieldNames.isEmpty()) {
                throw createError(
                        SqlState.SYNTAX_ERROR,
                        call.position(),
                        "a column definition list is required for functions returning \"record\"");
            } else {
                ExpressionBinder.listRecordFields(scope, new FieldAccess(call, null, call.position()), column)
                        .forEach(field -> outputs.add(projection.addUnique(field.name(), field.value())));
                continue;
            }
            for (int index = 0; index < fieldNames.size(); index++) {
                outputs.add(
                        projection.addUnique(fieldNames.get(index), FunctionRegistry.buildFieldAccess(column, index)));
            }
        }
        return QueryPlan.ofColumns(projection.buildPlan(), outputs);
    }

    private static boolean isSetFunction(SqlExpression syntax) {
        return syntax instanceof FunctionCall call
                && FunctionRegistry.findKind(call.name()).orElse(null) == FunctionKind.SET_RETURNING;
    }

    private static QueryPlan planScalar(Scope scope, SqlExpression syntax, String name) {
        Expression value = scope.resolveUnknown(bindExpression(scope, syntax));
        List<Column> outputs = List.of(scope.allocateColumn(name, value.type()));
        return QueryPlan.ofColumns(ValuesAnalyzer.planRows(scope, outputs, List.of(List.of(value))), outputs);
    }

    private static QueryPlan planSets(Scope scope, FunctionTable table) {
        List<SetCall> calls = new ArrayList<>();
        for (SqlExpression syntax : table.calls()) {
            calls.addAll(Errors.runAtPosition(syntax.position(), () -> bindSetCalls(scope, syntax)));
        }
        List<Column> outputs = new ArrayList<>();
        calls.forEach(call -> outputs.addAll(call.outputs()));
        Column ordinality = table.hasOrdinality() ? scope.allocateColumn("ordinality", DataType.BIGINT) : null;
        if (ordinality != null) {
            outputs.add(ordinality);
        }
        List<Expression> arguments =
                calls.stream().flatMap(call -> call.arguments().stream()).toList();
        PlanNode input = DeferredPlanner.planDeferred(scope, QueryPlan.createSingleRow(), arguments);
        return QueryPlan.ofColumns(new Unnest(input, calls, ordinality), outputs);
    }

    /** unnest with several arrays is one call per array. A scalar function is a set of one row. */
    private static List<SetCall> bindSetCalls(Scope scope, SqlExpression syntax) {
        if (syntax instanceof FunctionCall call && isSetFunction(call)) {
            CallBinder.checkCallSyntax(call, FunctionKind.SET_RETURNING);
            List<Expression> arguments = CallBinder.bindArguments(scope, call);
            return call.name().equals("unnest") && arguments.size() > 1
                    ? arguments.stream()
                            .map(array -> CallBinder.resolveSetCall(scope, "unnest", List.of(array)))
                            .toList()
                    : List.of(CallBinder.resolveSetCall(scope, call.name(), arguments));
        }
        Expression value = scope.resolveUnknown(bindExpression(scope, syntax));
        Column output = scope.allocateColumn(ColumnNames.deriveName(syntax, value), value.type());
        return List.of(new SetCall("unnest", List.of(FunctionRegistry.buildArray(List.of(value))), List.of(output)));
    }
}
