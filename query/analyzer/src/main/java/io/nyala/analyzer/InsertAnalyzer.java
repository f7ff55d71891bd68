package io.nyala.analyzer;

import static io.nyala.analyzer.expression.ExpressionBinder.bindExpression;
import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.expression.AssignmentBinder;
import io.nyala.analyzer.expression.ExpressionBinder;
import io.nyala.analyzer.query.PolicyPlanner;
import io.nyala.analyzer.query.QueryAnalyzer;
import io.nyala.analyzer.query.RelationPrivileges;
import io.nyala.analyzer.query.ValuesAnalyzer;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.ValuesList;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.DefaultValue;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Project;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Analyzes the source of an INSERT, and arranges it as the columns of the target table. */
final class InsertAnalyzer {
    private final Scope scope;
    private final TableMetadata table;
    private final Statement.Insert insert;
    private final RelationPrivileges privileges;
    /** The table's columns that the source supplies, in the order of the source. */
    private final List<Column> targets = new ArrayList<>();

    /** The constants of the PARTITION clause. */
    private final Map<Column, Expression> partitionValues = new HashMap<>();

    InsertAnalyzer(Scope scope, TableMetadata table, Statement.Insert insert) {
        this.scope = scope;
        this.table = table;
        this.insert = insert;
        privileges = new RelationPrivileges(scope, table);
        privileges.checkPrivilege(Privilege.INSERT, List.of());
        Set<Column> namedColumns = new HashSet<>();
        insert.columnNames().forEach(name -> targets.add(resolveColumn(name, namedColumns)));
        List<Column> trailingTargets = new ArrayList<>();
        for (Statement.PartitionValue entry : insert.partitionValues()) {
            Column column =
                    Errors.runAtPosition(entry.position(), () -> resolveColumn(entry.columnName(), namedColumns));
            if (!table.getPartitionKey().contains(column)) {
                throw createError(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        entry.position(),
                        "column \"%s\" is not in the partition key of table \"%s\""
                                .formatted(column.name(), table.getName()));
            } else if (entry.value() == null) {
                trailingTargets.add(column);
            } else {
                partitionValues.put(column, bindPartitionValue(entry.value(), column));
            }
        }
        if (insert.columnNames().isEmpty()) {
            table.getColumns().stream()
                    .filter(column -> !namedColumns.contains(column))
                    .forEach(targets::add);
        }
        targets.addAll(trailingTargets);
    }

    private Column resolveColumn(String name, Set<Column> namedColumns) {
        Column column = AssignmentBinder.resolveColumn(table, name);
        if (!namedColumns.add(column)) {
            throw new NyalaException(SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
        }
        return column;
    }

    private Literal bindPartitionValue(SqlExpression syntax, Column column) {
        Expression value = ExpressionBinder.bindAsType(scope, syntax, column.type(), "PARTITION");
        return new Literal(scope.evaluateConstant(value, syntax.position(), "a value of PARTITION"), column.type());
    }

    QueryPlan analyzeSource() {
        QueryPlan rows = planSource();
        return new QueryPlan(
                new PolicyPlanner(scope, table)
                        .checkRows(
                                rows.root(),
                                rows.getColumns(),
                                Literal.TRUE,
                                Privilege.INSERT,
                                PolicyPlanner.RowCheck.NEW_ROW),
                rows.outputs());
    }

    private QueryPlan planSource() {
        Query source = insert.source();
        List<Expression.Column> outputs = table.getColumns().stream()
                .map(column -> scope.allocateColumn(column.name(), column.type()))
                .toList();
        if (source.body() instanceof ValuesList values && !source.hasClauses()) {
            return QueryPlan.ofColumns(planValues(values, outputs), outputs);
        }
        QueryPlan plan = QueryAnalyzer.analyzeQuery(scope, source);
        int[] sourceIndexes = mapColumns(plan.outputs().size());
        List<Expression> row = buildRow(
                sourceIndexes, index -> coerceValue(plan.outputs().get(index).getCoercibleValue(), index));
        return QueryPlan.ofColumns(new Project(plan.root(), outputs, row), outputs);
    }

    /** Each value is coerced straight to its column's type, so the rows need no common type. */
    private PlanNode planValues(ValuesList values, List<Expression.Column> outputs) {
        Scope valuesScope = scope.createChild(Namespace.EMPTY, Clause.VALUES);
        int[] sourceIndexes = mapColumns(ValuesAnalyzer.getColumnCount(values));
        List<List<Expression>> rows = new ArrayList<>(values.rows().size());
        for (List<SqlExpression> row : values.rows()) {
            rows.add(buildRow(sourceIndexes, index -> bindValue(valuesScope, row.get(index), index)));
        }
        return ValuesAnalyzer.planRows(valuesScope, outputs, rows);
    }

    private Expression bindValue(Scope valuesScope, SqlExpression syntax, int sourceIndex) {
        return syntax instanceof DefaultValue
                ? new Literal(null, targets.get(sourceIndex).type())
                : Errors.runAtPosition(
                        syntax.position(), () -> coerceValue(bindExpression(valuesScope, syntax), sourceIndex));
    }

    /** Returns for each table column the index of its source column, or -1. */
    private int[] mapColumns(int sourceCount) {
        if (sourceCount > targets.size()) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
        } else if (sourceCount < targets.size()
                && !(insert.columnNames().isEmpty() && insert.partitionValues().isEmpty())) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
        }
        List<Integer> suppliedIds =
                targets.subList(0, sourceCount).stream().map(Column::id).toList();
        privileges.checkPrivilege(
                Privilege.INSERT,
                Stream.concat(
                                suppliedIds.stream(),
                                partitionValues.keySet().stream().map(Column::id))
                        .toList());
        return table.getColumns().stream()
                .mapToInt(column -> suppliedIds.indexOf(column.id()))
                .toArray();
    }

    private List<Expression> buildRow(int[] sourceIndexes, IntFunction<Expression> sourceValues) {
        List<Expression> row = new ArrayList<>(sourceIndexes.length);
        for (int sourceIndex : sourceIndexes) {
            Column column = table.getColumns().get(row.size());
            row.add(
                    sourceIndex < 0
                            ? partitionValues.getOrDefault(column, new Literal(null, column.type()))
                            : sourceValues.apply(sourceIndex));
        }
        return row;
    }

    private Expression coerceValue(Expression value, int sourceIndex) {
        return AssignmentBinder.coerceValue(scope, value, targets.get(sourceIndex));
    }
}
