package io.nyala.health;

import io.netty.buffer.Unpooled;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ControlLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the workers that lose packets, by the health service's own pings. Their heartbeats still arrive, and each would clear a
 * flag that rests on the coordinators' reports. It pings only after such a report. Confined to the control loop.
 * See journal/lasting-failures.md.
 */
final class LossDetector {
    static final Duration PING_INTERVAL = Duration.ofMillis(250);

    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);

    /** Less than the shortest retransmission timeout of TCP. */
    private static final long LATE_NANOS = Duration.ofMillis(150).toNanos();

    private static final long ACTIVE_ROUND_COUNT = Duration.ofSeconds(10).dividedBy(PING_INTERVAL);

    /** A worker becomes lossy with this many late pings among its last 16. */
    private static final int FLAGGING_LATE_COUNT = 4;

    /** It stays so while this many of its last 32 are late. A single late ping may be a collection. */
    private static final int REPEATED_LATE_COUNT = 2;

    /** If more of the workers are repeatedly late, the fault is at the service, or the cluster is overloaded. */
    private static final double MAX_LOSSY_SHARE = 0.4;

    private static final class Link {
        /** One bit per ping, set if it was late. The latest is the lowest. */
        int lateBits;

        boolean isPingPending;
        boolean isLossy;

        boolean isRepeatedlyLate() {
            return Integer.bitCount(lateBits) >= REPEATED_LATE_COUNT;
        }
    }

    private final ControlLoop controlLoop;
    private final Map<String, Link> linksByName = new HashMap<>();
    private long remainingRoundCount;

    LossDetector(ControlLoop controlLoop) {
        this.controlLoop = controlLoop;
    }

    void startPinging() {
        remainingRoundCount = ACTIVE_ROUND_COUNT;
    }

    boolean isLossy(String workerName) {
        Link link = linksByName.get(workerName);
        return link != null && link.isLossy;
    }

    /** Call every PING_INTERVAL, with the connection of each worker's heartbeats. */
    void runRound(Map<String, Connection> connectionsByName) {
        if (remainingRoundCount == 0) {
            linksByName.clear();
            return;
        }
        remainingRoundCount--;
        boolean isLossLocal =
                linksByName.values().stream().filter(Link::isRepeatedlyLate).count()
                        <= MAX_LOSSY_SHARE * linksByName.size();
        connectionsByName.forEach((name, connection) -> {
            Link link = linksByName.computeIfAbsent(name, _ -> new Link());
            link.isLossy = isLossLocal
                    && (link.isLossy
                            ? link.isRepeatedlyLate()
                            : Integer.bitCount(link.lateBits & 0xffff) >= FLAGGING_LATE_COUNT);
            if (link.isLossy) {
                startPinging();
            }
            if (!link.isPingPending) {
                sendPing(link, connection);
            }
        });
    }

    private void sendPing(Link link, Connection connection) {
        long startNanos = controlLoop.getNanos();
        link.isPingPending = true;
        connection
                .request(HealthMessageTypes.PING, Unpooled.EMPTY_BUFFER, _ -> true, PING_TIMEOUT)
                .whenCompleteAsync(
                        (_, _) -> {
                            link.isPingPending = false;
                            link.lateBits =
                                    (link.lateBits << 1) | (controlLoop.getNanos() - startNanos >= LATE_NANOS ? 1 : 0);
                        },
                        controlLoop);
    }
}
