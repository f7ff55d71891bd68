package io.nyala.execution.pipeline;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** An operator has emitted far more rows than its plan assumed. The coordinator replaces the plan. */
public final class RowLimitException extends NyalaException {
    private static final long serialVersionUID = 1;

    private final int limitIndex;

    /** @param limitIndex the index in the row limits of the plan */
    public RowLimitException(int limitIndex) {
        super(SqlState.INSUFFICIENT_RESOURCES, "an operator exceeded row limit " + limitIndex + " of its plan");
        this.limitIndex = limitIndex;
    }

    public int getLimitIndex() {
        return limitIndex;
    }
}
