package io.nyala.rpc.netty;

import io.nyala.rpc.ControlLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the concurrent outbound handshakes. Hundreds of them share one thread, so that on a slow processor all would
 * time out together. Confined to the control loop.
 */
final class HandshakeLimiter {
    private static final int MAX_RUNNING_COUNT = 16;

    /** After this time a handshake stops counting, so that frozen peers delay the others only briefly. */
    private static final Duration MAX_COUNTED_TIME = Duration.ofSeconds(1);

    /**
     * MAX_COUNTED_TIME elapses in this many consecutive timers on the connection's event loop, about one per handshake
     * step. An overloaded loop so delays further handshakes, instead of receiving 16 more each second.
     */
    private static final int TIMER_COUNT = 5;

    private final ControlLoop controlLoop;
    private final Queue<Supplier<CompletableFuture<Void>>> waitingHandshakes = new ArrayDeque<>();
    private int runningCount;

    HandshakeLimiter(ControlLoop controlLoop) {
        this.controlLoop = controlLoop;
    }

    /** Thread-safe. handshake starts it on connectionLoop, and returns a future of its end. */
    void submitHandshake(ControlLoop connectionLoop, Supplier<CompletableFuture<Void>> handshake) {
        controlLoop.execute(() -> {
            waitingHandshakes.add(() -> {
                CompletableFuture<Void> released = handshake.get().copy();
                scheduleRelease(connectionLoop, released, TIMER_COUNT);
                return released;
            });
            startHandshakes();
        });
    }

    private void startHandshakes() {
        while (runningCount < MAX_RUNNING_COUNT && !waitingHandshakes.isEmpty()) {
            runningCount++;
            CompletableFuture<Void> released = waitingHandshakes.remove().get();
            released.thenRunAsync(
                    () -> {
                        runningCount--;
                        startHandshakes();
                    },
                    controlLoop);
        }
    }

    private static void scheduleRelease(
            ControlLoop connectionLoop, CompletableFuture<Void> released, int remainingTimerCount) {
        if (remainingTimerCount == 0) {
            released.complete(null);
        } else if (!released.isDone()) {
            connectionLoop.schedule(
                    MAX_COUNTED_TIME.dividedBy(TIMER_COUNT),
                    () -> scheduleRelease(connectionLoop, released, remainingTimerCount - 1));
        }
    }
}
