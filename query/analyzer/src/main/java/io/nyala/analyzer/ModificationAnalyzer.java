package io.nyala.analyzer;

import static io.nyala.analyzer.expression.ExpressionBinder.bindCondition;

import io.nyala.analyzer.clause.SelectList;
import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.analyzer.context.ChangedRows;
import io.nyala.analyzer.expression.AssignmentBinder;
import io.nyala.analyzer.expression.DeferredPlanner;
import io.nyala.analyzer.expression.ProjectionBuilder;
import io.nyala.analyzer.query.CommonTableBinding;
import io.nyala.analyzer.query.FromAnalyzer;
import io.nyala.analyzer.query.JoinAnalyzer;
import io.nyala.analyzer.query.TableScans;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.ColumnOrigin;
import io.nyala.analyzer.scope.FromItem;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.RowAction;
import io.nyala.parser.ast.RowAction.Match;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.TableReference;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Analyzes DELETE, UPDATE, MERGE and INSERT ... ON CONFLICT as a query for the ChangedRows. */
final class ModificationAnalyzer {
    private static final Literal NO_ACTION = new Literal(null, DataType.INTEGER);

    private final Scope outerScope;
    private final Scope scope;
    private final TargetAccess access;
    private final TableMetadata table;
    private final Statement.ModifyRows statement;
    private final FromItem target;
    private final Column fileId;
    private final Column rowIndex;
    private final FromItem source;
    private final @Nullable UpsertAnalyzer upsert;

    /** True in each row of source, and so NULL in a target row without a match. */
    private final Column hasSource;

    ModificationAnalyzer(Scope outerScope, TableMetadata table, Statement.ModifyRows statement) {
        this(outerScope, table, statement, true);
    }

    private ModificationAnalyzer(
            Scope outerScope, TableMetadata table, Statement.ModifyRows statement, boolean appliesSelectPolicies) {
        this.outerScope = outerScope;
        access = new TargetAccess(outerScope, table, statement, appliesSelectPolicies);
        this.table = table;
        this.statement = statement;
        scope = CommonTableBinding.declareTables(outerScope, statement.commonTables(), statement.isRecursive());
        scope.state().recordRelationUse(table.getId());
        TableScan scan = TableScans.createScanWithRowIds(
                table, scope.state().getContext().columnAllocator());
        fileId = scan.outputs().get(table.getColumns().size());
        rowIndex = scan.outputs().getLast();
        target = new FromItem(access.filterTarget(scan), createTargetNamespace(scan.outputs()));
        upsert = statement.upsert() == null
                ? null
                : new UpsertAnalyzer(outerScope, table, statement.upsert(), access, hasAction(Match.MATCHED));
        FromItem items = upsert == null ? FromAnalyzer.analyzeFrom(scope, statement.sources()) : upsert.getSource();
        target.namespace().checkNoConflict(items.namespace());
        hasSource = scope.allocateColumn("has_source", DataType.BOOLEAN);
        source = hasAction(Match.NOT_MATCHED_BY_SOURCE)
                ? new FromItem(
                        ProjectionBuilder.appendColumns(items.plan(), Map.of(hasSource, Literal.TRUE)),
                        items.namespace())
                : items;
    }

