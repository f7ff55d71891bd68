package io.nyala.pgwire;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.ReentrantLock;

/** The concatenated CopyData messages of one COPY FROM STDIN. One thread reads, and any thread may close. */
final class CopyInputStream extends InputStream {
    private final MessageQueue messages;
    /** Held while taking a message, so that none is taken after close has returned. */
    private final ReentrantLock takeLock = new ReentrantLock();

    private ByteBuffer data = ByteBuffer.allocate(0);
    private boolean isFinished;
    private volatile boolean isClosed;

    CopyInputStream(MessageQueue messages) {
        this.messages = messages;
    }

    @Override
    public int read() {
        return awaitData() ? Byte.toUnsignedInt(data.get()) : -1;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
        if (length == 0) {
            return 0;
        }
        if (!awaitData()) {
            return -1;
        }
        int byteCount = Math.min(length, data.remaining());
        data.get(buffer, offset, byteCount);
        return byteCount;
    }

    @Override
    public void close() {
        isClosed = true;
        messages.wakeConsumer();
        takeLock.lock();
        try {
            isFinished = true;
        } finally {
            takeLock.unlock();
        }
    }

    private boolean awaitData() {
        while (!data.hasRemaining()) {
            takeLock.lock();
            try {
                if (isClosed) {
                    throw new NyalaException(SqlState.QUERY_CANCELED, "COPY from stdin was canceled");
                }
                if (isFinished) {
                    return false;
                }
                FrontendMessage message = messages.takeMessage(() -> isClosed);
                if (message != null) {
                    handleMessage(message);
                }
            } finally {
                takeLock.unlock();
            }
        }
        return true;
    }

    private void handleMessage(FrontendMessage message) {
        switch (message.getType()) {
            case 'd' -> data = message.readRemainingBytes();
            case 'c' -> isFinished = true;
            case 'f' ->
                throw new NyalaException(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
            // Clients send these after Execute without knowing that the statement is a COPY.
            case 'H', 'S' -> {}
            default ->
                throw new NyalaException(
                        SqlState.PROTOCOL_VIOLATION,
                        "unexpected message type 0x%02X during COPY from stdin".formatted((int) message.getType()));
        }
    }
}
