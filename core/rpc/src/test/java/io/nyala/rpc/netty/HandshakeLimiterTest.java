package io.nyala.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.config.TransportConfig;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class HandshakeLimiterTest {
    private static final int HANDSHAKE_COUNT = 40;

    @Test
    void startsNoFurtherHandshakesWhileTheirEventLoopIsBlocked() throws InterruptedException {
        try (NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("initiator"))) {
            ControlLoop dataLoop = new NettyLoop(transport.getDataGroup().next());
            HandshakeLimiter limiter = new HandshakeLimiter(transport.getControlLoop());
            CompletableFuture<Void> resumed = new CompletableFuture<>();
            dataLoop.execute(resumed::join);
            CountDownLatch unstartedHandshakes = new CountDownLatch(HANDSHAKE_COUNT);
            for (int index = 0; index < HANDSHAKE_COUNT; index++) {
                limiter.submitHandshake(dataLoop, () -> {
                    unstartedHandshakes.countDown();
                    return new CompletableFuture<>();
                });
            }
            CompletableFuture<Long> startedCount = new CompletableFuture<>();
            transport
                    .getControlLoop()
                    .schedule(
                            Duration.ofSeconds(2),
                            () -> startedCount.complete(HANDSHAKE_COUNT - unstartedHandshakes.getCount()));
            startedCount.thenRun(() -> resumed.complete(null));

            assertThat(startedCount.join()).isEqualTo(16);
            unstartedHandshakes.await();
        }
    }
}
