package io.nyala.rpc.protocol;

import io.nyala.rpc.Connection;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The outbound connections of a transport, one per address, incarnation and lane. Thread-safe. */
public final class ConnectionPool {
    public static final Duration SWEEP_INTERVAL = Duration.ofSeconds(30);

    /** Counting sweeps excludes the pauses of this process from the idle time. */
    private static final int MAX_IDLE_SWEEP_COUNT = 4;

    private final Map<Target, PooledConnection> connections = new ConcurrentHashMap<>();
    private final Function<Target, PooledConnection> connector;

    /** What a connection is opened to. The incarnation may be RpcTransport.ANY_INCARNATION. */
    public record Target(NodeAddress address, long incarnation, Lane lane) {
        /** The hash of an enum differs between processes, and would make the order of a simulation's closes random. */
        @Override
        public int hashCode() {
            return 31 * (31 * address.hashCode() + Long.hashCode(incarnation))
                    + lane.name().hashCode();
        }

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
    public ConnectionPool(Function<Target, PooledConnection> connector) {
        this.connector = connector;
    }

    public Connection getConnection(Target target) {
        PooledConnection connection = connections.get(target);
        if (connection != null && tryUse(connection)) {
            return connection;
        }
        return connections.compute(
                target, (_, existing) -> existing != null && tryUse(existing) ? existing : connector.apply(target));
    }

    public boolean hasConnection(Target target) {
        Connection connection = connections.get(target);
        return connection != null && connection.isOpen();
    }

    /** Returns the connection to target if its handshake has completed, and opens none. */
    public @Nullable Connection findEstablishedConnection(Target target) {
        Connection connection = connections.get(target);
        return connection != null && connection.getProtocolVersion() != 0 ? connection : null;
    }

    /** Closes the connections that have been idle for two minutes, as far as their lane has too many. Call once per SWEEP_INTERVAL. */
    public void closeIdleConnections() {
        Map<Lane, Set<PooledConnection>> connectionsByLane = new EnumMap<>(Lane.class);
        connections.forEach((target, connection) -> {
            if (target.lane() != Lane.CONTROL) {
                connectionsByLane
                        .computeIfAbsent(target.lane(), _ -> new LinkedHashSet<>())
                        .add(connection);
            }
        });
        connectionsByLane.forEach((lane, laneConnections) -> {
            int excessCount = laneConnections.size() - lane.getMaxIdleConnectionCount();
            for (PooledConnection connection : laneConnections) {
                if (connection.getUsage().recordSweep(excessCount > 0 ? MAX_IDLE_SWEEP_COUNT : Integer.MAX_VALUE)) {
                    connection.close("it was idle");
                    excessCount--;
                }
            }
        });
    }

    private static boolean tryUse(PooledConnection connection) {
        return connection.isOpen() && connection.getUsage().recordUse();
    }

    /** Call after the handshake, so that callers who name the peer's incarnation and those who do not can share it. */
    public void shareConnection(Target target, PooledConnection connection) {
        for (long incarnation :
                new long[] {RpcTransport.ANY_INCARNATION, connection.getPeer().incarnation()}) {
            Target alias = new Target(target.address(), incarnation, target.lane());
            connections.merge(alias, connection, (existing, _) -> existing.isOpen() ? existing : connection);
            connection.addCloseListener(_ -> connections.remove(alias, connection));
        }
    }

    /** Call when connection has closed. */
    public void removeConnection(Target target, PooledConnection connection) {
        connections.remove(target, connection);
    }
}
