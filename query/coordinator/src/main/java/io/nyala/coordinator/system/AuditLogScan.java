package io.nyala.coordinator.system;

import io.nyala.analyzer.query.TableScans;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import java.util.List;

/** Plans the read of system.audit_log: the loaded rows, and the records that are still in the metadata of the same snapshot. */
final class AuditLogScan {
    private AuditLogScan() {}

    static PlanNode createPlan(CatalogView catalog, PlanNode.VirtualScan scan, ColumnAllocator allocator) {
        if (!catalog.getViewers().haveRole(Role.MONITOR.id())) {
            throw new NyalaException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table audit_log")
                    .withHint("Superusers and members of pg_monitor may read it.");
        }
        TableMetadata table =
                catalog.getSnapshot().findTable(SystemLog.AUDIT_LOG.tableId()).orElse(null);
        if (table == null) {
            return scan;
        }
        PlanNode loadedRows = TableScans.createScan(table, table.getId(), allocator);
        List<Expression> values = scan.outputs().stream()
                .map(output -> table.findColumn(output.name())
                        .<Expression>map(column -> loadedRows
                                .getOutputColumns()
                                .get(table.getColumns().indexOf(column)))
                        .orElse(new Expression.Literal(null, output.type())))
                .toList();
        List<PlanNode> inputs = List.of(
                new PlanNode.Project(loadedRows, copyOutputs(scan, allocator), values),
                new PlanNode.VirtualScan(
                        scan.table(), copyOutputs(scan, allocator), scan.columnIndexes(), scan.filterHint()));
        return new PlanNode.UnionAll(
                inputs, inputs.stream().map(PlanNode::getOutputColumns).toList(), scan.outputs());
    }

    private static List<Expression.Column> copyOutputs(PlanNode node, ColumnAllocator allocator) {
        return node.getOutputColumns().stream()
                .map(output -> allocator.allocateColumn(output.name(), output.type()))
                .toList();
    }
}
