package io.nyala.coordinator.driver;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.column.Column;
import io.nyala.optimizer.planner.SecurityBarriers;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** What the errors of a statement may say if the role cannot read all rows and columns of its tables. */
final class BarrierErrors {
    /** The errors of connections, cardinalities, constraints, transactions, resources, operators and storage. */
    private static final Set<String> VALUE_FREE_ERROR_CLASSES =
            Set.of("08", "21", "23", "25", "40", "53", "55", "57", "58", "72", "XX");

    private static final Pattern EXTERNAL_URL = Pattern.compile("\"(s3|file)://");

    private static final Pattern POLICY_VIOLATION =
            Pattern.compile("(new|target) row violates row-level security policy ");

    private BarrierErrors() {}

    /** Removes the message of an error that may quote a row which a view hides from the user. */
    static NyalaException redactError(NyalaException error, Plan plan) {
        SqlState sqlState = error.getSqlState();
        // A URL has partition values, and the reason why its file cannot be decoded may have any value.
        if (EXTERNAL_URL.matcher(error.getMessage()).find() && scansHiddenExternalValues(plan)) {
            return new NyalaException(sqlState, "a file of an external table cannot be read")
                    .withHint(
                            "The table may need REFRESH TABLE. A role that may read the whole table gets the file and the cause.");
        }
        if (VALUE_FREE_ERROR_CLASSES.contains(sqlState.getCode().substring(0, 2))
                || sqlState == SqlState.DIVISION_BY_ZERO
                || (error.hasKind(ErrorKind.DENIAL)
                        && POLICY_VIOLATION.matcher(error.getMessage()).lookingAt())
                || !SecurityBarriers.canQuoteHiddenValues(plan.analyzedRoot())) {
            return error;
        }
        return new NyalaException(
                        sqlState, sqlState.name().toLowerCase(Locale.ROOT).replace('_', ' '))
                .withHint("The value is not shown, because a view or a policy may hide it.");
    }

    private static boolean scansHiddenExternalValues(Plan plan) {
        MetadataSnapshot snapshot = plan.scope().getSnapshot();
        return PlanTraversal.findNodes(plan.analyzedRoot(), PlanNode.TableScan.class).stream()
                .flatMap(scan -> snapshot.findTable((int) scan.tableId()).stream())
                .anyMatch(table -> table.isExternal()
                        && !ColumnGrant.canReadAllValues(
                                snapshot,
                                plan.scope().catalog().getRole().id(),
                                table,
                                Plans.mapList(table.getColumns(), Column::id)));
    }
}
