package io.nyala.analyzer;

import io.nyala.analyzer.query.PolicyPlanner;
import io.nyala.analyzer.query.PolicyPlanner.RowCheck;
import io.nyala.analyzer.query.RelationPrivileges;
import io.nyala.analyzer.scope.Scope;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.parser.ast.RowAction;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.VisibleKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies the privileges and the row policies of the target table to one DELETE, UPDATE or MERGE. Confined to its analysis. */
final class TargetAccess {
    private final Scope scope;
    private final TableMetadata table;
    private final Statement.ModifyRows statement;
    private final RelationPrivileges privileges;
    private final PolicyPlanner policies;
    private final boolean appliesSelectPolicies;
    private final Set<Integer> readColumnIds = new HashSet<>();

    TargetAccess(Scope scope, TableMetadata table, Statement.ModifyRows statement, boolean appliesSelectPolicies) {
        this.scope = scope;
        this.table = table;
        this.statement = statement;
        this.appliesSelectPolicies = appliesSelectPolicies;
        privileges = new RelationPrivileges(scope, table);
        for (RowAction action : statement.actions()) {
            privileges.checkPrivilege(getPrivilege(action), List.of());
        }
        policies = new PolicyPlanner(scope, table);
    }

    /** Returns the rows of scan that the statement sees. MERGE instead fails at a visible row that it may not change. */
    PlanNode filterTarget(PlanNode scan) {
        trackReads(scan.getOutputColumns());
        Statement.Upsert upsert = statement.upsert();
        if (upsert != null) {
            if (!upsert.keyColumnNames().isEmpty() || upsert.constraintName() != null) {
                readColumnIds.addAll(PrimaryKey.of(table).columnIds());
            }
            // The check of any new key skips the partitions that the statement does not write, so this may too.
            return ColumnGrant.canReadAllValues(
                            scope.state().getContext().snapshot(),
                            scope.getRoleId(),
                            table,
                            PrimaryKey.of(table).columnIds())
                    ? scan
                    : new SecurityBarrier(
                            scan,
                            table.getName(),
                            BarrierPruning.VISIBLE_KEYS,
                            VisibleKey.findKeys(scan, _ -> true),
                            false);
        }
        List<Privilege> commands = new ArrayList<>();
        if (!statement.isMerge()) {
            commands.add(getPrivilege(statement.actions().getFirst()));
        }
        if (appliesSelectPolicies) {
            commands.add(Privilege.SELECT);
        }
        return policies.filterRows(scan, commands);
    }

    /** As in PostgreSQL, an upsert that reads its target must be able to see each proposed row, whether or not that conflicts. */
    PlanNode checkProposedRows(PlanNode rows, List<Column> proposedRow) {
        return appliesSelectPolicies
                ? policies.checkRows(
                        rows, proposedRow, Expression.Literal.TRUE, Privilege.SELECT, RowCheck.NEW_ROW_VISIBLE)
                : rows;
    }

    /** ON CONFLICT also finds hidden rows. Returns rows with a check that fails before any expression sees one. */
    PlanNode checkConflictingRows(PlanNode rows, List<Column> oldRow, Expression isConflicting) {
        return policies.filterRows(
                policies.checkRows(rows, oldRow, isConflicting, Privilege.SELECT, RowCheck.CONFLICTING_ROW), List.of());
    }

    /** Returns rows with a check that fails at one that MERGE or ON CONFLICT may not change, before its assignments are evaluated. */
    PlanNode checkTargetRows(PlanNode rows, List<Expression> actionTests, List<Column> oldRow) {
        PlanNode result = rows;
        for (int index = 0; index < actionTests.size(); index++) {
            Privilege command = getPrivilege(statement.actions().get(index));
            if (command == Privilege.UPDATE || command == Privilege.DELETE) {
                result = policies.checkRows(
                        result,
                        oldRow,
                        actionTests.get(index),
                        command,
                        statement.upsert() == null ? RowCheck.TARGET_ROW : RowCheck.CONFLICTING_ROW);
            }
        }
        return result;
    }

    /**
     * Checks the privileges on the assigned columns, and returns rows with the policies' checks of the new rows.
     *
     * @param actionTests for each action, whether it applies to a row
     * @param assignments for each action, its values by column id
     */
    PlanNode checkChanges(
            PlanNode rows,
            List<Expression> actionTests,
            List<Map<Integer, Expression>> assignments,
            List<Column> newRow) {
        trackReads(newRow);
        PlanNode result = rows;
        for (int index = 0; index < actionTests.size(); index++) {
            Privilege command = getPrivilege(statement.actions().get(index));
            Expression isApplied = actionTests.get(index);
            // ON CONFLICT inserts whole rows, of which InsertAnalyzer has checked the supplied columns.
            if (statement.upsert() == null || command != Privilege.INSERT) {
                privileges.checkPrivilege(command, assignments.get(index).keySet());
            }
            if (command == Privilege.UPDATE || command == Privilege.INSERT) {
                result = policies.checkRows(result, newRow, isApplied, command, RowCheck.NEW_ROW);
                if (appliesSelectPolicies
                        && (command == Privilege.UPDATE
                                || !statement.returning().isEmpty())) {
                    result = policies.checkRows(result, newRow, isApplied, Privilege.SELECT, RowCheck.NEW_ROW_VISIBLE);
                }
            }
        }
        return result;
    }

    /** Checks SELECT on the columns that the analyzed statement reads. */
    void checkReads() {
        if (!readColumnIds.isEmpty()) {
            privileges.checkReadable(readColumnIds);
        }
    }

    /** Whether the analysis has applied SELECT policies, although the statement reads no column of its target. */
    boolean hasNeedlessSelectPolicies() {
        return appliesSelectPolicies && policies.isRestricted() && readColumnIds.isEmpty();
    }

    /** @param row begins with one entry per table column */
    private void trackReads(List<Column> row) {
        for (int index = 0; index < table.getColumns().size(); index++) {
            int columnId = table.getColumns().get(index).id();
            scope.state().addUseCheck(scope, row.get(index), () -> readColumnIds.add(columnId));
        }
    }

    private static Privilege getPrivilege(RowAction action) {
        return switch (action.kind()) {
            case INSERT -> Privilege.INSERT;
            case UPDATE -> Privilege.UPDATE;
            case DELETE -> Privilege.DELETE;
            case NOTHING -> Privilege.SELECT;
        };
    }
}
