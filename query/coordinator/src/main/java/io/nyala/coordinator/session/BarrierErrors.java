package io.nyala.coordinator.session;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.optimizer.planner.SecurityBarriers;
import io.nyala.plan.PlanNode;
import java.util.Locale;
import java.util.Set;

/** What the errors of a statement that reads a security barrier may say. */
final class BarrierErrors {
    /** The errors of connections, cardinalities, constraints, transactions, resources, operators and storage. */
    private static final Set<String> VALUE_FREE_ERROR_CLASSES =
            Set.of("08", "21", "23", "25", "40", "53", "55", "57", "58", "72", "XX");

    private BarrierErrors() {}

    /** Removes the message of an error that may quote a row which a view hides from the user. */
    static NyalaException redactError(NyalaException error, PlanNode analyzedRoot) {
        SqlState sqlState = error.getSqlState();
        if (VALUE_FREE_ERROR_CLASSES.contains(sqlState.getCode().substring(0, 2))
                || sqlState == SqlState.DIVISION_BY_ZERO
                || !SecurityBarriers.canQuoteHiddenValues(analyzedRoot)) {
            return error;
        }
        return new NyalaException(
                        sqlState, sqlState.name().toLowerCase(Locale.ROOT).replace('_', ' '))
                .withHint("The value is not shown, because a view or a policy may hide it.");
    }
}
