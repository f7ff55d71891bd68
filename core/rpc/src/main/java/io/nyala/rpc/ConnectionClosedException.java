package io.nyala.rpc;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** The cause of a closed connection, with SQLSTATE 08006. A request that fails with it may have been executed. */
public final class ConnectionClosedException extends NyalaException {
    private static final long serialVersionUID = 1L;

    /** Why a connection closed. */
    public enum Reason {
        /** No process listens at the address, or the one that does has another incarnation. */
        PEER_GONE,
        /** The peer was silent for the silence timeout. */
        SILENCE,
        /** The disks of the two nodes belong to different clusters. */
        OTHER_CLUSTER,
        /** One side closed the connection, the handshake failed, or the network reported an error. */
        CLOSED
    }

    private final Reason reason;

    public ConnectionClosedException(Reason reason, String message) {
        super(SqlState.CONNECTION_FAILURE, message);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
