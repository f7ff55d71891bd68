package io.nyala.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.ConnectionClosedException.Reason;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.Registration;
import io.nyala.rpc.config.ClusterSecret;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.protocol.ProtocolRange;
import io.nyala.rpc.protocol.RunningTime;
import io.nyala.rpc.protocol.WireFrame;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(30)
class NettyTransportTest {
    private static final int ECHO_TYPE = 140;
    private static final int OTHER_TYPE = 141;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Duration SHORT_SILENCE = Duration.ofMillis(700);

    private final List<NettyTransport> transports = new ArrayList<>();
    private final NettyTransport server = startTransport(TransportConfig.forLoopback("server"));
    private final NettyTransport client = startTransport(TransportConfig.forLoopback("client"));

    @AfterEach
    void closeTransports() {
        transports.forEach(NettyTransport::close);
    }

    @ParameterizedTest
    @EnumSource(Lane.class)
    void answersRequestsOfAnySizeOnTheLoopOfTheLane(Lane lane) {
        Connection connection = client.getConnection(server.getLocalAddress(), lane);
        for (int sizeBytes : new int[] {0, 1, 5000, 9 << 20}) {
            byte[] content = new byte[sizeBytes];
            new Random(sizeBytes).nextBytes(content);
            assertThat(requestEcho(connection, content)).isEqualTo(content);
        }
        server.registerHandler(
                OTHER_TYPE,
                message -> message.respond(encodeText(Thread.currentThread().getName())));
        String threadName = Futures.awaitResult(connection.request(
                OTHER_TYPE, Unpooled.EMPTY_BUFFER, payload -> payload.toString(StandardCharsets.UTF_8), TIMEOUT));
        assertThat(threadName).startsWith(lane == Lane.CONTROL ? "control-loop" : "data-loop");
        assertThat(connection.getPeer()).isEqualTo(server.getLocalIdentity());
        assertThat(server.getReceivedBytes(ECHO_TYPE)).isEqualTo(4L * WireFrame.HEADER_BYTES + 5001 + (9 << 20));
    }

    @Test
    void deliversMessagesInOrderInBothDirections() throws InterruptedException {
        BlockingQueue<Integer> received = new LinkedBlockingQueue<>();
        server.registerHandler(
                OTHER_TYPE,
                message -> message.getConnection()
                        .send(OTHER_TYPE, message.getPayload().retain()));
        client.registerHandler(
                OTHER_TYPE, message -> received.add(message.getPayload().readInt()));
        Connection connection = client.getConnection(server.getLocalAddress(), Lane.DATA);
        for (int index = 0; index < 20_000; index++) {
            connection.send(OTHER_TYPE, Unpooled.copyInt(index));
        }
        for (int index = 0; index < 20_000; index++) {
            assertThat(received.take()).isEqualTo(index);
        }
    }

