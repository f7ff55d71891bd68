package io.nyala.pgwire;

import io.nyala.common.SqlState;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Reads the messages of an authenticated client. Used by one thread at a time. Every error is a ConnectionException. */
final class MessageReceiver {
    private static final int SOCKET_BUFFER_BYTES = 16 << 10;

    /** A client that stops inside a large message would keep its memory from others. */
    private static final Duration LARGE_MESSAGE_SILENCE_TIMEOUT = Duration.ofSeconds(30);

    /** A request that the network has delayed follows a silence of at least that delay. */
    static final Duration MIN_SILENCE = Duration.ofSeconds(1);

    /**
     * @param receivedNanos a System.nanoTime value, which is the same for all messages of one socket read
     * @param earliestSendNanos one at which the message had not arrived yet, and so neither had a close of the connection
     */
    record Arrival(FrontendMessage message, long receivedNanos, long earliestSendNanos) {}

    private final Socket socket;
    private final MessageMemory memory;
    private final InputStream plainInput;
    private final SocketBuffer input;
    private final MessageDecoder decoder;
    private final AtomicLong silenceCount = new AtomicLong();
    private long lastReadNanos = System.nanoTime();

    /** When the input was last seen to be empty after a whole message. A read proves nothing: its bytes may be old. */
    private long emptyNanos = lastReadNanos;

    private volatile boolean hasInputEnded;
    private volatile boolean hasReceivedTerminate;

    /** @param plainSocket the one below socket if that has TLS, and otherwise socket */
    MessageReceiver(Socket socket, Socket plainSocket, MessageMemory memory) throws IOException {
        this.memory = memory;
        this.socket = socket;
        plainInput = plainSocket.getInputStream();
        input = new SocketBuffer(new TimedInputStream(socket.getInputStream()));
        decoder = new MessageDecoder(input);
    }

    String getClientAddress() {
        return socket.getInetAddress().getHostAddress();
    }

    /** For any thread. */
    TcpSendQueue readSendQueue() {
        return SocketDiagnostics.findSendQueue(socket).orElseGet(() -> TcpSocketTable.SYSTEM.readSendQueue(socket));
    }

    /** Returns how often input has arrived after MIN_SILENCE without any. For any thread. */
    long getSilenceCount() {
        return silenceCount.get();
    }

    /** Whether a read has met the end of the input. For any thread. */
    boolean hasInputEnded() {
        return hasInputEnded;
    }

    /** Whether the kernel holds input. For any thread. */
    boolean hasUnreadBytes() {
        try {
            return plainInput.available() > 0;
        } catch (IOException _) {
            throw ConnectionException.ofLostConnection();
        }
    }

    /** For any thread. Nothing is read after Terminate, so hasInputEnded then stays false. */
    boolean hasReceivedTerminate() {
        return hasReceivedTerminate;
    }

    /** Returns whether a byte, or the end of the input, has arrived within timeout. */
    boolean awaitInput(Duration timeout) {
        try {
            socket.setSoTimeout((int) timeout.toMillis());
            try {
                input.mark(1);
                input.read();
                input.reset();
                return true;
            } catch (SocketTimeoutException e) {
                return false;
            } finally {
                socket.setSoTimeout(0);
            }
        } catch (IOException e) {
            throw ConnectionException.ofLostConnection();
        }
    }

    /** @param largeMessageGate runs before memory is reserved for a large message, and may block */
    Arrival receiveMessage(Runnable largeMessageGate) {
        try {
            FrontendMessage message = decoder.readMessage(
                    MessageDecoder.MAX_MESSAGE_BYTES, length -> reserveBody(length, largeMessageGate));
            if (MessageMemory.isCounted(message.getLength())) {
                setReadTimeout(Duration.ZERO);
            }
            hasReceivedTerminate = message.getType() == 'X';
            Arrival arrival = new Arrival(message, lastReadNanos, emptyNanos);
            if (input.isEmpty()) {
                long nowNanos = System.nanoTime();
                if (input.available() == 0 && plainInput.available() == 0) {
                    emptyNanos = nowNanos;
                }
            }
            return arrival;
        } catch (IOException e) {
            throw ConnectionException.ofLostConnection();
        } catch (OutOfMemoryError e) {
            throw new ConnectionException(SqlState.OUT_OF_MEMORY, "out of memory while receiving a message");
        }
    }

    private void reserveBody(int length, Runnable gate) {
        if (MessageMemory.isCounted(length)) {
            gate.run();
            memory.reserveMessage(length);
            setReadTimeout(LARGE_MESSAGE_SILENCE_TIMEOUT);
        }
    }

    private void setReadTimeout(Duration timeout) {
        try {
            socket.setSoTimeout((int) timeout.toMillis());
        } catch (SocketException _) {
            throw ConnectionException.ofLostConnection();
        }
    }

    private static final class SocketBuffer extends BufferedInputStream {
        SocketBuffer(InputStream source) {
            super(source, SOCKET_BUFFER_BYTES);
        }

        /** Unlike available, this makes no system call. */
        boolean isEmpty() {
            return pos == count;
        }
    }

    private final class TimedInputStream extends FilterInputStream {
        TimedInputStream(InputStream source) {
            super(source);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int byteCount = in.read(buffer, offset, length);
            long nowNanos = System.nanoTime();
            if (nowNanos - lastReadNanos >= MIN_SILENCE.toNanos()) {
                silenceCount.incrementAndGet();
            }
            lastReadNanos = nowNanos;
            hasInputEnded = byteCount < 0;
            return byteCount;
        }
    }
}
