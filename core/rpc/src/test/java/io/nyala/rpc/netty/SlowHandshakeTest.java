package io.nyala.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.nyala.common.Futures;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.ConnectionClosedException.Reason;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.config.TransportConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A proxy delays the acceptor's challenge, as a queue of TLS work does, while the CONTROL connection is established. */
@Timeout(60)
class SlowHandshakeTest {
    private static final int REQUEST_TYPE = 140;
    private static final int BLOCKING_TYPE = 141;
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);
    /** More than the silence timeout, and less than the handshake timeout. */
    private static final Duration REQUEST_TIMEOUT = SILENCE_TIMEOUT.multipliedBy(3);

    private final NettyTransport server = startTransport("server");
    private final NettyTransport client = startTransport("client");
    private final ServerSocket proxyListener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    private final NodeAddress proxyAddress = new NodeAddress("127.0.0.1", proxyListener.getLocalPort());
    private final List<Socket> proxySockets = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> resumed = new CompletableFuture<>();
    private final CompletableFuture<Connection> acceptedControlConnection = new CompletableFuture<>();
    private volatile boolean delaysChallenges;
    private volatile boolean blocksClientBytes;
    private volatile boolean acceptsNoConnection;

    SlowHandshakeTest() throws IOException {}

    @BeforeEach
    void establishControlConnection() {
        Thread.ofPlatform().daemon().start(this::acceptConnections);
        server.registerHandler(REQUEST_TYPE, message -> {
            acceptedControlConnection.complete(message.getConnection());
            message.respond(Unpooled.copyInt(7));
        });
        server.registerHandler(BLOCKING_TYPE, message -> resumed.join());
        assertThat(sendRequest(client.getConnection(proxyAddress, Lane.CONTROL)))
                .isEqualTo(7);
        delaysChallenges = true;
    }

    @AfterEach
    void closeSockets() throws IOException {
        resumed.complete(null);
        client.close();
        server.close();
        proxyListener.close();
        for (Socket socket : proxySockets) {
            socket.close();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"DATA", "BULK"})
    void handshakeOutlastsTheSilenceTimeoutWhileThePeerAnswersPings(Lane lane) {
        Connection connection = client.getConnection(proxyAddress, lane);
        assertThatThrownBy(() -> sendRequest(connection)).hasMessageContaining("within 6000 ms");
        resumed.complete(null);
        assertThat(sendRequest(connection)).isEqualTo(7);
    }

    @Test
    void handshakeTimeoutAppliesToAPeerThatAnswersPings() {
        CompletableFuture<ConnectionClosedException> closeCause = new CompletableFuture<>();
        client.getConnection(proxyAddress, Lane.BULK).addCloseListener(closeCause::complete);
        assertThat(closeCause.join()).hasMessageContaining("the handshake did not complete within 16000 ms");
        assertThat(closeCause.join().getReason()).isEqualTo(Reason.SILENCE);
        assertThat(sendRequest(client.getConnection(proxyAddress, Lane.CONTROL)))
                .isEqualTo(7);
    }

    @Test
    void silenceTimeoutAppliesToAPausedPeer() {
        client.getConnection(proxyAddress, Lane.CONTROL).send(BLOCKING_TYPE, Unpooled.EMPTY_BUFFER);
        assertSilenceTimeout();
    }

    @Test
    void silenceTimeoutAppliesDuringAOneWayPartition() {
        client.registerHandler(REQUEST_TYPE, _ -> {});
        server.getControlLoop()
                .scheduleRepeating(
                        Duration.ofMillis(100),
                        () -> acceptedControlConnection.join().send(REQUEST_TYPE, Unpooled.EMPTY_BUFFER));
        blocksClientBytes = true;
        assertSilenceTimeout();
    }

    @Test
    void silenceTimeoutAppliesToABlockedDataLoop() {
        delaysChallenges = false;
        CompletableFuture<Void> blocked = new CompletableFuture<>();
        server.getDataGroup().execute(() -> {
            blocked.complete(null);
            resumed.join();
        });
        blocked.join();
        assertSilenceTimeout();
    }

    /** The connection never reaches the server, like one in the backlog of a node without file descriptors. */
    @Test
    void silenceTimeoutAppliesToAPeerThatAcceptsNoConnection() {
        acceptsNoConnection = true;
        assertSilenceTimeout();
        assertThat(sendRequest(client.getConnection(proxyAddress, Lane.CONTROL)))
                .isEqualTo(7);
    }

    private void assertSilenceTimeout() {
        assertThatThrownBy(() -> sendRequest(client.getConnection(proxyAddress, Lane.BULK)))
                .hasMessageContaining("no response for 2000 ms to the handshake");
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket clientSocket = proxyListener.accept();
                proxySockets.add(clientSocket);
                if (acceptsNoConnection) {
                    continue;
                }
                Socket serverSocket = new Socket(
                        InetAddress.getLoopbackAddress(),
                        server.getLocalAddress().port());
                proxySockets.add(serverSocket);
                boolean isDelayed = delaysChallenges;
                Thread.ofPlatform().daemon().start(() -> forwardBytes(serverSocket, clientSocket, () -> isDelayed));
                Thread.ofPlatform()
                        .daemon()
                        .start(() -> forwardBytes(clientSocket, serverSocket, () -> blocksClientBytes));
            }
        } catch (IOException _) {
            // The test has closed proxyListener.
        }
    }

    private void forwardBytes(Socket source, Socket destination, BooleanSupplier isBlocked) {
        byte[] buffer = new byte[4096];
        try (destination) {
            int byteCount;
            while ((byteCount = source.getInputStream().read(buffer)) >= 0) {
                if (isBlocked.getAsBoolean()) {
                    resumed.join();
                }
                destination.getOutputStream().write(buffer, 0, byteCount);
            }
        } catch (IOException _) {
            // One side has closed the connection.
        }
    }

    private static int sendRequest(Connection connection) {
        return Futures.awaitResult(
                connection.request(REQUEST_TYPE, Unpooled.EMPTY_BUFFER, payload -> payload.readInt(), REQUEST_TIMEOUT));
    }

    private static NettyTransport startTransport(String name) {
        return NettyTransport.start(TransportConfig.forLoopback(name).withSilenceTimeout(SILENCE_TIMEOUT));
    }
}
