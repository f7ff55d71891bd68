package io.nyala.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The check before the commit of a request that has arrived after a silence, as it does at the end of a partition. */
class WireChannelTest {
    private static final byte[] SYNC = {'S', 0, 0, 0, 4};
    private static final byte[] TERMINATE = {'X', 0, 0, 0, 4};

    private Socket client;
    private Socket server;
    private MessageReceiver receiver;
    private WireChannel channel;

    @BeforeEach
    void receiveRequestAfterSilence() throws IOException, InterruptedException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            client = new Socket();
            client.setReceiveBufferSize(4096);
            client.connect(listener.getLocalSocketAddress());
            server = listener.accept();
        }
        receiver = new MessageReceiver(server, server, new MessageMemory(null));
        Thread.sleep(MessageReceiver.MIN_SILENCE);
        client.getOutputStream().write(SYNC);
        receiver.receiveMessage(() -> {});
        channel = createChannel(server.getOutputStream());
    }

    private WireChannel createChannel(OutputStream output) {
        return new WireChannel(
                1,
                receiver,
                new MessageQueue(receiver, new SharedTimer(MessageQueue.READ_AHEAD_DELAY), () -> {}, () -> {}),
                new MessageWriter(output),
                new PauseCounter(),
                () -> {});
    }

    @AfterEach
    void closeSockets() throws IOException {
        client.close();
        server.close();
    }

    @Test
    void closedClientIsDetected() throws IOException {
        client.getOutputStream().write(TERMINATE);
        client.close();

        assertThatThrownBy(channel::verifyAfterDelay).isInstanceOf(ConnectionException.class);
    }

    @Test
    void closeThatARelayHasPassedOnIsDetected() throws IOException {
        client.shutdownOutput();
        assertThatThrownBy(() -> receiver.receiveMessage(() -> {})).isInstanceOf(ConnectionException.class);

        assertThatThrownBy(channel::verifyAfterDelay).isInstanceOf(ConnectionException.class);
    }

    @Test
    void clientThatWaitsForResultsAfterTerminateIsOnlyProbed() throws IOException {
        client.getOutputStream().write(TERMINATE);
        client.shutdownOutput();
        receiver.receiveMessage(() -> {});

        channel.verifyAfterDelay();

        server.close();
        assertThat(new String(client.getInputStream().readAllBytes(), UTF_8).split("server_encoding", -1))
                .as("the parts between the probes, of which a relay absorbs two")
                .hasSizeGreaterThan(4);
    }

    /** The probes cause no reset here, as when the link to a client that has closed its connection drops them. */
    @Test
    void unansweredProbeDoesNotProveThatATerminatedClientWaits() throws IOException {
        client.getOutputStream().write(TERMINATE);
        receiver.receiveMessage(() -> {});
        long connectedNanos = channel.getConnectedNanos();

        channel.verifyAfterDelay();

        assertThat(channel.getConnectedNanos()).isEqualTo(connectedNanos);
        assertThatThrownBy(channel::verifyConnection).isInstanceOf(ConnectionException.class);
    }

    @Test
    void onlyAnAcknowledgedProbeShowsThatTheClientIsConnected() {
        long connectedNanos = channel.getConnectedNanos();
        channel.verifyAfterDelay();
        assertThat(channel.getConnectedNanos()).isEqualTo(connectedNanos);

        channel.verifyConnection();

        assertThat(channel.getConnectedNanos()).isGreaterThan(connectedNanos);
    }

    @Test
    void clientThatHasNotReadItsResultsIsConnected() throws IOException {
        server.setSendBufferSize(1 << 20);
        server.getOutputStream().write(new byte[100_000]);

        channel.verifyConnection();

        assertThat(receiver.readSendQueue().byteCount()).isPositive();
    }

    /** The session's locks expire only while it counts as idle. */
    @Test
    @Timeout(30)
    void probeThatWaitsForAFullSocketCountsAsIdleTime() throws InterruptedException {
        CompletableFuture<Void> writeStart = new CompletableFuture<>();
        CompletableFuture<Void> clientRead = new CompletableFuture<>();
        WireChannel blockedChannel = createChannel(new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                writeStart.complete(null);
                clientRead.join();
            }
        });
        Thread prober = Thread.ofPlatform().daemon().start(blockedChannel::verifyAfterDelay);
        writeStart.join();

        assertThat(blockedChannel.getIdleNanos()).isPositive();
        clientRead.complete(null);
        prober.join();
        assertThat(blockedChannel.getIdleNanos()).isZero();
    }

    /** Each case has two readings of the queue's sizes, the timer, the retransmissions, the owner and the unanswered probes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0000001A:00000000 01:00000014 00000000 0 0 | 00000000:00000000 02:000AFC80 00000000 0 0 | true
            0000001A:00000000 01:00000002 00000000 0 0 | 0000001A:00000000 01:00000028 00000001 0 0 | false
            00400000:00000000 04:00000014 00000000 0 0 | 003F0000:00000000 04:00000010 00000000 0 0 | true
            00400000:00000000 04:00000014 00000000 0 0 | 00400000:00000000 04:00000010 00000000 0 0 | false
            00400000:00000000 04:00000002 00000000 0 0 | 00400000:00000000 04:00000028 00000000 0 0 | true
            00400000:00000000 04:00000002 00000000 0 0 | 00400000:00000000 04:00000028 00000000 0 1 | false
            """)
    void silenceIsNoAnswer(String earlierFields, String laterFields, boolean isAnswer) {
        String entry = "   7: 0100007F:1538 0100007F:C350 01 %s 83116 1";
        TcpSendQueue earlier = TcpSendQueue.parseEntry(entry.formatted(earlierFields));

        assertThat(earlier.showsAnswer(null)).isFalse();
        assertThat(TcpSendQueue.parseEntry(entry.formatted(laterFields)).showsAnswer(earlier))
                .isEqualTo(isAnswer);
    }

    @Test
    void requestThatHasRunForLongIsVerifiedAgain() throws Exception {
        channel.verifyAfterDelay();
        client.close();
        Thread.sleep(MessageReceiver.MIN_SILENCE);

        assertThatThrownBy(channel::verifyAfterDelay).isInstanceOf(ConnectionException.class);
    }
}
