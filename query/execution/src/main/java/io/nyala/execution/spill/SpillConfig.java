package io.nyala.execution.spill;

import java.nio.file.Path;

/**
 * @param directory holds the spill files; it is created on first use
 * @param limit the disk space that all queries on this worker may hold together
 * @param thresholdBytes the size above which an operator's data spills even if memory is free. It is NO_THRESHOLD
 *     except in tests, where a small value takes small inputs through every spilling path (journal/spilling.md)
 */
public record SpillConfig(Path directory, DiskLimit limit, long thresholdBytes) {
    public static final long NO_THRESHOLD = Long.MAX_VALUE;

    /** Refuses to write to disk, so a query that exceeds its memory fails. */
    public static final SpillConfig DISABLED = new SpillConfig(Path.of(""), DiskLimit.ofBytes(0), NO_THRESHOLD);
}
