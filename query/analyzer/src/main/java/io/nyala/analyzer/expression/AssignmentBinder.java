package io.nyala.analyzer.expression;

import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.RowAction;
import io.nyala.parser.ast.RowAction.Assignment;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Binds the values that INSERT, UPDATE and MERGE assign to the columns of a table. */
public final class AssignmentBinder {
    private AssignmentBinder() {}

    /** Returns the value of each column that action assigns, by column id and with exactly the column's type. */
    public static Map<Integer, Expression> bindAssignments(Scope scope, TableMetadata table, RowAction action) {
        Map<Integer, Expression> values = new HashMap<>();
        boolean isInsert = action.kind() == RowAction.Kind.INSERT;
        for (Assignment assignment : action.assignments()) {
            List<Column> columns = Errors.runAtPosition(
                    assignment.position(),
                    () -> assignment.columnNames().stream()
                            .map(name -> resolveColumn(table, name))
                            .toList());
            List<Expression> sources = bindValues(scope, assignment);
            List<Column> targets = columns.isEmpty()
                    ? table.getColumns().stream().limit(sources.size()).toList()
                    : columns;
            if (targets.size() != sources.size()) {
                String insertMessage = sources.size() > targets.size()
                        ? "INSERT has more expressions than target columns"
                        : "INSERT has more target columns than expressions";
                throw Errors.createError(
                        SqlState.SYNTAX_ERROR,
                        assignment.position(),
                        isInsert ? insertMessage : "number of columns does not match number of values");
            }
            for (int index = 0; index < targets.size(); index++) {
                Column target = targets.get(index);
                Expression source = sources.get(index);
                if (values.put(
                                target.id(),
                                Errors.runAtPosition(assignment.position(), () -> coerceValue(scope, source, target)))
                        != null) {
                    throw Errors.createError(
                            isInsert ? SqlState.DUPLICATE_COLUMN : SqlState.SYNTAX_ERROR,
                            assignment.position(),
                            "multiple assignments to same column \"" + target.name() + "\"");
                }
            }
        }
        return values;
    }

    public static Column resolveColumn(TableMetadata table, String name) {
        return table.findColumn(name)
                .orElseThrow(() -> new NyalaException(
                                SqlState.UNDEFINED_COLUMN,
                                "column \"" + name + "\" of relation \"" + table.getName() + "\" does not exist")
                        .withHint(Errors.suggestName(
                                "column",
                                name,
                                table.getColumns().stream().map(Column::name).toList())));
    }

    public static Expression coerceValue(Scope scope, Expression value, Column target) {
        if (!TypeCoercion.canCoerce(value.type(), target.type(), CoercionContext.ASSIGNMENT)) {
            throw new NyalaException(
                            SqlState.DATATYPE_MISMATCH,
                            "column \"%s\" is of type %s but expression is of type %s"
                                    .formatted(
                                            target.name(),
                                            TypeResolver.removeModifiers(target.type()),
                                            TypeResolver.removeModifiers(value.type())))
                    .withHint("You will need to rewrite or cast the expression.");
        }
        return scope.coerceExpression(value, target.type(), CoercionContext.ASSIGNMENT);
    }

    private static List<Expression> bindValues(Scope scope, Assignment assignment) {
        if (assignment.isRowSubquery()) {
            return List.copyOf(SubqueryBinder.bindScalar(
                    scope,
                    (SqlExpression.ScalarSubquery) assignment.values().getFirst(),
                    assignment.columnNames().size()));
        }
        List<Expression> values = new ArrayList<>();
        for (SqlExpression syntax : assignment.values()) {
            values.addAll(
                    syntax instanceof SqlExpression.DefaultValue
                            ? List.of(new Expression.Literal(null, DataType.UNKNOWN))
                            : ExpressionBinder.bindRowFields(
                                    scope, new SqlExpression.RowConstructor(List.of(syntax), syntax.position())));
        }
        return values;
    }
}
