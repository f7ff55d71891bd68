package io.nyala.rpc.protocol;

import io.nyala.rpc.Connection;

/** A connection that a ConnectionPool can close when it is idle. */
public interface PooledConnection extends Connection {
    /** The connection records each message that it sends, and each watch, in the result. */
    ConnectionUsage getUsage();
}
