package io.nyala.benchmark.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Relays loopback connections, and delays each request. A request must fit in one packet. */
final class DelayProxy {
    private DelayProxy() {}

    /** Returns the command of a process that relays from listenPort to targetPort until it is destroyed. */
    static List<String> createCommand(int listenPort, int targetPort, Duration requestDelay) {
        return List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                DelayProxy.class.getName(),
                Integer.toString(listenPort),
                Integer.toString(targetPort),
                requestDelay.toString());
    }

    static void main(String[] arguments) throws IOException {
        InetAddress address = InetAddress.getLoopbackAddress();
        Duration requestDelay = Duration.parse(arguments[2]);
        ExecutorService executor = Executors.newCachedThreadPool();
        try (ServerSocketChannel listener =
                ServerSocketChannel.open().bind(new InetSocketAddress(address, Integer.parseInt(arguments[0])), 1024)) {
            while (true) {
                SocketChannel client = listener.accept();
                SocketChannel server =
                        SocketChannel.open(new InetSocketAddress(address, Integer.parseInt(arguments[1])));
                var _ = executor.submit(() -> relayBytes(client, server, requestDelay));
                var _ = executor.submit(() -> relayBytes(server, client, Duration.ZERO));
            }
        }
    }

    private static boolean relayBytes(SocketChannel source, SocketChannel target, Duration delay)
            throws IOException, InterruptedException {
        try (source;
                target;
                Arena arena = Arena.ofConfined()) {
            target.setOption(StandardSocketOptions.TCP_NODELAY, true);
            ByteBuffer buffer = arena.allocate(256 * 1024).asByteBuffer();
            while (source.read(buffer.clear()) > 0) {
                if (delay.isPositive()) {
                    Thread.sleep(delay);
                }
                target.write(buffer.flip());
            }
        }
        return true;
    }
}
