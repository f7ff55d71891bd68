package io.nyala.execution.spill;

import java.nio.file.Path;

/**
 * @param directory holds the spill files; it is created on first use
 * @param limitBytes the disk space that all queries on this worker may hold together
 * @param thresholdBytes the size above which an operator's data spills even if memory is free. It is NO_THRESHOLD
 *     except in tests, where a small value takes small inputs through every spilling path (journal/spilling.md)
 */
public record SpillConfig(Path directory, long limitBytes, long thresholdBytes) {
    public static final long NO_THRESHOLD = Long.MAX_VALUE;

    /** Refuses to write to disk, so a query that exceeds its memory fails. */
    public static final SpillConfig DISABLED = new SpillConfig(Path.of(""), 0, NO_THRESHOLD);
}
