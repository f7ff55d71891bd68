package io.nyala.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessageQueueTest {
    private static final byte[] EMPTY_QUERY = {'Q', 0, 0, 0, 5, 0};
    private static final byte[] COPY_DATA = {'d', 0, 0, 0, 5, '1'};

    /** The reader fills the queue before a delayed consumer has taken the Query message. */
    @Test
    void copyDataBehindAQueuedQuerySelectsTheCopyProber() throws IOException {
        ByteArrayOutputStream input = new ByteArrayOutputStream();
        input.write(EMPTY_QUERY);
        for (int index = 0; index < 4500; index++) {
            input.write(COPY_DATA);
        }
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
                Socket server = listener.accept()) {
            CompletableFuture<String> firstProberName = new CompletableFuture<>();
            MessageQueue queue = new MessageQueue(
                    new MessageReceiver(server, server, new MessageMemory(null)),
                    new SharedTimer(MessageQueue.READ_AHEAD_DELAY),
                    () -> firstProberName.complete("prober"),
                    () -> firstProberName.complete("copyProber"));
            queue.startReading(firstProberName::completeExceptionally);
            try {
                input.writeTo(client.getOutputStream());

                assertThat(firstProberName)
                        .succeedsWithin(Duration.ofMinutes(1))
                        .isEqualTo("copyProber");
            } finally {
                queue.failQueue(ConnectionException.ofLostConnection());
            }
        }
    }

    /** The whole input has arrived before the first read, as after a pause, so no read shows that the client is connected. */
    @ParameterizedTest
    @CsvSource({"1, 40000", "4000, 1"})
    void readOfBufferedInputDoesNotAdvanceTheSendTime(int messageCount, int bodyLength) throws IOException {
        ByteBuffer input = ByteBuffer.allocate(messageCount * (5 + bodyLength));
        while (input.hasRemaining()) {
            input.put((byte) 'Q').putInt(4 + bodyLength).put(new byte[bodyLength]);
        }
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
                Socket server = listener.accept()) {
            MessageReceiver receiver = new MessageReceiver(server, server, new MessageMemory(null));
            client.getOutputStream().write(input.array());
            while (server.getInputStream().available() < input.capacity()) {
                Thread.onSpinWait();
            }
            long sentNanos = System.nanoTime();

            for (int index = 0; index < messageCount; index++) {
                assertThat(receiver.receiveMessage(() -> {}).earliestSendNanos())
                        .isLessThan(sentNanos);
            }

            client.getOutputStream().write(EMPTY_QUERY);
            assertThat(receiver.receiveMessage(() -> {}).earliestSendNanos()).isGreaterThan(sentNanos);
        }
    }
}
