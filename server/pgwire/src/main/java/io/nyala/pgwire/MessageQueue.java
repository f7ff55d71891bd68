package io.nyala.pgwire;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a client's messages ahead on its own thread, so that a disconnect is noticed while a statement runs. The
 * messages waiting in the queue are bounded by size.
 */
final class MessageQueue {
    private static final int MAX_QUEUED_BYTES = 512 << 10;
    private static final int MESSAGE_OVERHEAD_BYTES = 128;
    private static final int SOCKET_BUFFER_BYTES = 16 << 10;

    private record Entry(FrontendMessage message, long receivedNanos) {}

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();
    private final Deque<Entry> entries = new ArrayDeque<>();
    private long queuedBytes;
    private @Nullable ConnectionException failure;
    private volatile long requestNanos;

    /** Starts the reading thread, which passes the error that ends it to failureListener. */
    void startReading(InputStream socketInput, Consumer<NyalaException> failureListener) {
        Thread.ofVirtual().name("pgwire-reader").start(() -> {
            ConnectionException error = readMessages(new TimedInputStream(socketInput));
            if (error.getSqlState() == SqlState.CONNECTION_FAILURE) {
                failureListener.accept(error);
            }
            failQueue(error);
        });
    }

    /** Returns a System.nanoTime value at which the last message taken had been received. */
    long getRequestNanos() {
        return requestNanos;
    }

    /**
     * Waits for a message. After the connection has failed, throws once the earlier messages have been taken.
     *
     * @param isStopRequested checked whenever the queue changes or wakeConsumer is called
     * @return null if isStopRequested is true while the queue is empty
     */
    @Nullable
    FrontendMessage takeMessage(BooleanSupplier isStopRequested) {
        lock.lock();
        try {
            while (entries.isEmpty()) {
                if (failure != null) {
                    throw failure;
                }
                if (isStopRequested.getAsBoolean()) {
                    return null;
                }
                changed.awaitUninterruptibly();
            }
            Entry entry = entries.removeFirst();
            queuedBytes -= entry.message().getLength() + MESSAGE_OVERHEAD_BYTES;
            if (queuedBytes < MAX_QUEUED_BYTES / 2) {
                changed.signalAll();
            }
            requestNanos = entry.receivedNanos();
            return entry.message();
        } finally {
            lock.unlock();
        }
    }

    void wakeConsumer() {
        lock.lock();
        try {
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    /** Wakes both threads. The first error is the one reported. */
    void failQueue(ConnectionException error) {
        lock.lock();
        try {
            if (failure == null) {
                failure = error;
            }
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private ConnectionException readMessages(TimedInputStream socketInput) {
        MessageDecoder decoder = new MessageDecoder(new BufferedInputStream(socketInput, SOCKET_BUFFER_BYTES));
        try {
            while (true) {
                FrontendMessage message = decoder.readMessage(MessageDecoder.MAX_MESSAGE_BYTES);
                addEntry(new Entry(message, socketInput.lastReadNanos));
            }
        } catch (ConnectionException e) {
            return e;
        } catch (IOException e) {
            return ConnectionException.ofLostConnection();
        } catch (OutOfMemoryError e) {
            return new ConnectionException(SqlState.OUT_OF_MEMORY, "out of memory while receiving a message");
        }
    }

    private void addEntry(Entry entry) {
        lock.lock();
        try {
            entries.addLast(entry);
            queuedBytes += entry.message().getLength() + MESSAGE_OVERHEAD_BYTES;
            changed.signalAll();
            while (queuedBytes > MAX_QUEUED_BYTES && failure == null) {
                changed.awaitUninterruptibly();
            }
            if (failure != null) {
                throw failure;
            }
        } finally {
            lock.unlock();
        }
    }

    /** Records when the last read returned, which gives all messages of one packet the same time. */
    private static final class TimedInputStream extends FilterInputStream {
        private long lastReadNanos;

        TimedInputStream(InputStream input) {
            super(input);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int byteCount = in.read(buffer, offset, length);
            lastReadNanos = System.nanoTime();
            return byteCount;
        }
    }
}
