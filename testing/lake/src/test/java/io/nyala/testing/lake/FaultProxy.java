package io.nyala.testing.lake;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards HTTP connections to a port on loopback, and injects faults into ranged reads. */
final class FaultProxy implements AutoCloseable {
    enum Fault {
        THROTTLE,
        /** Closes the connection in the middle of the response. */
        TRUNCATE,
        /** Never answers. */
        STALL
    }

    private static final byte[] THROTTLED_RESPONSE =
            "HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\n\r\n".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] EMPTY_RESPONSE =
            "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(StandardCharsets.US_ASCII);
    private static final int TRUNCATED_BYTES = 4096;

    /** Each ranged read takes one. */
    final Queue<Fault> faults = new ConcurrentLinkedQueue<>();

    /** Whether the next listing gets status 200 without a body. */
    final AtomicBoolean omitsNextListing = new AtomicBoolean();

    volatile boolean isDown;

    private final ServerSocket listener = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());

    FaultProxy(int targetPort) throws IOException {
        Thread.ofVirtual().start(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Thread.ofVirtual().start(() -> forwardRequests(client, targetPort));
                }
            } catch (IOException _) {
                // The listener was closed.
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void forwardRequests(Socket client, int targetPort) {
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            AtomicLong remainingBytes = new AtomicLong(Long.MAX_VALUE);
            Thread.ofVirtual().start(() -> forwardResponses(server, client, remainingBytes));
            byte[] buffer = new byte[16 << 10];
            for (int length; (length = client.getInputStream().read(buffer)) > 0 && !isDown; ) {
                Fault fault = new String(buffer, 0, length, StandardCharsets.US_ASCII).contains("bytes=")
                        ? faults.poll()
                        : null;
                if (new String(buffer, 0, length, StandardCharsets.US_ASCII).contains("list-type=2")
                        && omitsNextListing.getAndSet(false)) {
                    client.getOutputStream().write(EMPTY_RESPONSE);
                } else if (fault == Fault.THROTTLE) {
                    client.getOutputStream().write(THROTTLED_RESPONSE);
                } else if (fault != Fault.STALL) {
                    remainingBytes.set(fault == Fault.TRUNCATE ? TRUNCATED_BYTES : Long.MAX_VALUE);
                    server.getOutputStream().write(buffer, 0, length);
                }
            }
        } catch (IOException _) {
            // Either side has closed its connection.
        }
    }

    private static void forwardResponses(Socket server, Socket client, AtomicLong remainingBytes) {
        try (client) {
            byte[] buffer = new byte[64 << 10];
            for (int length;
                    remainingBytes.get() > 0
                            && (length = server.getInputStream().read(buffer)) > 0; ) {
                client.getOutputStream().write(buffer, 0, (int) Math.min(length, remainingBytes.getAndAdd(-length)));
            }
        } catch (IOException _) {
            // Either side has closed its connection.
        }
    }
}
