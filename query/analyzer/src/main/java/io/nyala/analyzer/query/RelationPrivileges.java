package io.nyala.analyzer.query;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Checks the privileges on one table or view, and on its columns, of the role that applies in a scope. */
public final class RelationPrivileges {
    private final Scope scope;
    private final AnalysisContext context;
    private final Relation relation;
    private final int roleId;

    public RelationPrivileges(Scope scope, Relation relation) {
        this.scope = scope;
        this.context = scope.state().getContext();
        this.relation = relation;
        this.roleId = scope.getRoleId();
    }

    /** Requires privilege on the relation, or else on at least one column and on each of columnIds. */
    public void checkPrivilege(Privilege privilege, Collection<Integer> columnIds) {
        if (!context.snapshot().hasPrivilege(roleId, relation.getId(), privilege)) {
            Set<Integer> grantedIds = ColumnGrant.findGrantedColumnIds(context.snapshot(), roleId, relation, privilege);
            if (grantedIds.isEmpty() || !grantedIds.containsAll(columnIds)) {
                throw createDeniedError();
            }
        }
        if (privilege != Privilege.SELECT && relation instanceof TableMetadata table) {
            table.checkNotExternal();
        }
        if (privilege != Privilege.SELECT) {
            context.revocationCheck().checkWritable(roleId, relation);
        }
    }

    /** Like checkPrivilege for SELECT, and applies the revocations that are newer than the snapshot. */
    public void checkReadable(Collection<Integer> columnIds) {
        checkPrivilege(Privilege.SELECT, columnIds);
        if (!context.revocationCheck().isReadable(roleId, relation.getId())) {
            throw new NyalaException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: relation \"" + relation.getName()
                            + "\" was dropped, or the privilege to read it was revoked, concurrently");
        }
    }

    /**
     * Makes each use of a column that the role may not read an error, and removes the column's values from the plan.
     *
     * @param version the relation or an earlier version of it, whose columns are the outputs of rows
     */
    PlanNode hideUnreadableColumns(PlanNode rows, Relation version) {
        if (context.snapshot().hasPrivilege(roleId, relation.getId(), Privilege.SELECT)) {
            return rows;
        }
        Set<Integer> grantedIds =
                ColumnGrant.findGrantedColumnIds(context.snapshot(), roleId, relation, Privilege.SELECT);
        List<Column> outputs = new ArrayList<>(rows.getOutputColumns());
        List<Expression> values = new ArrayList<>(outputs);
        for (int index = 0; index < outputs.size(); index++) {
            if (!grantedIds.contains(version.getColumns().get(index).id())) {
                Column output = scope.allocateColumn(
                        outputs.get(index).name(), outputs.get(index).type());
                outputs.set(index, output);
                values.set(index, new Literal(null, output.type()));
                scope.state().addUseCheck(scope, output, () -> {
                    throw createDeniedError();
                });
            }
        }
        return new PlanNode.Project(rows, outputs, values);
    }

    private NyalaException createDeniedError() {
        return new NyalaException(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "permission denied for " + (relation instanceof ViewMetadata ? "view " : "table ")
                        + relation.getName());
    }
}
