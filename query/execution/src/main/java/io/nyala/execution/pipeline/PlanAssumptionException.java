package io.nyala.execution.pipeline;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import org.jspecify.annotations.Nullable;

/** Stops a fragment whose plan has assumed something false. The coordinator replaces the plan, so no client sees it. */
public final class PlanAssumptionException extends NyalaException {
    private static final long serialVersionUID = 1;

    private final @Nullable Integer rowLimitIndex;

    private PlanAssumptionException(String message, @Nullable Integer rowLimitIndex) {
        super(SqlState.INSUFFICIENT_RESOURCES, message);
        this.rowLimitIndex = rowLimitIndex;
    }

    /** @param limitIndex the index in the row limits of the plan */
    public static PlanAssumptionException ofRowLimit(int limitIndex) {
        return new PlanAssumptionException("an operator exceeded row limit " + limitIndex + " of its plan", limitIndex);
    }

    public static PlanAssumptionException ofMissingRollupEntry() {
        return new PlanAssumptionException("a rollup of two tables does not cover all files of the query", null);
    }

    /** Returns null for a missing rollup entry. */
    public @Nullable Integer getRowLimitIndex() {
        return rowLimitIndex;
    }
}