    ChangedRows analyzeChanges() {
        PlanNode rows = planJoin();
        if (upsert != null && hasAction(Match.MATCHED)) {
            rows = access.checkConflictingRows(rows, target.plan().getOutputColumns(), new Not(new IsNull(fileId)));
        }
        List<Expression> actionTests = List.of(Literal.TRUE);
        if (statement.isMerge()) {
            Column actionIndex = scope.allocateColumn("action", DataType.INTEGER);
            List<Expression> indexes = IntStream.range(0, statement.actions().size())
                    .<Expression>mapToObj(index -> new Literal((long) index, DataType.INTEGER))
                    .toList();
            rows = chooseActions(rows, actionIndex, indexes);
            actionTests = indexes.stream()
                    .<Expression>map(index -> new Comparison(ComparisonOperator.EQUAL, actionIndex, index))
                    .toList();
            rows = access.checkTargetRows(rows, actionTests, target.plan().getOutputColumns());
        }

        Map<Column, Expression> outputs = new LinkedHashMap<>();
        Column isDeleted = scope.allocateColumn("is_deleted", DataType.BOOLEAN);
        outputs.put(
                isDeleted,
                selectByAction(
                        actionTests,
                        index -> statement.actions().get(index).kind() == RowAction.Kind.DELETE ? Literal.TRUE : null,
                        Literal.FALSE));
        List<Map<Integer, Expression>> assignments = statement.actions().stream()
                .map(action -> upsert != null && action.kind() == RowAction.Kind.INSERT
                        ? upsert.getInsertedValues()
                        : AssignmentBinder.bindAssignments(
                                createActionScope(action.match(), Clause.ASSIGNMENT), table, action))
                .toList();
        SortedMap<Integer, Column> valuesByColumnId = new TreeMap<>();
        List<Column> newRow = new ArrayList<>(target.plan().getOutputColumns());
        for (int columnIndex = 0; columnIndex < table.getColumns().size(); columnIndex++) {
            int columnId = table.getColumns().get(columnIndex).id();
            if (assignments.stream().anyMatch(values -> values.containsKey(columnId))) {
                Column oldValue = newRow.get(columnIndex);
                Column newValue = scope.allocateColumn(oldValue.name(), oldValue.type());
                outputs.put(
                        newValue,
                        selectByAction(
                                actionTests, index -> assignments.get(index).get(columnId), oldValue));
                valuesByColumnId.put(columnId, newValue);
                newRow.set(columnIndex, newValue);
            }
        }
        rows = ProjectionBuilder.appendColumns(
                DeferredPlanner.planDeferred(scope, rows, List.copyOf(outputs.values())), outputs);

        rows = access.checkChanges(rows, actionTests, assignments, newRow);
        AnalyzedQuery query = scope.state().createResult(planReturning(rows, newRow));
        if (access.hasNeedlessSelectPolicies()) {
            return new ModificationAnalyzer(outerScope, table, statement, false).analyzeChanges();
        }
        access.checkReads();
        return new ChangedRows(
                table,
                query.root(),
                fileId,
                rowIndex,
                isDeleted,
                valuesByColumnId,
                query.columns(),
                query.dependencies());
    }

    private PlanNode planJoin() {
        SqlExpression syntax = statement.condition();
        Scope joinScope = createActionScope(Match.MATCHED, statement.isMerge() ? Clause.JOIN_CONDITION : Clause.WHERE);
        Expression condition = upsert != null
                ? upsert.createCondition(target.plan().getOutputColumns())
                : syntax == null
                        ? Literal.TRUE
                        : bindCondition(joinScope, syntax, statement.isMerge() ? "JOIN/ON" : "WHERE");
        boolean keepsSource = hasAction(Match.NOT_MATCHED_BY_TARGET);
        boolean keepsTarget = hasAction(Match.NOT_MATCHED_BY_SOURCE);
        if (!statement.hasSource()) {
            return DeferredPlanner.planFilter(joinScope, target.plan(), condition);
        } else if (!keepsSource && !keepsTarget) {
            return JoinAnalyzer.planInnerJoin(joinScope, target.plan(), source.plan(), condition, false);
        }
        JoinKind kind = keepsSource && keepsTarget ? JoinKind.FULL : keepsTarget ? JoinKind.LEFT : JoinKind.RIGHT;
        return JoinAnalyzer.planOuterJoin(joinScope, kind, target, source, condition, false);
    }

