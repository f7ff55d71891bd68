package io.nyala.execution.spill;

import io.nyala.storage.local.ScratchDirectory;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * @param directoryChooser returns the directory for a new spill file, and may block. The directory is created on first use
 * @param limit the disk space that all queries on this worker may hold together
 * @param thresholdBytes the size above which an operator's data spills even if memory is free. It is NO_THRESHOLD
 *     except in tests, where a small value takes small inputs through every spilling path (journal/spilling.md)
 * @param aggregationDivisor divides the group and row counts at which an aggregation changes its method. Likewise 1 except in tests
 */
public record SpillConfig(
        Supplier<ScratchDirectory> directoryChooser, DiskLimit limit, long thresholdBytes, int aggregationDivisor) {
    public static final long NO_THRESHOLD = Long.MAX_VALUE;

    /** Refuses to write to disk, so a query that exceeds its memory fails. */
    public static final SpillConfig DISABLED = new SpillConfig(Path.of(""), DiskLimit.ofBytes(0), NO_THRESHOLD);

    public SpillConfig(Path directory, DiskLimit limit, long thresholdBytes) {
        this(() -> new ScratchDirectory(directory), limit, thresholdBytes, 1);
    }
}
