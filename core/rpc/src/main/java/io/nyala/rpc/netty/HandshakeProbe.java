package io.nyala.rpc.netty;

import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a slow peer from a paused or unreachable one while a handshake waits for its TLS work, by pings on the
 * established CONTROL connection to that peer. Confined to the event loop of the pending connection. See
 * journal/slow-handshakes.md.
 */
final class HandshakeProbe {
    private static final int SILENCE_TIMEOUTS_PER_HANDSHAKE = 8;

    private final Supplier<@Nullable NettyConnection> controlConnectionFinder;
    private final Duration handshakeTimeout;
    private final long startNanos = System.nanoTime();
    private long lastCheckNanos = startNanos;

    /** @param controlConnectionFinder returns null if no CONTROL connection to the peer is established */
    HandshakeProbe(Supplier<@Nullable NettyConnection> controlConnectionFinder, Duration silenceTimeout) {
        this.controlConnectionFinder = controlConnectionFinder;
        this.handshakeTimeout = getHandshakeTimeout(silenceTimeout);
    }

    /** Returns how long a handshake with a responsive peer may take. */
    static Duration getHandshakeTimeout(Duration silenceTimeout) {
        return silenceTimeout.multipliedBy(SILENCE_TIMEOUTS_PER_HANDSHAKE);
    }

    void sendPing() {
        NettyConnection controlConnection = controlConnectionFinder.get();
        if (controlConnection != null) {
            controlConnection.sendPing();
        }
    }

    /**
     * Returns whether a pong has arrived since the previous call. Other frames do not count, since they also arrive
     * during a one-way partition. Nor does the pong of a peer without a pending handshake, which has not accepted this connection.
     */
    boolean pollPong() {
        long previousCheckNanos = lastCheckNanos;
        lastCheckNanos = System.nanoTime();
        NettyConnection controlConnection = controlConnectionFinder.get();
        return controlConnection != null && controlConnection.getLastPongNanos() - previousCheckNanos > 0;
    }

    boolean hasTimedOut() {
        return System.nanoTime() - startNanos > handshakeTimeout.toNanos();
    }

    String describeTimeout() {
        return "the handshake did not complete within " + handshakeTimeout.toMillis()
                + " ms, although the node responds on its control connection";
    }
}