    /** Adds the column actionIndex with the first WHEN clause that applies, and keeps the rows that it changes. */
    private PlanNode chooseActions(PlanNode rows, Column actionIndex, List<Expression> indexes) {
        Map<Match, Expression> choices = new EnumMap<>(Match.class);
        for (Match match : Match.values()) {
            List<Expression> conditions = new ArrayList<>();
            List<Expression> results = new ArrayList<>();
            for (int index = 0; index < indexes.size(); index++) {
                RowAction action = statement.actions().get(index);
                if (action.match() == match) {
                    conditions.add(
                            action.condition() == null
                                    ? Literal.TRUE
                                    : bindCondition(
                                            createActionScope(match, Clause.MERGE_CONDITION),
                                            action.condition(),
                                            "WHEN"));
                    results.add(action.kind() == RowAction.Kind.NOTHING ? NO_ACTION : indexes.get(index));
                }
            }
            choices.put(match, createCase(conditions, results, NO_ACTION));
        }
        Expression choice = createCase(
                List.of(
                        new IsNull(fileId),
                        hasAction(Match.NOT_MATCHED_BY_SOURCE) ? new IsNull(hasSource) : Literal.FALSE,
                        Literal.TRUE),
                Stream.of(Match.NOT_MATCHED_BY_TARGET, Match.NOT_MATCHED_BY_SOURCE, Match.MATCHED)
                        .map(choices::get)
                        .toList(),
                NO_ACTION);
        return new Filter(
                ProjectionBuilder.appendColumns(
                        DeferredPlanner.planDeferred(scope, rows, List.of(choice)), Map.of(actionIndex, choice)),
                new Not(new IsNull(actionIndex)));
    }

    private QueryPlan planReturning(PlanNode rows, List<Column> newRow) {
        Namespace names = createTargetNamespace(newRow);
        Scope returningScope = scope.createChild(
                upsert != null
                        ? names
                        : statement.isMerge()
                                ? source.namespace().concatenate(names)
                                : names.concatenate(source.namespace()),
                Clause.RETURNING);
        SelectList items = new SelectList(returningScope, statement.returning());
        List<Expression> values = items.rewriteValues(UnaryOperator.identity());
        Map<Column, Expression> outputs = new LinkedHashMap<>();
        values.forEach(value -> outputs.put(scope.allocateColumn(items.getName(outputs.size()), value.type()), value));
        return new QueryPlan(
                ProjectionBuilder.appendColumns(DeferredPlanner.planDeferred(returningScope, rows, values), outputs),
                items.describeOutputs(List.copyOf(outputs.keySet())));
    }

    private Scope createActionScope(Match match, Clause clause) {
        return scope.createChild(
                switch (match) {
                    case MATCHED -> target.namespace().concatenate(source.namespace());
                    case NOT_MATCHED_BY_TARGET -> source.namespace();
                    case NOT_MATCHED_BY_SOURCE -> target.namespace();
                },
                clause);
    }

    /** @param values begins with one entry per table column */
    private Namespace createTargetNamespace(List<Column> values) {
        List<Field> fields = new ArrayList<>();
        for (var column : table.getColumns()) {
            fields.add(
                    new Field(column.name(), values.get(fields.size()), new ColumnOrigin(table.getId(), column.id())));
        }
        TableReference.Alias alias = statement.target().alias();
        return alias == null
                ? Namespace.ofItem(
                        table.getName(), scope.state().getContext().snapshot().getSchemaName(table), fields)
                : Namespace.ofItem(alias.name(), null, fields);
    }

    private boolean hasAction(Match match) {
        return statement.actions().stream().anyMatch(action -> action.match() == match);
    }

    /** @param valueFinder returns the value for the action at an index, or null for defaultValue */
    private static Expression selectByAction(
            List<Expression> actionTests, IntFunction<@Nullable Expression> valueFinder, Expression defaultValue) {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        for (int index = 0; index < actionTests.size(); index++) {
            Expression value = valueFinder.apply(index);
            if (value != null) {
                // If every action has a value, the last needs no test, and the query need not read defaultValue.
                conditions.add(results.size() == actionTests.size() - 1 ? Literal.TRUE : actionTests.get(index));
                results.add(value);
            }
        }
        return createCase(conditions, results, defaultValue);
    }

    private static Expression createCase(
            List<Expression> conditions, List<Expression> results, Expression defaultValue) {
        int count = conditions.contains(Literal.TRUE) ? conditions.indexOf(Literal.TRUE) : conditions.size();
        Expression otherwise = count < results.size() ? results.get(count) : defaultValue;
        return count == 0
                ? otherwise
                : new Case(conditions.subList(0, count), results.subList(0, count), otherwise, defaultValue.type());
    }
}
