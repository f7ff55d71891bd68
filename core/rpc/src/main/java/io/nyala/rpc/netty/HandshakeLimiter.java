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

    private final ControlLoop controlLoop;
    private final Queue<Supplier<CompletableFuture<Void>>> waitingHandshakes = new ArrayDeque<>();
    private int runningCount;

    HandshakeLimiter(ControlLoop controlLoop) {
        this.controlLoop = controlLoop;
    }

    /** Thread-safe. handshake starts it, and returns a future of its end. */
    void submitHandshake(Supplier<CompletableFuture<Void>> handshake) {
        controlLoop.execute(() -> {
            waitingHandshakes.add(handshake);
            startHandshakes();
        });
    }

    private void startHandshakes() {
        while (runningCount < MAX_RUNNING_COUNT && !waitingHandshakes.isEmpty()) {
            runningCount++;
            CompletableFuture<Void> released = waitingHandshakes.remove().get().copy();
            controlLoop.schedule(MAX_COUNTED_TIME, () -> released.complete(null));
            released.thenRunAsync(
                    () -> {
                        runningCount--;
                        startHandshakes();
                    },
                    controlLoop);
        }
    }
}
