package io.nyala.metadata;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files that open transactions are rewriting. A lock only keeps compaction and other rewrites from making such a
 * transaction fail; Change.DeleteFiles detects every conflict without it.
 */
public record FileLocks(List<Change.LockFiles> locks, List<Change.AwaitLock> waits) {
    public static final FileLocks EMPTY = new FileLocks(List.of(), List.of());

    /** Returns the id of another write whose lock conflicts with request. */
    public OptionalLong findHolder(Change.LockFiles request) {
        Set<Long> requestedIds = new HashSet<>(request.fileIds());
        return locks.stream()
                .filter(lock -> lock.tableId() == request.tableId() && lock.writeId() != request.writeId())
                .filter(lock -> requestedIds.isEmpty()
                        || lock.fileIds().isEmpty()
                        || lock.fileIds().stream().anyMatch(requestedIds::contains))
                .mapToLong(Change.LockFiles::writeId)
                .findFirst();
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
        return new FileLocks(
                Stream.concat(locks.stream(), Stream.of(lock)).toList(),
                streamOtherWaits(lock.writeId()).toList());
    }

    public FileLocks addWait(Change.AwaitLock wait) {
        return new FileLocks(
                locks,
                Stream.concat(streamOtherWaits(wait.writeId()), Stream.of(wait)).toList());
    }

    public FileLocks releaseLocks(long writeId) {
        return new FileLocks(
                locks.stream().filter(lock -> lock.writeId() != writeId).toList(),
                streamOtherWaits(writeId).toList());
    }

    private Stream<Change.AwaitLock> streamOtherWaits(long writeId) {
        return waits.stream().filter(wait -> wait.writeId() != writeId);
    }
}
