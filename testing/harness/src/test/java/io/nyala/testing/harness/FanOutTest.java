package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.nyala.cli.certificate.CertificateAuthority;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.config.TlsConfig;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends rounds of 4 KiB requests to many peers, and prints their cost with and without TLS. The system properties
 * nyala.peerCount and nyala.roundCount set the size.
 */
class FanOutTest {
    private static final int MESSAGE_TYPE = 159;
    private static final int PEER_COUNT = Integer.getInteger("nyala.peerCount", 16);
    private static final int ROUND_COUNT = Integer.getInteger("nyala.roundCount", 50);
    private static final ByteString REQUEST = ByteString.copyFrom(new byte[4096]);
    private static final int RESPONSE_BYTES = 64;

    private final List<NettyTransport> transports = new ArrayList<>();

    @AfterEach
    void closeTransports() {
        transports.parallelStream().forEach(NettyTransport::close);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyPeerAnswersEveryRound(boolean encrypted, @TempDir Path directory) throws IOException {
        TlsConfig tls = encrypted
                ? new CertificateAuthority(directory).issueCertificate("node", List.of("127.0.0.1"), Duration.ofDays(1))
                : null;
        NettyTransport coordinator = startTransport(tls);
        List<NodeAddress> peers = Stream.generate(() -> startTransport(tls).getLocalAddress())
                .limit(PEER_COUNT)
                .toList();
        long[] roundNanos = new long[ROUND_COUNT];
        long[] cpuNanos = new long[ROUND_COUNT];
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startCpuNanos = readCpuNanos(coordinator);
            long startNanos = System.nanoTime();
            List<CompletableFuture<Integer>> responses = peers.stream()
                    .map(peer -> coordinator
                            .getConnection(peer, Lane.CONTROL)
                            .request(
                                    MESSAGE_TYPE,
                                    Payloads.wrap(REQUEST),
                                    ByteBuf::readableBytes,
                                    Duration.ofMinutes(1)))
                    .toList();
            assertThat(responses.stream().mapToInt(CompletableFuture::join).sum())
                    .isEqualTo(RESPONSE_BYTES * PEER_COUNT);
            roundNanos[round] = System.nanoTime() - startNanos;
            cpuNanos[round] = readCpuNanos(coordinator) - startCpuNanos;
        }
        System.out.printf(
                "%d peers, TLS %b: round %s; coordinator CPU %s%n",
                PEER_COUNT, encrypted, formatTimes(roundNanos), formatTimes(cpuNanos));
    }

    private NettyTransport startTransport(TlsConfig tls) {
        TransportConfig config = TransportConfig.forLoopback("node-" + transports.size());
        NettyTransport transport = NettyTransport.start(
                config.withSecurity(config.secret(), tls).withSilenceTimeout(Duration.ofMinutes(1)));
        transport.registerHandler(
                MESSAGE_TYPE, message -> message.respond(Unpooled.wrappedBuffer(new byte[RESPONSE_BYTES])));
        transports.add(transport);
        return transport;
    }

    /** Returns the CPU time of this thread and of the coordinator's control loop. */
    private static long readCpuNanos(NettyTransport coordinator) {
        Supplier<Long> threadClock = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
        return threadClock.get()
                + CompletableFuture.supplyAsync(threadClock, coordinator.getControlLoop())
                        .join();
    }

    private static String formatTimes(long[] nanos) {
        return "first %.1f ms, median of the next 20 %.1f ms, of the second half %.1f ms"
                .formatted(
                        nanos[0] / 1e6,
                        findMedianMillis(nanos, 1, 21),
                        findMedianMillis(nanos, nanos.length / 2, nanos.length));
    }

    private static double findMedianMillis(long[] nanos, int startIndex, int endIndex) {
        return Arrays.stream(nanos, startIndex, endIndex).sorted().toArray()[(endIndex - startIndex) / 2] / 1e6;
    }
}
