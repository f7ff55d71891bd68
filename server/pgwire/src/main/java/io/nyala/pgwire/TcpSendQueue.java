package io.nyala.pgwire;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Tells whether the peer of a socket has acknowledged its output, from Linux's tables of sockets. Java's sockets do not. */
final class TcpSendQueue {
    private static final int REMOTE_ADDRESS_INDEX = 2;
    private static final int QUEUE_SIZES_INDEX = 4;

    private TcpSendQueue() {}

    /** Also returns true after a reset, which removes the socket from the tables. Reads all of them, so it takes milliseconds. */
    static boolean isEmpty(Socket socket) {
        byte[] address = socket.getInetAddress().getAddress();
        // Both tables end an address with its last four bytes, as one native integer.
        int addressEnd = ByteBuffer.wrap(address).order(ByteOrder.nativeOrder()).getInt(address.length - Integer.BYTES);
        String remoteSuffix = "%08X:%04X".formatted(addressEnd, socket.getPort());
        String localSuffix = ":%04X".formatted(socket.getLocalPort());
        return Stream.of("/proc/self/net/tcp6", "/proc/self/net/tcp")
                .map(Path::of)
                .filter(Files::exists)
                .flatMap(TcpSendQueue::streamLines)
                .filter(line -> line.contains(remoteSuffix))
                .map(line -> line.strip().split(" +", -1))
                .filter(fields -> fields[REMOTE_ADDRESS_INDEX - 1].endsWith(localSuffix)
                        && fields[REMOTE_ADDRESS_INDEX].endsWith(remoteSuffix))
                .findFirst()
                .map(fields -> fields[QUEUE_SIZES_INDEX].startsWith("00000000:"))
                .orElse(true);
    }

    private static Stream<String> streamLines(Path table) {
        try {
            return Files.readAllLines(table).stream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
