package io.nyala.rpc.protocol;

import io.nyala.rpc.Connection;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.RpcTransport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The outbound connections of a transport, one per address, incarnation and lane. Thread-safe. */
public final class ConnectionPool {
    private final Map<Target, Connection> connections = new ConcurrentHashMap<>();
    private final Function<Target, Connection> connector;

    /** What a connection is opened to. The incarnation may be RpcTransport.ANY_INCARNATION. */
    public record Target(NodeAddress address, long incarnation, Lane lane) {
        /** Returns the reason to close the connection if peer is not the addressed incarnation, or else null. */
        public @Nullable ConnectionClosedException checkPeer(NodeIdentity peer) {
            return incarnation == RpcTransport.ANY_INCARNATION || incarnation == peer.incarnation()
                    ? null
                    : new ConnectionClosedException(
                            ConnectionClosedException.Reason.PEER_GONE,
                            "node %s at %s has restarted: expected incarnation %d, found %d"
                                    .formatted(peer.name(), address, incarnation, peer.incarnation()));
        }
    }

    /** The connector starts to open a connection, and must not call back into the pool before it returns. */
    public ConnectionPool(Function<Target, Connection> connector) {
        this.connector = connector;
    }

    public Connection getConnection(Target target) {
        Connection connection = connections.get(target);
        if (connection != null && connection.isOpen()) {
            return connection;
        }
        return connections.compute(
                target, (_, existing) -> existing != null && existing.isOpen() ? existing : connector.apply(target));
    }

    /** Call after the handshake, so that callers who name the peer's incarnation and those who do not can share it. */
    public void shareConnection(Target target, Connection connection) {
        for (long incarnation :
                new long[] {RpcTransport.ANY_INCARNATION, connection.getPeer().incarnation()}) {
            Target alias = new Target(target.address(), incarnation, target.lane());
            connections.merge(alias, connection, (existing, _) -> existing.isOpen() ? existing : connection);
            connection.addCloseListener(_ -> connections.remove(alias, connection));
        }
    }

    /** Call when connection has closed. */
    public void removeConnection(Target target, Connection connection) {
        connections.remove(target, connection);
    }
}