    @Test
    void carriesErrorsBack() {
        server.registerHandler(OTHER_TYPE, _ -> {
            throw new NyalaException(SqlState.DISK_FULL, "no space").withHint("add a disk");
        });
        Connection connection = client.getConnection(server.getLocalAddress(), Lane.CONTROL);
        NyalaException error = catchRequestError(connection, OTHER_TYPE, TIMEOUT);
        assertThat(error.getSqlState()).isEqualTo(SqlState.DISK_FULL);
        assertThat(error.getHint()).isEqualTo("add a disk");
        assertThat(catchRequestError(connection, 200, TIMEOUT).getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
        assertThat(connection.isOpen()).isTrue();
    }

    @Test
    void refusesAnotherClusterAlsoOnAConnectionThatPrecedesTheId() {
        server.getClusterIdentity().setId(1);
        Connection earlier = client.getConnection(server.getLocalAddress(), Lane.CONTROL);
        requestEcho(earlier, new byte[1]);
        long receivedBytes = server.getReceivedBytes(ECHO_TYPE);
        client.getClusterIdentity().setId(2);
        assertThat(earlier.isOpen()).isFalse();
        Connection later = client.getConnection(server.getLocalAddress(), Lane.CONTROL);
        assertThat(catchRequestError(later, ECHO_TYPE, TIMEOUT))
                .hasMessageContaining("server belongs to cluster 0000000000000001");
        assertThat(server.getReceivedBytes(ECHO_TYPE)).isEqualTo(receivedBytes);
    }

    @Test
    void usesTheHighestCommonProtocolVersionAndRefusesDisjointRanges() {
        int version = ProtocolRange.SUPPORTED.maxVersion();
        NettyTransport nextRelease =
                NettyTransport.start(TransportConfig.forLoopback("next"), new ProtocolRange(version, version + 1));
        NettyTransport laterRelease =
                NettyTransport.start(TransportConfig.forLoopback("later"), new ProtocolRange(version + 1, version + 2));
        transports.addAll(List.of(nextRelease, laterRelease));
        Connection connection = nextRelease.getConnection(server.getLocalAddress(), Lane.CONTROL);
        requestEcho(connection, new byte[1]);
        assertThat(connection.getProtocolVersion()).isEqualTo(version);
        Connection newer = nextRelease.getConnection(laterRelease.getLocalAddress(), Lane.CONTROL);
        assertThat(catchRequestError(newer, 200, TIMEOUT).getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
        assertThat(newer.getProtocolVersion()).isEqualTo(version + 1);
        Connection refused = laterRelease.getConnection(server.getLocalAddress(), Lane.CONTROL);
        assertThat(catchRequestError(refused, ECHO_TYPE, TIMEOUT))
                .hasMessageContaining("this node speaks versions " + (version + 1) + " to " + (version + 2));
    }

    @Test
    void refusesAnotherSecret() {
        NettyTransport otherCluster = startTransport(
                TransportConfig.forLoopback("other").withSecurity(new ClusterSecret("another-cluster-secret"), null));
        Connection connection = otherCluster.getConnection(server.getLocalAddress(), Lane.CONTROL);
        assertThat(catchRequestError(connection, ECHO_TYPE, TIMEOUT)).hasMessageContaining("cluster secrets differ");
        assertThat(server.getReceivedBytes(ECHO_TYPE)).isZero();
    }

    @Test
    void closesSocketThatSendsFramesWithoutHandshake() throws IOException {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), server.getLocalAddress().port())) {
            socket.getOutputStream().write(new byte[] {0, 0, 0, 6, 1, (byte) ECHO_TYPE, 0, 0, 0, 1});
            String answer = new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
            assertThat(answer).doesNotContain("server");
        }
        assertThat(server.getReceivedBytes(ECHO_TYPE)).isZero();
    }

    @Test
    void refusesALargeFrameBeforeTheHandshakeWithoutBufferingIt() throws IOException {
        NettyTransport acceptor =
                startTransport(TransportConfig.forLoopback("acceptor").withSilenceTimeout(Duration.ofHours(1)));
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), acceptor.getLocalAddress().port())) {
            socket.getOutputStream().write(new byte[] {0, 1, 0, 0});
            assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(100);
        }
    }

    @Test
    void releasesPayloadsThatAreSentQueuedOrDropped() throws IOException {
        List<ByteBuf> payloads = Stream.of(100, 100_000, 100_000, 100_000)
                .map(sizeBytes -> Unpooled.directBuffer().writeZero(sizeBytes))
                .toList();
        Connection open = client.getConnection(server.getLocalAddress(), Lane.DATA);
        open.send(ECHO_TYPE, payloads.get(0));
        open.send(ECHO_TYPE, payloads.get(1));
        requestEcho(open, new byte[1]);
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Connection connecting =
                    client.getConnection(new NodeAddress("127.0.0.1", listener.getLocalPort()), Lane.DATA);
            connecting.send(ECHO_TYPE, payloads.get(2));
            connecting.close("the test closes it");
            connecting.send(ECHO_TYPE, payloads.get(3));
        }
        client.close();
        assertThat(payloads).extracting(ByteBuf::refCnt).containsOnly(0);
    }

    @Test
    void releasesThePayloadIfDirectMemoryIsExhausted() {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.config().setAllocator(new AbstractByteBufAllocator() {
            @Override
            protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
                return Unpooled.buffer(initialCapacity, maxCapacity);
            }

            @Override
            protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
                throw new OutOfMemoryError("no direct memory");
            }

            @Override
            public boolean isDirectBufferPooled() {
                return false;
            }
        });
        WireFrame frame = new WireFrame(WireFrame.Kind.MESSAGE, ECHO_TYPE, 0, encodeText("payload"));
        assertThatThrownBy(() -> frame.writeTo(channel)).isInstanceOf(OutOfMemoryError.class);
        assertThat(frame.payload().refCnt()).isZero();
    }

    @Test
    void deliversNothingToAnotherIncarnation() {
        long incarnation = server.getLocalIdentity().incarnation();
        Connection first = client.getConnection(server.getLocalAddress(), incarnation, Lane.CONTROL);
        requestEcho(first, new byte[1]);
        assertThat(client.getConnection(server.getLocalAddress(), Lane.CONTROL)).isSameAs(first);
        long receivedBytes = server.getReceivedBytes(ECHO_TYPE);

        server.setIncarnation(incarnation + 1);
        awaitClose(first);
        Connection second = client.getConnection(server.getLocalAddress(), incarnation, Lane.CONTROL);
        second.send(ECHO_TYPE, encodeText("stale"));

        assertThat(awaitClose(second).getReason()).isEqualTo(Reason.PEER_GONE);
        assertThat(server.getReceivedBytes(ECHO_TYPE)).isEqualTo(receivedBytes);
    }

    @Test
    void reportsRefusedConnection() {
        server.close();
        Connection connection = client.getConnection(server.getLocalAddress(), Lane.CONTROL);
        assertThat(awaitClose(connection).getReason()).isEqualTo(Reason.PEER_GONE);
        assertThat(catchRequestError(connection, ECHO_TYPE, TIMEOUT)).isInstanceOf(ConnectionClosedException.class);
    }

    @Test
    void boundsTheHandshakeWithASilentListener() throws IOException {
        NettyTransport watcher =
                startTransport(TransportConfig.forLoopback("watcher").withSilenceTimeout(SHORT_SILENCE));
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Connection connection =
                    watcher.getConnection(new NodeAddress("localhost", listener.getLocalPort()), Lane.BULK);
            assertThat(awaitClose(connection).getReason()).isEqualTo(Reason.SILENCE);
        }
    }

    @Test
    void bulkHandshakeBehindSilentPeersDoesNotTimeOutInTheQueue() throws IOException {
        NettyTransport initiator =
                startTransport(TransportConfig.forLoopback("initiator").withSilenceTimeout(SHORT_SILENCE));
        try (ServerSocket listener = new ServerSocket(0, 64, InetAddress.getLoopbackAddress())) {
            NodeAddress silentAddress = new NodeAddress("127.0.0.1", listener.getLocalPort());
            for (int incarnation = 1; incarnation <= 48; incarnation++) {
                initiator.getConnection(silentAddress, incarnation, Lane.BULK);
            }
            assertThat(requestEcho(initiator.getConnection(server.getLocalAddress(), Lane.BULK), new byte[1]))
                    .hasSize(1);
        }
    }

    @Test
    void closesWatchedConnectionToStalledLaneWhileControlKeepsWorking() {
        NettyTransport watcher =
                startTransport(TransportConfig.forLoopback("watcher").withSilenceTimeout(SHORT_SILENCE));
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        server.registerHandler(OTHER_TYPE, _ -> resumed.join());
        Connection data = watcher.getConnection(server.getLocalAddress(), Lane.DATA);
        requestEcho(data, new byte[1]);
        data.send(OTHER_TYPE, Unpooled.EMPTY_BUFFER);
        try (Registration _ = data.watch()) {
            assertThat(awaitClose(data).getReason()).isEqualTo(Reason.SILENCE);
            assertThat(requestEcho(client.getConnection(server.getLocalAddress(), Lane.CONTROL), new byte[1]))
                    .hasSize(1);
        } finally {
            resumed.complete(null);
        }
    }

    @Test
    void keepsConnectionOpenWhilePingsAreAnswered() {
        NettyTransport watcher =
                startTransport(TransportConfig.forLoopback("watcher").withSilenceTimeout(Duration.ofSeconds(2)));
        server.registerHandler(OTHER_TYPE, _ -> {});
        Connection connection = watcher.getConnection(server.getLocalAddress(), Lane.CONTROL);
        assertThat(catchRequestError(connection, OTHER_TYPE, Duration.ofSeconds(3)))
                .hasMessageContaining("within 3000 ms");
        assertThat(connection.isOpen()).isTrue();
    }

    @Test
    void doesNotCountItsOwnPause() {
        AtomicLong nowNanos = new AtomicLong();
        RunningTime runningTime = new RunningTime(nowNanos::get, Duration.ofNanos(200));
        nowNanos.set(110);
        assertThat(runningTime.takeStepNanos()).isEqualTo(110);
        nowNanos.set(1_000_000);
        assertThat(runningTime.takeStepNanos()).isEqualTo(200);
    }

    private NettyTransport startTransport(TransportConfig config) {
        NettyTransport transport = NettyTransport.start(config);
        transport.registerHandler(
                ECHO_TYPE, message -> message.respond(message.getPayload().retain()));
        transports.add(transport);
        return transport;
    }

    private static ByteBuf encodeText(String text) {
        return Unpooled.copiedBuffer(text, StandardCharsets.UTF_8);
    }

    private static byte[] requestEcho(Connection connection, byte[] content) {
        ByteBuf payload = Payloads.wrap(ByteString.copyFrom(content));
        return Futures.awaitResult(connection.request(ECHO_TYPE, payload, ByteBufUtil::getBytes, TIMEOUT));
    }

    private static NyalaException catchRequestError(Connection connection, int messageType, Duration timeout) {
        return catchThrowableOfType(
                NyalaException.class,
                () -> Futures.awaitResult(
                        connection.request(messageType, Unpooled.EMPTY_BUFFER, Payloads::copyBytes, timeout)));
    }

    private static ConnectionClosedException awaitClose(Connection connection) {
        CompletableFuture<ConnectionClosedException> cause = new CompletableFuture<>();
        connection.addCloseListener(cause::complete);
        return cause.join();
    }
}
