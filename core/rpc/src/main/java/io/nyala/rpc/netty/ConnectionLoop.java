package io.nyala.rpc.netty;

import io.netty.channel.EventLoop;
import io.nyala.rpc.protocol.RunningTime;
import io.nyala.rpc.protocol.SilenceTimer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** An event loop with its open connections, whose silence it checks with one timer. */
final class ConnectionLoop {

    final EventLoop eventLoop;
    final NettyLoop executor;
    private final Duration tickInterval;
    private final Set<NettyConnection> connections = ConcurrentHashMap.newKeySet();
    private final Set<NettyConnection> activeConnections = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean ticking = new AtomicBoolean();

    ConnectionLoop(EventLoop eventLoop, Duration silenceTimeout) {
        this.eventLoop = eventLoop;
        this.executor = new NettyLoop(eventLoop);
        this.tickInterval = SilenceTimer.getTickInterval(silenceTimeout);
    }

    void addConnection(NettyConnection connection) {
        connections.add(connection);
    }

    int getConnectionCount() {
        return connections.size();
    }

    void removeConnection(NettyConnection connection) {
        connections.remove(connection);
    }

    /** Ticks connection until it reports that it needs no more ticks, so that idle connections cost nothing. */
    void startTicking(NettyConnection connection) {
        activeConnections.add(connection);
        if (!ticking.getAndSet(true)) {
            RunningTime runningTime = new RunningTime(executor, tickInterval.multipliedBy(2));
            executor.scheduleRepeating(tickInterval, () -> tickConnections(runningTime.takeStepNanos()));
        }
    }

    void forEachConnection(Consumer<NettyConnection> action) {
        connections.forEach(action);
    }

    private void tickConnections(long stepNanos) {
        for (NettyConnection connection : List.copyOf(activeConnections)) {
            activeConnections.remove(connection);
            if (connection.handleTick(stepNanos)) {
                activeConnections.add(connection);
            }
        }
    }
}
