package io.nyala.testing.fault.network;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Forwards all connections between the nodes of a local cluster, and can block each direction of each link. A blocked
 * direction holds back bytes and the end of the stream, as lost packets do, and delivers them once it is unblocked.
 */
public final class LinkProxy implements AutoCloseable {
    /** The nodes advertise this loopback address and listen on 127.0.0.1, with the same port on both. */
    static final String PROXY_HOST = "127.0.0.2";

    private static final int BUFFER_BYTES = 64 << 10;
    /** The initiator's handshake message has its name in field 3, after a length byte and before field 4. */
    private static final Pattern INITIATOR_NAME =
            Pattern.compile("(?s)\\x1a.(worker-\\d+|catalog-\\d+|health|recover)");

    /** One direction between two nodes, whichever of them opened the connection. */
    public record Link(String sender, String receiver) {}

    private final List<ServerSocket> listeners = new ArrayList<>();
    private final List<CompletableFuture<Void>> acceptTasks = new ArrayList<>();
    private final List<Link> blockedLinks = new CopyOnWriteArrayList<>();
    private final Map<String, Duration> delaysBySender = new ConcurrentHashMap<>();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

    LinkProxy(Map<String, Integer> portsByNode) throws IOException {
        for (Map.Entry<String, Integer> entry : portsByNode.entrySet()) {
            ServerSocket listener = new ServerSocket();
            listeners.add(listener);
            listener.bind(new InetSocketAddress(InetAddress.ofLiteral(PROXY_HOST), entry.getValue()));
            acceptTasks.add(CompletableFuture.runAsync(
                    () -> acceptConnections(listener, entry.getKey()), Thread::startVirtualThread));
        }
    }

    /** Blocks are counted: a link that was blocked twice must be unblocked twice. */
    public void blockLinks(List<Link> links) {
        blockedLinks.addAll(links);
    }

    public synchronized void unblockLinks(List<Link> links) {
        links.forEach(blockedLinks::remove);
        notifyAll();
    }

    /** Delays each chunk of bytes that sender sends. Zero removes the delay. */
    public void setDelay(String sender, Duration delay) {
        delaysBySender.put(sender, delay);
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
        // A listener keeps its port until its thread has left accept.
        acceptTasks.forEach(CompletableFuture::join);
        for (Socket socket : sockets) {
            socket.close();
        }
        unblockLinks(List.copyOf(blockedLinks));
    }

    private void acceptConnections(ServerSocket listener, String acceptorName) {
        try {
            while (true) {
                Socket initiator = listener.accept();
                Thread.startVirtualThread(() -> forwardConnection(initiator, acceptorName));
            }
        } catch (IOException e) {
            if (!listener.isClosed()) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void forwardConnection(Socket initiator, String acceptorName) {
        Socket acceptor = new Socket();
        List<Socket> ends = List.of(initiator, acceptor);
        sockets.addAll(ends);
        try (initiator;
                acceptor) {
            acceptor.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), initiator.getLocalPort()));
            initiator.setTcpNoDelay(true);
            acceptor.setTcpNoDelay(true);
            // The challenge passes unconditionally, because only the answer to it names the initiator.
            initiator.getOutputStream().write(readChunk(acceptor));
            byte[] answer = readChunk(initiator);
            Matcher name = INITIATOR_NAME.matcher(new String(answer, StandardCharsets.ISO_8859_1));
            if (!name.find()) {
                throw new IllegalStateException("the handshake with " + acceptorName + " names no node");
            }
            Link outbound = new Link(name.group(1), acceptorName);
            Link inbound = new Link(acceptorName, name.group(1));
            awaitLink(outbound);
            acceptor.getOutputStream().write(answer);
            Thread inboundThread = Thread.startVirtualThread(() -> copyStream(acceptor, initiator, inbound));
            copyStream(initiator, acceptor, outbound);
            inboundThread.join();
        } catch (IOException | InterruptedException _) {
            // One end is gone, and closing both sockets tells the other.
        } finally {
            ends.forEach(sockets::remove);
        }
    }

    private void copyStream(Socket source, Socket destination, Link link) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try {
            int byteCount;
            do {
                byteCount = readBytes(source, buffer);
                awaitLink(link);
                destination.getOutputStream().write(buffer, 0, Math.max(0, byteCount));
            } while (byteCount >= 0);
            destination.shutdownOutput();
        } catch (IOException | InterruptedException _) {
            // The destination is gone. The opposite direction reports that once its own link is unblocked.
        }
    }

    private static byte[] readChunk(Socket socket) throws IOException {
        int firstByte = socket.getInputStream().read();
        if (firstByte < 0) {
            throw new IOException("the connection ended during the handshake");
        }
        byte[] chunk = new byte[1 + socket.getInputStream().available()];
        chunk[0] = (byte) firstByte;
        socket.getInputStream().readNBytes(chunk, 1, chunk.length - 1);
        return chunk;
    }

    /** Treats a reset like the end of the stream. */
    private static int readBytes(Socket socket, byte[] buffer) {
        try {
            return socket.getInputStream().read(buffer);
        } catch (IOException _) {
            return -1;
        }
    }

    private void awaitLink(Link link) throws InterruptedException {
        Duration delay = delaysBySender.getOrDefault(link.sender(), Duration.ZERO);
        if (delay.isPositive()) {
            Thread.sleep(delay);
        }
        synchronized (this) {
            while (blockedLinks.contains(link)) {
                wait();
            }
        }
    }
}
