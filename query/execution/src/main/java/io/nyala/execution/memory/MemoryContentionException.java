package io.nyala.execution.memory;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** Other queries hold the memory that this one needs on a worker. It can succeed once they have ended. */
public final class MemoryContentionException extends NyalaException {
    private static final long serialVersionUID = 1;

    private final long inFlightBytes;

    public MemoryContentionException(String message) {
        this(message, 0);
    }

    public MemoryContentionException(String message, long inFlightBytes) {
        super(SqlState.OUT_OF_MEMORY, message);
        this.inFlightBytes = inFlightBytes;
    }

    /** Returns what the permits of the next attempt must add for pages and batches, or 0 if that is unknown. */
    public long getInFlightBytes() {
        return inFlightBytes;
    }
}
