package io.nyala.catalog.service;

import io.nyala.catalog.context.CatalogConfig;
import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.common.MonotonicClock;
import io.nyala.metadata.state.MetadataState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Finds the retired files whose grace period has passed and the writes that will never commit. It measures time on the
 * leader's monotonic clock from when it first sees each, so a failover or a clock step can only delay a deletion.
 */
final class ExpiryTracker {
    /** Each takes up to 64 bytes of a root, which may have 256 MiB. */
    private static final long MAX_UNDO_BLOB_COUNT = 1 << 20;

    /** A blob of the undo log takes about a quarter of this on the heap. */
    private static final long HEAP_BYTES_PER_UNDO_BLOB = 1024;

    private final CatalogConfig config;
    private final MonotonicClock clock;
    private final Deque<Sample> retirementSamples = new ArrayDeque<>();
    private final Map<Long, Long> timeoutStartNanosByWriteId = new HashMap<>();

    private record Sample(long nanos, long version) {}

    ExpiryTracker(CatalogConfig config, MonotonicClock clock) {
        this.config = config;
        this.clock = clock;
    }

    /**
     * Returns the highest version up to maxVersion whose files and undo entries may be deleted now, or empty if there is none.
     * It ends the grace period early if the undo log would otherwise fill the smallest heap of any node, minHeapBytes.
     */
    OptionalLong findPurgeVersion(MetadataState state, long maxVersion, long minHeapBytes) {
        NavigableSet<Long> versions = state.getExpiringVersions();
        if (versions.isEmpty()) {
            return OptionalLong.empty();
        }
        retirementSamples.removeIf(sample -> sample.version() < versions.first());
        // Queries still see the rows that a commit above maxVersion has removed, so its grace period has not begun.
        long lastVersion = Math.min(versions.last(), maxVersion);
        if (lastVersion >= versions.first()
                && (retirementSamples.isEmpty() || retirementSamples.getLast().version() < lastVersion)) {
            retirementSamples.add(new Sample(clock.getNanos(), lastVersion));
        }
        LongStream expiredVersions = retirementSamples.stream()
                .takeWhile(sample -> clock.getNanos() - sample.nanos()
                        >= config.deletionGracePeriod().toNanos())
                .mapToLong(Sample::version);
        OptionalLong overflowVersion =
                state.findUndoOverflow(Math.min(MAX_UNDO_BLOB_COUNT, minHeapBytes / HEAP_BYTES_PER_UNDO_BLOB));
        return LongStream.concat(expiredVersions, overflowVersion.stream())
                .filter(version -> version <= maxVersion)
                .max();
    }

    /**
     * Returns the open writes that have timed out, whose coordinator has restarted since it began them, or whose
     * coordinator is lost while another write waits for their locks.
     */
    List<Long> findAbandonedWrites(MetadataState state, WorkerRegistry workers) {
        timeoutStartNanosByWriteId.keySet().retainAll(state.getOpenWrites().keySet());
        List<Long> writeIds = new ArrayList<>();
        state.getOpenWrites().forEach((writeId, coordinator) -> {
            WorkerRegistry.Worker worker = workers.findWorker(coordinator.name());
            if (worker != null
                    && workers.isResponsive(coordinator.name())
                    && Collections.binarySearch(worker.report().getRetainedWriteIdsList(), writeId) >= 0) {
                timeoutStartNanosByWriteId.remove(writeId);
            }
            long ageNanos =
                    clock.getNanos() - timeoutStartNanosByWriteId.computeIfAbsent(writeId, _ -> clock.getNanos());
            if (ageNanos >= config.writeTimeout().toNanos()
                    || (worker != null && worker.report().getStartIncarnation() > coordinator.incarnation())
                    || (workers.isLost(coordinator.name())
                            && state.getFileLocks().isAwaited(writeId))) {
                writeIds.add(writeId);
            }
        });
        return writeIds;
    }
}
