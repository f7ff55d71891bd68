package io.nyala.coordinator.copy;

import io.nyala.runtime.spool.InputSpool;

/**
 * A window on the input of COPY. The unread bytes are bytes[position..limit), and a refill moves them. The spool keeps the
 * input from the mark on, so that a row whose end has not arrived need not wait in the heap.
 */
final class InputBuffer {
    private static final int INITIAL_CAPACITY = 64 << 10;

    /** The client has not yet sent the requested bytes. */
    static final class IncompleteInputException extends Exception {
        private static final long serialVersionUID = 1;
    }

    private final InputSpool.Reader source;
    private long discardedByteCount;
    private long markedByteCount;
    byte[] bytes = new byte[INITIAL_CAPACITY];
    int position;
    int limit;

    InputBuffer(InputSpool.Reader source) {
        this.source = source;
    }

    long getConsumedByteCount() {
        return discardedByteCount + position;
    }

    /** Returns how many bytes have been read from the spool since the mark. */
    long getUnmarkedByteCount() {
        return discardedByteCount + limit - markedByteCount;
    }

    /** Sets the mark: the bytes before position are never read again. */
    void markPosition() {
        markedByteCount = getConsumedByteCount();
    }

    /** Returns to the mark, and frees the memory of a long row. */
    void resetToMark() {
        source.releaseBytes(markedByteCount);
        bytes = bytes.length == INITIAL_CAPACITY ? bytes : new byte[INITIAL_CAPACITY];
        discardedByteCount = markedByteCount;
        position = 0;
        limit = 0;
    }

    /** Reads until at least byteCount bytes are unread, and returns false if the input ends first. */
    boolean ensureBytes(int byteCount) throws IncompleteInputException {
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
            source.releaseBytes(markedByteCount);
            int readCount = source.readBytes(discardedByteCount + limit, bytes, limit, bytes.length - limit);
            if (readCount < 0) {
                return false;
            } else if (readCount == 0) {
                throw new IncompleteInputException();
            }
            limit += readCount;
        }
        return true;
    }

    /** Discards the rest of the input. */
    void skipRemainingBytes() throws IncompleteInputException {
        do {
            position = limit;
            markPosition();
        } while (ensureBytes(1));
    }
}
