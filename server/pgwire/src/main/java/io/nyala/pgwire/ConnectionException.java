package io.nyala.pgwire;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** An error after which the connection cannot continue: it is closed, or message boundaries are lost. */
final class ConnectionException extends NyalaException {
    private static final long serialVersionUID = 1L;

    ConnectionException(SqlState sqlState, String message) {
        super(sqlState, message);
    }

    static ConnectionException ofLostConnection() {
        return new ConnectionException(SqlState.CONNECTION_FAILURE, "connection to client lost");
    }
}
