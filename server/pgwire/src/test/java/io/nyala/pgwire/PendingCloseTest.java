package io.nyala.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** In each case the client has sent a message that the worker has not read, and no silence or pause has been detected. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class PendingCloseTest {
    private Socket client;
    private Socket server;
    private MessageReceiver receiver;
    private WireChannel channel;

    @BeforeEach
    void sendUnreadMessage() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            client = new Socket(listener.getInetAddress(), listener.getLocalPort());
            server = listener.accept();
        }
        receiver = new MessageReceiver(server, server, new MessageMemory(null));
        MessageQueue queue =
                new MessageQueue(receiver, new SharedTimer(MessageQueue.READ_AHEAD_DELAY), () -> {}, () -> {});
        channel = new WireChannel(
                1, receiver, queue, new MessageWriter(server.getOutputStream()), new PauseCounter(), () -> {});
        client.getOutputStream().write(new byte[] {'S', 0, 0, 0, 4});
        while (!receiver.hasUnreadBytes()) {
            Thread.onSpinWait();
        }
    }

    @AfterEach
    void closeSockets() throws IOException {
        client.close();
        server.close();
    }

    @Test
    void closeBehindUnreadInputIsDetected() throws IOException {
        client.close();
        waitUntilFinArrives();

        assertThatThrownBy(channel::verifyPendingClose).isInstanceOf(ConnectionException.class);
    }

    @Test
    void pipeliningClientIsNotProbed() throws IOException {
        channel.verifyPendingClose();

        assertThat(client.getInputStream().available()).isZero();
    }

    @Test
    void clientThatHasClosedOnlyItsOutputIsProbedOnceAndAccepted() throws IOException {
        client.shutdownOutput();
        waitUntilFinArrives();

        channel.verifyPendingClose();

        int probeBytes = client.getInputStream().available();
        assertThat(probeBytes).isPositive();

        channel.verifyPendingClose();

        server.shutdownOutput();
        assertThat(client.getInputStream().readAllBytes().length)
                .as("the bytes of all probes")
                .isLessThan(probeBytes * 3 / 2);
    }

    @Test
    void closeAfterAnAcceptedCheckIsDetected() throws IOException {
        client.shutdownOutput();
        waitUntilFinArrives();
        channel.verifyPendingClose();
        client.getInputStream().skipNBytes(client.getInputStream().available());

        client.close();

        assertThatThrownBy(channel::verifyPendingClose).isInstanceOf(ConnectionException.class);
    }

    private void waitUntilFinArrives() {
        while (receiver.readSendQueue().isEstablished()) {
            Thread.onSpinWait();
        }
    }
}
