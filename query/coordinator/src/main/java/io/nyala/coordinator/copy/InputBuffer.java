package io.nyala.coordinator.copy;

import java.io.IOException;
import java.io.InputStream;

/** A window on the input of COPY. The unread bytes are bytes[position..limit), and a refill moves them. */
final class InputBuffer {
    private static final int INITIAL_CAPACITY = 64 << 10;

    private final InputStream source;
    private long discardedByteCount;
    byte[] bytes = new byte[INITIAL_CAPACITY];
    int position;
    int limit;

    InputBuffer(InputStream source) {
        this.source = source;
    }

    long getConsumedByteCount() {
        return discardedByteCount + position;
    }

    /** Reads until at least byteCount bytes are unread, and returns false if the input ends first. */
    boolean ensureBytes(int byteCount) throws IOException {
        while (limit - position < byteCount) {
            if (byteCount > RowSplitter.MAX_ROW_BYTES) {
                throw RowSplitter.createSizeError();
            }
            if (limit == bytes.length) {
                byte[] target = position < bytes.length / 2 ? new byte[bytes.length * 2] : bytes;
                System.arraycopy(bytes, position, target, 0, limit - position);
                bytes = target;
                discardedByteCount += position;
                limit -= position;
                position = 0;
            }
            int readCount = source.read(bytes, limit, bytes.length - limit);
            if (readCount < 0) {
                return false;
            }
            limit += readCount;
        }
        return true;
    }

    /** Discards the rest of the input. */
    void skipRemainingBytes() throws IOException {
        do {
            position = limit;
        } while (ensureBytes(1));
    }
}
