package io.nyala.analyzer;

import static io.nyala.analyzer.Errors.createError;
import static io.nyala.analyzer.ExpressionBinder.bindExpression;

import io.nyala.analyzer.Namespace.Field;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.FunctionKind;
import io.nyala.function.FunctionRegistry;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.FunctionCall;
import io.nyala.parser.ast.TableReference;
import io.nyala.parser.ast.TableReference.Alias;
import io.nyala.parser.ast.TableReference.DerivedTable;
import io.nyala.parser.ast.TableReference.FunctionTable;
import io.nyala.parser.ast.TableReference.JoinType;
import io.nyala.parser.ast.TableReference.JoinedTable;
import io.nyala.parser.ast.TableReference.NamedRelation;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.vector.DataType;
import io.nyala.vector.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Analyzes the items of FROM. */
final class FromAnalyzer {
    private FromAnalyzer() {}

    static FromItem analyzeFrom(Scope outerScope, List<TableReference> references) {
        if (references.isEmpty()) {
            return new FromItem(QueryPlan.createSingleRow(), Namespace.EMPTY);
        }
        FromItem result = analyzeReference(outerScope, Namespace.EMPTY, references.getFirst());
        for (TableReference reference : references.subList(1, references.size())) {
            JoinedTable crossJoin =
                    new JoinedTable(JoinType.INNER, references.getFirst(), reference, null, List.of(), false, null, 0);
            result = JoinAnalyzer.analyzeJoin(outerScope, Namespace.EMPTY, result, crossJoin);
        }
        return result;
    }

    /** @param lateralNames the earlier items of the FROM clause, which only LATERAL subqueries and functions see */
    static FromItem analyzeReference(Scope outerScope, Namespace lateralNames, TableReference reference) {
        outerScope.state().countRelation();
        return switch (reference) {
            case NamedRelation relation -> {
                FromItem item = Errors.runAtPosition(
                        relation.name().position(),
                        () -> RelationResolver.resolveRelation(outerScope, relation.name()));
                yield applyAlias(outerScope, item, relation.alias());
            }
            case DerivedTable table -> {
                Scope scope = table.isLateral() ? outerScope.createChild(lateralNames, Clause.FROM) : outerScope;
                QueryPlan plan = QueryAnalyzer.analyzeQuery(scope, table.query());
                yield applyAlias(
                        outerScope,
                        new FromItem(plan.root(), new Namespace(List.of(), plan.getFields())),
                        table.alias());
            }
            case FunctionTable table ->
                applyAlias(
                        outerScope,
                        analyzeFunctions(outerScope.createChild(lateralNames, Clause.FROM), table),
                        table.alias());
            case JoinedTable join -> {
                FromItem left = analyzeReference(outerScope, lateralNames, join.left());
                yield applyAlias(
                        outerScope, JoinAnalyzer.analyzeJoin(outerScope, lateralNames, left, join), join.alias());
            }
        };
    }

    private static FromItem applyAlias(Scope scope, FromItem item, @Nullable Alias alias) {
        if (alias == null) {
            return item;
        }
        List<Field> fields = new ArrayList<>(item.namespace().fields());
        List<String> names = alias.columnNames();
        if (names.size() > fields.size()) {
            throw createError(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    alias.position(),
                    "table \"" + alias.name() + "\" has " + fields.size() + " columns available but " + names.size()
                            + " columns specified");
        }
        for (int index = 0; index < names.size(); index++) {
            Field field = fields.get(index);
            fields.set(index, new Field(names.get(index), scope.useField(field), field.origin()));
        }
        return new FromItem(item.plan(), Namespace.ofItem(alias.name(), null, fields));
    }

    private static FromItem analyzeFunctions(Scope scope, FunctionTable table) {
        List<SetCall> calls = new ArrayList<>();
        for (SqlExpression syntax : table.calls()) {
            calls.addAll(Errors.runAtPosition(syntax.position(), () -> bindFunction(scope, syntax)));
        }
        Column ordinality = table.hasOrdinality() ? scope.allocateColumn("ordinality", DataType.BIGINT) : null;
        List<Expression> arguments =
                calls.stream().flatMap(call -> call.arguments().stream()).toList();
        PlanNode plan = new Unnest(
                DeferredPlanner.planDeferred(scope, QueryPlan.createSingleRow(), arguments), calls, ordinality);

        List<Field> fields = new ArrayList<>();
        calls.forEach(call -> call.outputs().forEach(output -> fields.add(new Field(output.name(), output, null))));
        String functionName = ColumnNames.deriveName(table.calls().getFirst(), Literal.TRUE);
        if (fields.size() == 1
                && table.alias() != null
                && fields.getFirst().name().equals(functionName)) {
            fields.set(0, new Field(table.alias().name(), fields.getFirst().value(), null));
        }
        if (ordinality != null) {
            fields.add(new Field(ordinality.name(), ordinality, null));
        }
        return new FromItem(plan, Namespace.ofItem(functionName, null, fields));
    }

    /** unnest with several arrays is one call per array. A scalar function is a set of one row. */
    private static List<SetCall> bindFunction(Scope scope, SqlExpression syntax) {
        if (syntax instanceof FunctionCall call
                && FunctionRegistry.findKind(call.name()).orElse(null) == FunctionKind.SET_RETURNING) {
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
        if (value.type().kind() == TypeKind.ARRAY) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED, "a function in FROM that returns an array is not supported")
                    .withHint("Call it in the select list of a LATERAL subquery.");
        }
        return List.of(new SetCall("unnest", List.of(FunctionRegistry.buildArray(List.of(value))), List.of(output)));
    }
}
