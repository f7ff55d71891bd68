package io.nyala.metadata;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The files that open transactions are rewriting. A lock only keeps compaction and other rewrites from making such a
 * transaction fail; Change.DeleteFiles detects every conflict without it. A key lock, in contrast, is what keeps two
 * transactions from adding the same primary key.
 *
 * @param queue the requests that wait, oldest first, and at most one per write
 */
public record FileLocks(List<Change.LockFiles> locks, List<Change.AwaitLock> waits, List<Change.LockFiles> queue) {
    public static final FileLocks EMPTY = new FileLocks(List.of(), List.of(), List.of());

    /**
     * Returns the negative id that stands for the primary keys of one partition. It is the same for all partition values that
     * compare as equal, and must stay the same across releases.
     */
    public static long getKeyLockId(List<Object> partitionValues) {
        long hash = 0;
        for (Object value : partitionValues) {
            long valueHash = switch (value) {
                case Long number -> number;
                case Number number -> Double.doubleToLongBits(number.doubleValue() + 0.0);
                case String text -> text.stripTrailing().hashCode();
                case null, default -> 0;
            };
            hash = HashCommon.murmurHash3(hash + valueHash);
        }
        return hash | Long.MIN_VALUE;
    }

    /** Returns lockIds without the results of getKeyLockId. */
    public static List<Long> selectFileIds(List<Long> lockIds) {
        return lockIds.stream().filter(id -> id >= 0).toList();
    }

    /** Returns the id of another write whose lock conflicts with request. */
    public OptionalLong findHolder(Change.LockFiles request) {
        return streamConflicts(locks, request).findFirst();
    }

    /**
     * Returns the holder, or else the id of a write whose conflicting request is ahead in the queue. A write overtakes those
     * that wait for it, directly or not, so the queue causes no deadlock.
     */
    public OptionalLong findBlocker(Change.LockFiles request) {
        OptionalLong holder = findHolder(request);
        if (holder.isPresent() || queue.isEmpty()) {
            return holder;
        }
        Set<Long> dependentIds = findDependentWrites(request.writeId());
        return streamEarlierConflicts(request)
                .filter(writeId -> !dependentIds.contains(writeId))
                .findFirst();
    }

    /** Whether a request in the queue conflicts with a lock of writeId, or with its earlier request. */
    public boolean isAwaited(long writeId) {
        return queue.stream().anyMatch(request -> isWaitingFor(request, Set.of(writeId)));
    }

    /** Returns the part of request that holderId has locked, which must not be empty. */
    public Change.LockFiles intersectWithLocks(Change.LockFiles request, long holderId) {
        Set<Long> heldIds = new HashSet<>();
        for (Change.LockFiles lock : locks) {
            if (lock.writeId() == holderId && lock.tableId() == request.tableId()) {
                if (lock.fileIds().isEmpty()) {
                    return request;
                }
                heldIds.addAll(lock.fileIds());
            }
        }
        return new Change.LockFiles(
                request.writeId(),
                request.tableId(),
                request.fileIds().isEmpty()
                        ? List.copyOf(heldIds)
                        : request.fileIds().stream().filter(heldIds::contains).toList());
    }

    public long countEarlierConflicts(Change.LockFiles request) {
        return streamEarlierConflicts(request).count();
    }

    public boolean isAnyLocked(int tableId, List<Long> fileIds) {
        return findHolder(new Change.LockFiles(0, tableId, fileIds)).isPresent();
    }

    /** Whether writeId is the youngest write of a cycle of waits. */
    public boolean isDeadlockVictim(long writeId) {
        Map<Long, Long> holderIds =
                waits.stream().collect(Collectors.toMap(Change.AwaitLock::writeId, Change.AwaitLock::holderWriteId));
        return Stream.iterate(
                        holderIds.get(writeId), holderId -> holderId != null && holderId <= writeId, holderIds::get)
                .limit(waits.size())
                .anyMatch(holderId -> holderId == writeId);
    }

    public FileLocks addLock(Change.LockFiles lock) {
        FileLocks others = removeWait(lock.writeId());
        return new FileLocks(Stream.concat(locks.stream(), Stream.of(lock)).toList(), others.waits, others.queue);
    }

    /** @param keepsPosition whether request takes the position of its write's earlier request, instead of the last one */
    public FileLocks addToQueue(Change.LockFiles request, boolean keepsPosition) {
        FileLocks others = removeWait(request.writeId());
        List<Change.LockFiles> requests = new ArrayList<>(others.queue);
        long earlierCount = queue.stream()
                .takeWhile(earlier -> earlier.writeId() != request.writeId())
                .count();
        requests.add(keepsPosition ? (int) earlierCount : requests.size(), request);
        return new FileLocks(locks, others.waits, List.copyOf(requests));
    }

    public FileLocks addWait(Change.AwaitLock wait) {
        FileLocks others = removeWait(wait.writeId());
        return wait.holderWriteId() == Change.AwaitLock.NO_HOLDER
                ? others
                : new FileLocks(
                        locks,
                        Stream.concat(others.waits.stream(), Stream.of(wait)).toList(),
                        queue);
    }

    public FileLocks releaseLocks(long writeId) {
        FileLocks others = removeWait(writeId);
        return new FileLocks(
                locks.stream().filter(lock -> lock.writeId() != writeId).toList(), others.waits, others.queue);
    }

    private FileLocks removeWait(long writeId) {
        return new FileLocks(
                locks,
                waits.stream().filter(wait -> wait.writeId() != writeId).toList(),
                queue.stream().filter(request -> request.writeId() != writeId).toList());
    }

    /** Returns the writes that wait, directly or not, for a lock of writeId. */
    private Set<Long> findDependentWrites(long writeId) {
        Set<Long> writeIds = new HashSet<>();
        if (locks.stream().anyMatch(lock -> lock.writeId() == writeId)) {
            for (Set<Long> newIds = Set.of(writeId); writeIds.addAll(newIds); ) {
                newIds = queue.stream()
                        .filter(request -> !writeIds.contains(request.writeId()) && isWaitingFor(request, writeIds))
                        .map(Change.LockFiles::writeId)
                        .collect(Collectors.toSet());
            }
        }
        return writeIds;
    }

    private boolean isWaitingFor(Change.LockFiles request, Set<Long> writeIds) {
        return LongStream.concat(streamConflicts(locks, request), streamEarlierConflicts(request))
                .anyMatch(writeIds::contains);
    }

    private LongStream streamEarlierConflicts(Change.LockFiles request) {
        return streamConflicts(
                queue.stream()
                        .takeWhile(earlier -> earlier.writeId() != request.writeId())
                        .toList(),
                request);
    }

    /** Returns the other writes whose entry of candidates conflicts with request. */
    private static LongStream streamConflicts(List<Change.LockFiles> candidates, Change.LockFiles request) {
        Set<Long> requestedIds = new HashSet<>(request.fileIds());
        return candidates.stream()
                .filter(lock -> lock.tableId() == request.tableId() && lock.writeId() != request.writeId())
                .filter(lock -> requestedIds.isEmpty()
                        || lock.fileIds().isEmpty()
                        || lock.fileIds().stream().anyMatch(requestedIds::contains))
                .mapToLong(Change.LockFiles::writeId);
    }
}
