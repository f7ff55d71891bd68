package io.nyala.pgwire;

import static io.nyala.storage.local.LinuxCalls.IS_ARM;
import static io.nyala.storage.local.LinuxCalls.SYS_CLOSE;
import static io.nyala.storage.local.LinuxCalls.callSystem;

import io.nyala.storage.local.LinuxCalls;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.Inet6Address;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;

/** Looks up one TCP socket through Linux's sock_diag(7). Unlike TcpSocketTable, its cost does not grow with the machine's sockets. */
final class SocketDiagnostics {
    private static final long SYS_SOCKET = IS_ARM ? 198 : 41;
    private static final long SYS_SENDTO = IS_ARM ? 206 : 44;
    private static final long SYS_RECVFROM = IS_ARM ? 207 : 45;

    private static final byte AF_INET = 2;
    private static final byte AF_INET6 = 10;
    private static final long AF_NETLINK = 16;
    private static final long SOCK_DGRAM = 2;
    private static final long SOCK_CLOEXEC = 0x80000;
    private static final long MSG_DONTWAIT = 0x40;
    private static final long NETLINK_SOCK_DIAG = 4;
    private static final short SOCK_DIAG_BY_FAMILY = 20;
    private static final short NLM_F_REQUEST = 1;
    private static final byte IPPROTO_TCP = 6;
    private static final int ALL_STATES = -1;
    private static final long NO_COOKIE = -1;
    private static final byte TCP_LISTEN = 10;

    private static final int ADDRESS_BYTES = 16;
    private static final int REQUEST_BYTES = 72;

    /** The response is a struct nlmsghdr and a struct inet_diag_msg. The kernel drops the attributes that follow. */
    private static final int RESPONSE_BYTES = 88;

    private static final int TYPE_OFFSET = 4;
    private static final int STATE_OFFSET = 17;
    private static final int TIMER_KIND_OFFSET = 18;
    private static final int UNANSWERED_COUNT_OFFSET = 19;
    private static final int TIMER_MILLIS_OFFSET = 68;
    private static final int SEND_QUEUE_OFFSET = 76;

    private SocketDiagnostics() {}

    /** Returns nothing if the kernel lacks the interface, forbids it, or does not find socket. Never blocks. */
    static Optional<TcpSendQueue> findSendQueue(Socket socket) {
        if (!LinuxCalls.IS_AVAILABLE) {
            return Optional.empty();
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment errno = arena.allocate(Long.BYTES, Long.BYTES);
            MemorySegment message = arena.allocate(RESPONSE_BYTES, Long.BYTES);
            encodeRequest(socket, message.asByteBuffer().order(ByteOrder.nativeOrder()));
            long descriptor =
                    callSystem(errno, SYS_SOCKET, AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG, 0, 0, 0);
            if (descriptor < 0) {
                return Optional.empty();
            }
            // The kernel queues its response before sendto returns.
            callSystem(errno, SYS_SENDTO, descriptor, message.address(), REQUEST_BYTES, 0, 0, 0);
            long responseBytes =
                    callSystem(errno, SYS_RECVFROM, descriptor, message.address(), RESPONSE_BYTES, MSG_DONTWAIT, 0, 0);
            callSystem(errno, SYS_CLOSE, descriptor, 0, 0, 0, 0, 0);
            ByteBuffer response = message.asByteBuffer().order(ByteOrder.nativeOrder());
            return responseBytes == RESPONSE_BYTES && response.getShort(TYPE_OFFSET) == SOCK_DIAG_BY_FAMILY
                    ? Optional.of(decodeResponse(response))
                    : Optional.empty();
        }
    }

    /** Writes a struct nlmsghdr and a struct inet_diag_req_v2. */
    private static void encodeRequest(Socket socket, ByteBuffer request) {
        request.putInt(REQUEST_BYTES)
                .putShort(SOCK_DIAG_BY_FAMILY)
                .putShort(NLM_F_REQUEST)
                .putLong(0);
        request.put(socket.getInetAddress() instanceof Inet6Address ? AF_INET6 : AF_INET)
                .put(IPPROTO_TCP);
        request.putShort((short) 0).putInt(ALL_STATES);
        request.order(ByteOrder.BIG_ENDIAN)
                .putShort((short) socket.getLocalPort())
                .putShort((short) socket.getPort());
        request.put(Arrays.copyOf(socket.getLocalAddress().getAddress(), ADDRESS_BYTES));
        request.put(Arrays.copyOf(socket.getInetAddress().getAddress(), ADDRESS_BYTES));
        request.order(ByteOrder.nativeOrder());
        request.putInt(socket.getInetAddress() instanceof Inet6Address address ? address.getScopeId() : 0);
        request.putLong(NO_COOKIE);
    }

    /** A reset removes the socket, and the lookup then finds the listener of its port. */
    private static TcpSendQueue decodeResponse(ByteBuffer response) {
        return response.get(STATE_OFFSET) == TCP_LISTEN
                ? TcpSendQueue.EMPTY
                : TcpSendQueue.create(
                        response.get(STATE_OFFSET),
                        Integer.toUnsignedLong(response.getInt(SEND_QUEUE_OFFSET)),
                        response.get(TIMER_KIND_OFFSET),
                        response.getInt(TIMER_MILLIS_OFFSET),
                        Byte.toUnsignedInt(response.get(UNANSWERED_COUNT_OFFSET)));
    }
}
