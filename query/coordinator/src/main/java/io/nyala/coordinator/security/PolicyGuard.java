package io.nyala.coordinator.security;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.authorization.RowSecurity;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Refuses a plan that reads a table without the role's policies, whichever code has built it. */
public final class PolicyGuard {
    private PolicyGuard() {}

    /** Whether root copies values that roleId may not read, so that its counters of bytes depend on them. */
    public static boolean rewritesUnreadableValues(MetadataSnapshot snapshot, int roleId, PlanNode root) {
        return PlanTraversal.findNodes(root, PlanNode.TableWrite.class).stream()
                .flatMap(write -> snapshot.findTable((int) write.tableId()).stream())
                .anyMatch(table -> !ColumnGrant.canReadAllValues(
                                snapshot,
                                roleId,
                                table,
                                table.getColumns().stream().map(Column::id).toList())
                        && PlanTraversal.containsNode(
                                root,
                                node -> node instanceof PlanNode.TableScan scan
                                        && (int) scan.tableId() == table.getId()));
    }

    /**
     * Each scan of a table whose policies restrict roleId must be below a security barrier, which the analyzer adds with the
     * policies, or below a write to the same table, as in the rewrite of a file.
     *
     * @param root an unoptimized plan
     */
    public static void checkScans(MetadataSnapshot snapshot, int roleId, int tableId, PlanNode root) {
        TableMetadata table = snapshot.findTable(tableId).orElse(null);
        if (table == null || !RowSecurity.restrictsRole(snapshot, roleId, table)) {
            return;
        }
        Set<PlanNode> visitedNodes = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<PlanNode> pendingNodes = new ArrayDeque<>(List.of(root));
        while (!pendingNodes.isEmpty()) {
            switch (pendingNodes.pop()) {
                case PlanNode.SecurityBarrier _ -> {}
                case PlanNode.TableWrite write when write.tableId() == tableId -> {}
                case PlanNode.TableScan scan
                when (int) scan.tableId() == tableId ->
                    throw new NyalaException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "permission denied for table " + table.getName()
                                    + ": this statement cannot apply its row-level security policies");
                case PlanNode node -> {
                    if (visitedNodes.add(node)) {
                        pendingNodes.addAll(node.getInputs());
                    }
                }
            }
        }
    }
}
