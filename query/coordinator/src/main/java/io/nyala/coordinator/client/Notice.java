package io.nyala.coordinator.client;

import io.nyala.common.SqlState;

/** A message for the client that does not fail the statement. */
public record Notice(Severity severity, String sqlStateCode, String message) {
    public enum Severity {
        NOTICE,
        WARNING
    }

    public static Notice ofInformation(String message) {
        return new Notice(Severity.NOTICE, "00000", message);
    }

    public static Notice ofWarning(SqlState sqlState, String message) {
        return new Notice(Severity.WARNING, sqlState.getCode(), message);
    }
}
