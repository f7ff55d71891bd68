package io.nyala.analyzer;

import io.nyala.analyzer.expression.AssignmentBinder;
import io.nyala.analyzer.query.RelationPrivileges;
import io.nyala.analyzer.scope.FromItem;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.PlanNode;
import io.nyala.plan.SortKey;
import io.nyala.plan.WindowCall;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Supplies the parts in which INSERT ... ON CONFLICT differs from a MERGE: the source, the join condition and the inserted values. */
final class UpsertAnalyzer {
    private final TableMetadata table;
    private final PrimaryKey key;
    private final QueryPlan proposedRows;
    private final FromItem source;

    UpsertAnalyzer(
            Scope scope, TableMetadata table, Statement.Upsert upsert, TargetAccess access, boolean updatesRows) {
        this.table = table;
        key = PrimaryKey.of(table);
        proposedRows = new InsertAnalyzer(scope, table, upsert.insert()).analyzeSource();
        checkConflictTarget(scope, upsert);
        List<Field> fields = new ArrayList<>();
        table.getColumns()
                .forEach(column -> fields.add(
                        new Field(column.name(), proposedRows.getColumns().get(fields.size()), null)));
        PlanNode rows = access.checkProposedRows(proposedRows.root(), proposedRows.getColumns());
        source = new FromItem(
                updatesRows || !key.isDefined() ? rows : keepFirstRows(scope, rows),
                Namespace.ofItem("excluded", null, fields));
    }

    FromItem getSource() {
        return source;
    }

    /** @param targetRow begins with one entry per table column */
    Expression createCondition(List<Column> targetRow) {
        List<Column> targetKey = key.selectValues(table, targetRow);
        List<Column> proposedKey = key.selectValues(table, proposedRows.getColumns());
        return !key.isDefined()
                ? Literal.FALSE
                : Expressions.combineConjuncts(IntStream.range(0, targetKey.size())
                        .<Expression>mapToObj(index ->
                                new Comparison(ComparisonOperator.EQUAL, targetKey.get(index), proposedKey.get(index)))
                        .toList());
    }

    /** Returns the values of the inserted row, by column id. */
    Map<Integer, Expression> getInsertedValues() {
        Map<Integer, Expression> values = new HashMap<>();
        table.getColumns()
                .forEach(column ->
                        values.put(column.id(), proposedRows.getColumns().get(values.size())));
        return values;
    }

    private void checkConflictTarget(Scope scope, Statement.Upsert upsert) {
        Set<Integer> namedIds = upsert.keyColumnNames().stream()
                .map(name -> AssignmentBinder.resolveColumn(table, name).id())
                .collect(Collectors.toSet());
        if (upsert.constraintName() != null && !upsert.constraintName().equals(key.name())) {
            throw new NyalaException(
                    SqlState.UNDEFINED_OBJECT,
                    "constraint \"%s\" for table \"%s\" does not exist"
                            .formatted(upsert.constraintName(), table.getName()));
        } else if (!namedIds.isEmpty() && !namedIds.equals(Set.copyOf(key.columnIds()))) {
            throw new NyalaException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "there is no unique or exclusion constraint matching the ON CONFLICT specification");
        } else if (!namedIds.isEmpty() || upsert.constraintName() != null) {
            new RelationPrivileges(scope, table).checkReadable(Set.copyOf(key.columnIds()));
        }
    }

    /** DO NOTHING skips a row whose key an earlier row of the statement has. */
    private PlanNode keepFirstRows(Scope scope, PlanNode rows) {
        Column position = scope.allocateColumn("position", DataType.BIGINT);
        Column rank = scope.allocateColumn("row_number", DataType.BIGINT);
        PlanNode ranked = numberRows(
                numberRows(rows, List.of(), List.of(), position),
                key.selectValues(table, proposedRows.getColumns()),
                List.of(new SortKey(position, false, false)),
                rank);
        return new PlanNode.Filter(
                ranked, new Comparison(ComparisonOperator.EQUAL, rank, new Literal(1L, DataType.BIGINT)));
    }

    private static PlanNode numberRows(PlanNode input, List<Column> partitionBy, List<SortKey> orderBy, Column output) {

        return new PlanNode.Window(
                input, partitionBy, orderBy, List.of(WindowCall.createRanking("row_number", output)));
    }
}
