package io.nyala.runtime.spool;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Receives the input of a COPY ahead of its reader, into a ring buffer on disk, so that a slow or stalled client holds no
 * memory. An input that has ended within the ring's capacity can be read again. Thread-safe.
 */
public final class InputSpool implements AutoCloseable {
    public static final int CHUNK_BYTES = 128 << 10;

    private record Waiter(long byteCount, CompletableFuture<Void> future) {}

    private record StoredChunk(long fileOffset, int checksum) {}

    private final InputStream source;
    private final SpoolFile file;
    private final List<Waiter> waiters = new ArrayList<>();
    /** The whole input if it is shorter than a chunk, in which case no file is created. */
    private byte @Nullable [] shortInput;

    /** The chunks in the file by their position in the input, oldest first. */
    private final SequencedMap<Long, StoredChunk> chunksByPosition = new LinkedHashMap<>();

    private long capacityBytes;
    private long receivedBytes;
    private long consumedBytes;
    private boolean isEnded;
    private @Nullable NyalaException failure;

    /** Takes over source, whose close must end a read that is in progress. */
    public InputSpool(InputStream source, SpoolDirectory directory, long capacityBytes) {
        this.source = source;
        this.file = directory.createFile();
        ensureCapacity(capacityBytes);
        Thread.ofVirtual().name("copy-receiver").start(this::receiveInput);
    }

    /** Grows the ring, if it is smaller, to hold byteCount unreleased bytes. */
    public void ensureCapacity(long byteCount) {
        changeState(() -> capacityBytes = Math.max(capacityBytes, Math.ceilDiv(byteCount, CHUNK_BYTES) * CHUNK_BYTES));
    }

    /** Returns a future that completes when byteCount unreleased bytes, a full ring or the end of the input have arrived. */
    public CompletableFuture<Void> getBufferedFuture(long byteCount) {
        Waiter waiter = new Waiter(byteCount, new CompletableFuture<>());
        changeState(() -> waiters.add(waiter));
        return waiter.future();
    }

    /** Whether byteCount unreleased bytes, or the end of the input, have arrived. */
    public synchronized boolean isBuffered(long byteCount) {
        return isEnded || receivedBytes - consumedBytes >= byteCount;
    }

    /** Returns the size of the input if it has ended and openStream can be called repeatedly. */
    public synchronized OptionalLong findCompleteSize() {
        return isEnded && (shortInput != null || chunksByPosition.containsKey(0L))
                ? OptionalLong.of(receivedBytes)
                : OptionalLong.empty();
    }

