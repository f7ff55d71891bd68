package io.nyala.pgwire;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Linux's tables of TCP sockets, for a system without SocketDiagnostics. A reading of thousands of sockets takes tens of
 * milliseconds, so all callers that wait for one share the next. Thread-safe.
 */
final class TcpSocketTable {
    static final TcpSocketTable SYSTEM = new TcpSocketTable();

    private static final List<Path> FILES = List.of(Path.of("/proc/self/net/tcp6"), Path.of("/proc/self/net/tcp"));

    /** An endpoint ends with the last four bytes of its address as one native integer, a colon and its port. */
    private static final int ENDPOINT_SUFFIX_LENGTH = 13;

    private static final int PORT_LENGTH = 4;

    /** A reading can skip a socket while others close. */
    private static final int MAX_READING_COUNT = 3;

    private final ReentrantLock lock = new ReentrantLock();
    private Map<String, String> entriesByKey = Map.of();

    /** The number of readings that have begun. */
    private volatile long readingCount;

    private TcpSocketTable() {}

    /** Uses a reading that begins after the call. The result is empty after a reset, which removes the socket from the tables. */
    TcpSendQueue readSendQueue(Socket socket) {
        byte[] address = socket.getInetAddress().getAddress();
        int addressEnd = ByteBuffer.wrap(address).order(ByteOrder.nativeOrder()).getInt(address.length - Integer.BYTES);
        String key = "%04X%08X:%04X".formatted(socket.getLocalPort(), addressEnd, socket.getPort());
        for (int count = 0; count < MAX_READING_COUNT; count++) {
            String entry = readEntries().get(key);
            if (entry != null) {
                return TcpSendQueue.parseEntry(entry);
            }
        }
        return TcpSendQueue.EMPTY;
    }

    private Map<String, String> readEntries() {
        long earlierCount = readingCount;
        lock.lock();
        try {
            if (readingCount == earlierCount) {
                readingCount = earlierCount + 1;
                Map<String, String> entries = new HashMap<>();
                for (Path file : FILES.stream().filter(Files::exists).toList()) {
                    Files.readAllLines(file).stream().skip(1).forEach(line -> entries.put(parseKey(line), line));
                }
                entriesByKey = entries;
            }
            return entriesByKey;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            lock.unlock();
        }
    }

    /** Returns the local port and the suffix of the remote endpoint. */
    private static String parseKey(String line) {
        String[] fields = line.strip().split(" ", 4);
        return fields[1].substring(fields[1].length() - PORT_LENGTH)
                + fields[2].substring(fields[2].length() - ENDPOINT_SUFFIX_LENGTH);
    }
}
