package io.nyala.coordinator.system;

import io.nyala.analyzer.query.TableScans;
import io.nyala.coordinator.security.VisibleQueries;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Plans the read of system.query_history, under the rules of VisibleQueries. Members of pg_monitor see the rows of all roles. */
final class QueryHistoryScan {
    /** The columns that do not depend on the rows or the tables behind a security barrier. */
    private static final Set<String> UNRESTRICTED_NAMES = Set.of(
            "query_id",
            "coordinator_name",
            "user_name",
            "role_id",
            "process_id",
            "text",
            "state",
            "sql_state",
            "error_message",
            "start_time",
            "elapsed_ms",
            "metadata_version",
            "barrier_view_count",
            "role_name",
            "resource_group",
            "client_address",
            "application_name");

    private QueryHistoryScan() {}

    static PlanNode createPlan(CatalogView catalog, PlanNode.VirtualScan emptyScan, ColumnAllocator allocator) {
        TableMetadata table = catalog.getSnapshot()
                .findTable(SystemLog.QUERY_HISTORY.tableId())
                .orElse(null);
        if (table == null) {
            return emptyScan;
        }
        PlanNode rows = TableScans.createScan(table, table.getId(), allocator);
        Map<String, Expression> columnsByName = new HashMap<>();
        for (int index = 0; index < table.getColumns().size(); index++) {
            columnsByName.put(
                    table.getColumns().get(index).name(),
                    rows.getOutputColumns().get(index));
        }
        boolean isSuperuser = catalog.getViewers().areSuperusers();
        int roleId =
                catalog.getViewers().getHistoryRoleId(catalog.getSessionRole().id());
        if (roleId != VisibleQueries.ALL_ROLES) {
            rows = new PlanNode.Filter(rows, createEquality(columnsByName, "role_id", roleId));
        }
        List<Expression> values = new ArrayList<>();
        for (Column output : emptyScan.outputs()) {
            String name = emptyScan.table().getColumnNames().get(values.size());
            Literal nullValue = new Literal(null, output.type());
            Expression value = columnsByName.getOrDefault(name, nullValue);
            values.add(
                    isSuperuser || UNRESTRICTED_NAMES.contains(name)
                            ? value
                            : new Expression.Case(
                                    List.of(createEquality(columnsByName, "barrier_view_count", 0)),
                                    List.of(value),
                                    nullValue,
                                    output.type()));
        }
        PlanNode result = new PlanNode.Project(rows, emptyScan.outputs(), values);
        return isSuperuser
                ? result
                : new PlanNode.SecurityBarrier(result, table.getName(), BarrierPruning.DEFERRED, Set.of(), false);
    }

    private static Expression createEquality(Map<String, Expression> columnsByName, String name, long value) {
        return FunctionRegistry.resolveOperator(
                "=", List.of(Objects.requireNonNull(columnsByName.get(name)), new Literal(value, DataType.INTEGER)));
    }
}
