package io.nyala.coordinator.session;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parser.ParserLimits;

/** Bounds the heap that the syntax trees of a worker's large statements take together. Thread-safe. */
public final class StatementMemory {
    private static final int MIN_COUNTED_LENGTH = 64 << 10;
    /** A value of a VALUES list has two tokens, and takes about 60 bytes when parsed and more when analyzed. */
    private static final int BYTES_PER_TOKEN = 80;

    private static final int BYTES_PER_CHARACTER = 4;

    private final long limitBytes;
    private long reservedBytes;

    public StatementMemory(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Returns the number of bytes reserved for sql, which the caller passes to releaseBytes. */
    long reserveBytes(String sql) {
        if (sql.length() < MIN_COUNTED_LENGTH) {
            return 0;
        }
        long symbolCount = sql.chars()
                .filter(character -> character < 128 && character > ' ' && !Character.isLetterOrDigit(character))
                .count();
        long byteCount = (long) BYTES_PER_CHARACTER * sql.length()
                + BYTES_PER_TOKEN * Math.min(2 * symbolCount, ParserLimits.MAX_TOKEN_COUNT);
        synchronized (this) {
            if (byteCount > limitBytes - reservedBytes) {
                throw new NyalaException(
                                SqlState.OUT_OF_MEMORY,
                                "out of memory: the statement's text needs about %d MiB, and %d of this worker's %d MiB for statements are free"
                                        .formatted(
                                                byteCount >> 20, (limitBytes - reservedBytes) >> 20, limitBytes >> 20))
                        .withHint("Send shorter statements, or load rows with COPY.");
            }
            reservedBytes += byteCount;
        }
        return byteCount;
    }

    void releaseBytes(long byteCount) {
        if (byteCount > 0) {
            synchronized (this) {
                reservedBytes -= byteCount;
            }
        }
    }
}
