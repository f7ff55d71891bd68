package io.nyala.runtime.schedule;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.file.DataFile;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Assigns external files to the workers that cache them. A file's checksum selects one of SET_COUNT sets, and rendezvous hashing
 * chooses the workers of each set, so a worker that joins or leaves moves only its own files. Thread-safe.
 */
public final class CacheHolders {
    private static final int SET_COUNT = 1 << 14;
    private static final int HOLDER_COUNT = 3;

    /** A worker keeps this much work whatever its share, since one download elsewhere would take as long. */
    private static final double MIN_SHARE_NANOS = 20e6;

    private static final double MAX_SLOWDOWN_RATIO = 10;

    private record Assignment(List<String> workerNames, Map<Integer, List<String>> holdersBySetKey) {}

    /** Memoizes a pure function of the names, which rarely change. */
    private static volatile Assignment latestAssignment = new Assignment(List.of(), new ConcurrentHashMap<>());

    private final Assignment assignment;

    public CacheHolders(MembershipView view) {
        this(view.getWorkers().stream()
                .filter(worker -> worker.state() != WorkerState.DEAD)
                .map(WorkerInfo::name)
                .toList());
    }

    CacheHolders(List<String> workerNames) {
        assignment = getAssignment(workerNames);
    }

    /** Returns a key for ReplicaSets that no replica set has. */
    public static int getSetKey(DataFile file) {
        return Integer.MIN_VALUE + Math.floorMod(HashCommon.murmurHash3(file.checksum()), SET_COUNT);
    }

    public static boolean isSetKey(int setKey) {
        return setKey < Integer.MIN_VALUE + SET_COUNT;
    }

    /** Returns the workers in order of preference. */
    public List<String> listHolders(int setKey) {
        return assignment.holdersBySetKey.computeIfAbsent(setKey, _ -> {
            List<String> remainingNames = new ArrayList<>(assignment.workerNames);
            List<String> holders = new ArrayList<>(HOLDER_COUNT);
            long setHash = HashCommon.murmurHash3((long) setKey);
            while (holders.size() < HOLDER_COUNT && !remainingNames.isEmpty()) {
                holders.add(Collections.max(
                        remainingNames,
                        Comparator.comparingLong(name -> HashCommon.murmurHash3(setHash + name.hashCode()))));
                remainingNames.remove(holders.getLast());
            }
            return List.copyOf(holders);
        });
    }

    /**
     * Returns the first of holders that has room within evenShareNanos, or else the least busy one. Small differences of load
     * are ignored, so that a repeated query reads each file on the same worker.
     */
    static Participant chooseHolder(List<Participant> holders, double workNanos, double evenShareNanos) {
        double maxSlowdown = Double.POSITIVE_INFINITY;
        for (Participant holder : holders) {
            maxSlowdown = Math.min(maxSlowdown, MAX_SLOWDOWN_RATIO * holder.slowdown);
        }
        Participant leastBusy = null;
        for (Participant holder : holders) {
            if (holder.slowdown > maxSlowdown) {
                continue;
            } else if (holder.workNanos == 0
                    || holder.workNanos + workNanos / 2 <= Math.max(MIN_SHARE_NANOS, evenShareNanos)) {
                return holder;
            }
            leastBusy = leastBusy == null || holder.workNanos < leastBusy.workNanos ? holder : leastBusy;
        }
        return Objects.requireNonNull(leastBusy);
    }

    private static Assignment getAssignment(List<String> workerNames) {
        Assignment assignment = latestAssignment;
        if (!assignment.workerNames.equals(workerNames)) {
            assignment = new Assignment(workerNames, new ConcurrentHashMap<>());
            latestAssignment = assignment;
        }
        return assignment;
    }
}