    /** Returns the input from its start. It throws the client's errors as NyalaException. */
    public InputStream openStream() {
        Reader reader = new Reader();
        return new InputStream() {
            private long position;

            @Override
            public int read() throws IOException {
                byte[] single = new byte[1];
                return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
            }

            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                if (length == 0) {
                    return 0;
                }
                waitUntil(() -> isEnded || receivedBytes > position);
                int byteCount = reader.readBytes(position, buffer, offset, length);
                position += Math.max(0, byteCount);
                reader.releaseBytes(position);
                return byteCount;
            }
        };
    }

    public Reader openReader() {
        return new Reader();
    }

    /** Reads the part of the input that has arrived and is not released, without waiting. Confined to one thread at a time. */
    public final class Reader {
        private ByteBuffer chunk = ByteBuffer.allocate(0);
        private long chunkPosition;

        private Reader() {}

        /** Returns the number of bytes read: 0 if none has arrived at position, and -1 at the end of the input. */
        public int readBytes(long position, byte[] buffer, int offset, int length) {
            synchronized (InputSpool.this) {
                if (failure != null) {
                    throw failure;
                } else if (position == receivedBytes) {
                    return isEnded ? -1 : 0;
                }
            }
            if (position < chunkPosition || position >= chunkPosition + chunk.limit()) {
                chunk = readChunk(getChunkStart(position));
                chunkPosition = getChunkStart(position);
            }
            int chunkOffset = (int) (position - chunkPosition);
            int byteCount = Math.min(length, chunk.limit() - chunkOffset);
            chunk.get(chunkOffset, buffer, offset, byteCount);
            return byteCount;
        }

        /** Lets later input overwrite the chunks that end at or before endPosition. */
        public void releaseBytes(long endPosition) {
            changeState(() -> consumedBytes = getChunkStart(endPosition));
        }
    }

    @Override
    public void close() throws IOException {
        failInput(new NyalaException(SqlState.QUERY_CANCELED, "COPY from stdin was canceled"));
        try (file) {
            source.close();
        }
    }

    private static long getChunkStart(long position) {
        return position - position % CHUNK_BYTES;
    }

    /** Returns the verified chunk that starts at position. */
    private ByteBuffer readChunk(long position) {
        int length;
        StoredChunk chunk;
        synchronized (this) {
            length = (int) Math.min(CHUNK_BYTES, receivedBytes - position);
            if (shortInput != null) {
                return ByteBuffer.wrap(shortInput, 0, length);
            }
            chunk = Objects.requireNonNull(chunksByPosition.get(position));
        }
        byte[] bytes = new byte[length];
        file.readAndWait(chunk.fileOffset(), bytes, length, chunk.checksum());
        return ByteBuffer.wrap(bytes);
    }

    /** Returns the offset for the next chunk: the end of the file or, in a full ring, the oldest chunk, which must be released. */
    private synchronized long allocateFileOffset() {
        long fileBytes = (long) chunksByPosition.size() * CHUNK_BYTES;
        return fileBytes < capacityBytes
                ? fileBytes
                : Objects.requireNonNull(chunksByPosition.pollFirstEntry())
                        .getValue()
                        .fileOffset();
    }

    /** Every chunk but the last is full. */
    private void receiveInput() {
        try {
            byte[] chunk = new byte[CHUNK_BYTES];
            for (long position = 0; !isBuffered(Long.MAX_VALUE); ) {
                int length = source.readNBytes(chunk, 0, CHUNK_BYTES);
                long endPosition = position + length;
                boolean isShortInput = endPosition < CHUNK_BYTES;
                if (!isShortInput && length > 0) {
                    waitUntil(() -> endPosition - consumedBytes <= capacityBytes);
                    storeChunk(position, chunk, length);
                }
                changeState(() -> {
                    shortInput = isShortInput ? chunk : null;
                    receivedBytes = endPosition;
                    isEnded = length < CHUNK_BYTES;
                });
                position = endPosition;
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            failInput(NyalaException.from(e));
        }
    }

    private void storeChunk(long position, byte[] bytes, int length) {
        StoredChunk chunk = new StoredChunk(allocateFileOffset(), SpoolFile.computeChecksum(bytes, length));
        file.writeAndWait(chunk.fileOffset(), bytes, 0, length);
        synchronized (this) {
            chunksByPosition.put(position, chunk);
        }
    }

    private void failInput(NyalaException error) {
        changeState(() -> failure = failure == null ? error : failure);
    }

    private synchronized void waitUntil(BooleanSupplier condition) throws InterruptedIOException {
        try {
            while (failure == null && !condition.getAsBoolean()) {
                wait();
            }
        } catch (InterruptedException _) {
            throw new InterruptedIOException("interrupted while waiting for COPY data");
        }
        if (failure != null) {
            throw failure;
        }
    }

    /** Applies change under the monitor, and completes the futures that are due outside it. */
    private void changeState(Runnable change) {
        List<Waiter> dueWaiters;
        NyalaException error;
        synchronized (this) {
            change.run();
            notifyAll();
            error = failure;
            dueWaiters = waiters.stream()
                    .filter(waiter ->
                            error != null || isBuffered(Math.min(waiter.byteCount(), capacityBytes - CHUNK_BYTES + 1)))
                    .toList();
            waiters.removeAll(dueWaiters);
        }
        for (Waiter waiter : dueWaiters) {
            if (error == null) {
                waiter.future().complete(null);
            } else {
                waiter.future().completeExceptionally(error);
            }
        }
    }
}
