package io.nyala.health;

import io.netty.buffer.Unpooled;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Pings a peer that a query has found late, and tells the health service if it is silent. Confined to the control loop. */
final class SilenceReporter {
    private static final Duration PING_TIMEOUT = Duration.ofMillis(150);
    /** A timeout that is noticed later than this shows a pause of this process, and says nothing about the peer. */
    private static final long MAX_TIMER_DELAY_NANOS = 30_000_000;

    private final RpcTransport transport;
    private final Consumer<String> reportSender;
    private final Set<String> pingedNames = new HashSet<>();

    SilenceReporter(RpcTransport transport, Consumer<String> reportSender) {
        this.transport = transport;
        this.reportSender = reportSender;
    }

    void pingPeer(WorkerInfo peer) {
        transport.getControlLoop().checkInLoop();
        if (!pingedNames.add(peer.name())) {
            return;
        }
        ControlLoop controlLoop = transport.getControlLoop();
        long deadlineNanos = controlLoop.getNanos() + PING_TIMEOUT.toNanos() + MAX_TIMER_DELAY_NANOS;
        peer.getConnection(transport, Lane.CONTROL)
                .request(HealthMessageTypes.PING, Unpooled.EMPTY_BUFFER, _ -> true, PING_TIMEOUT)
                .whenCompleteAsync(
                        (_, error) -> {
                            pingedNames.remove(peer.name());
                            if (error != null && controlLoop.getNanos() - deadlineNanos < 0) {
                                reportSender.accept(peer.name());
                            }
                        },
                        controlLoop);
    }
}
