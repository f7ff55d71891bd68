package io.nyala.coordinator.client;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** A schema change altered the result columns of a prepared statement. Drivers react by preparing it again. */
public final class StaleStatementException extends NyalaException {
    private static final long serialVersionUID = 1L;

    public StaleStatementException() {
        super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    }
}
