package io.nyala.execution.memory;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** Other queries hold the memory that this one needs on a worker. It can succeed once they have ended. */
public final class MemoryContentionException extends NyalaException {
    private static final long serialVersionUID = 1;

    public MemoryContentionException(String message) {
        super(SqlState.OUT_OF_MEMORY, message);
    }
}
