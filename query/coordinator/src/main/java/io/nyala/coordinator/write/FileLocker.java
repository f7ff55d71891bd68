package io.nyala.coordinator.write;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.Session;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.metadata.Change;
import io.nyala.metadata.FileLocks;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.metadata.file.FileIds;
import io.nyala.rpc.NodeIdentity;
import io.nyala.runtime.setting.Setting;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Acquires FileLocks for a session's transaction, and waits for the transactions that hold them. */
public final class FileLocker {
    private static final Logger LOG = LoggerFactory.getLogger(FileLocker.class);
    private static final Duration WITHDRAWAL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
    /** A waiter polls less often the further back in the queue it is. */
    private static final int MAX_POLL_FACTOR = 50;

    /** A waiter repeats its request at this interval, so that it fails like any write if the catalog is unreachable. */
    private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(1);

    /** Every worker receives the file ids of a lock, so a statement with more files locks the table. */
    private static final int MAX_LOCKED_FILE_COUNT = 10_000;

    /** After compaction has won the race for the files this many times, lockRows locks the table. */
    private static final int MAX_FILE_LOCK_ATTEMPTS = 3;

    private final StatementContext context;
    private final Session session;
    private final MetadataService metadata;
    private long awaitedWriteId;
    private long committedVersion;

    /** Whether the catalog may have a Change.QueueLock or a Change.AwaitLock of the current request. */
    private boolean hasAnnouncedWait;

    /** The write whose request stays in the queue while its statement starts again, or 0. */
    private long retainedWriteId;

    public FileLocker(StatementContext context) {
        this.context = context;
        session = context.getSession();
        metadata = session.getServices().metadata();
    }

    /** Locks all present and future files of the table, unless it has been dropped. */
    public void lockTable(int tableId) {
        lockFiles(tableId, List.of());
    }

    /** Keeps other transactions from committing new keys to partitions, and returns a snapshot with all earlier commits. */
    public MetadataSnapshot lockKeys(int tableId, Collection<List<Object>> partitions) {
        Set<Long> lockIds =
                partitions.stream().map(FileLocks::getKeyLockId).collect(Collectors.toCollection(HashSet::new));
        for (Change.LockFiles lock : metadata.getSnapshot().getFileLocks().locks()) {
            if (lock.tableId() == tableId
                    && context.getTransaction().getOpenWrites().ownsLocksOf(lock.writeId())) {
                lockIds.removeAll(Set.copyOf(lock.fileIds().isEmpty() ? lockIds : lock.fileIds()));
            }
        }
        if (!lockIds.isEmpty()
                && !lockFiles(tableId, lockIds.size() > MAX_LOCKED_FILE_COUNT ? List.of() : List.copyOf(lockIds))) {
            throw Conflicts.createDefinitionConflict("a table with a primary key");
        }
        return session.getCatalogCalls().awaitFencedSnapshot(committedVersion);
    }

    /**
     * Returns false if one of fileIds has left the table. Under REPEATABLE READ, which cannot start again, this locks the files
     * that compaction has merged them into, for CompactionReversal. After false, the request may stay in the queue, so that the next
     * one takes its position. The caller must therefore end with withdrawRetainedRequest.
     */
    public boolean lockRows(int tableId, Set<Long> fileIds) {
        MetadataSnapshot pinned = context.getTransaction().getPinnedSnapshot();
        Set<Long> currentIds = fileIds;
        for (int attemptCount = 0; !lockFilesOrTable(tableId, List.copyOf(currentIds), attemptCount); attemptCount++) {
            Set<Long> successorIds = pinned == null
                    ? currentIds
                    : metadata.getSnapshot()
                            .getHistory()
                            .traceCompactions(tableId, pinned.getVersion(), fileIds)
                            .currentFileIds();
            if (successorIds.equals(currentIds)) {
                return false;
            }
            currentIds = successorIds;
        }
        return true;
    }

    /** Withdraws a request that lockRows has left in the queue, unless a later one has replaced it. */
    public void withdrawRetainedRequest() {
        if (retainedWriteId != 0) {
            withdrawRequest(retainedWriteId);
        }
    }

    private boolean lockFilesOrTable(int tableId, List<Long> fileIds, int attemptCount) {
        if (fileIds.size() <= MAX_LOCKED_FILE_COUNT && attemptCount < MAX_FILE_LOCK_ATTEMPTS) {
            return lockFiles(tableId, fileIds);
        }
        lockTable(tableId);
        return containsFiles(metadata.getSnapshot(), tableId, fileIds);
    }

    private static boolean containsFiles(MetadataSnapshot snapshot, int tableId, List<Long> fileIds) {
        return snapshot.findTable(tableId)
                .filter(table -> table.findFilesById(fileIds).size() == fileIds.size())
                .isPresent();
    }

    /** Returns false if one of fileIds has left the table. Later snapshots of the session include the lock. */
    private boolean lockFiles(int tableId, List<Long> fileIds) {
        Change.LockFiles lock = new Change.LockFiles(
                context.getTransaction()
                        .getOpenWrites()
                        .getLockWriteId(
                                session.getCatalogCalls()::beginWrite,
                                session.getChannel()::getIdleNanos,
                                session.getSettings().getMillis(Setting.IDLE_LOCK_TIMEOUT)),
                tableId,
                fileIds);
        awaitedWriteId = 0;
        hasAnnouncedWait = false;
        boolean mayWithdraw = true;
        try {
            boolean isLocked = awaitLock(lock);
            retainedWriteId = isLocked ? 0 : retainedWriteId;
            mayWithdraw = !isLocked && retainedWriteId == 0;
            return isLocked;
        } catch (NyalaException e) {
            // The failed request has used up the statement's time for the catalog.
            mayWithdraw = !e.hasKind(ErrorKind.NOT_SERVING);
            retainedWriteId = mayWithdraw ? retainedWriteId : 0;
            throw e;
        } finally {
            if (mayWithdraw && hasAnnouncedWait) {
                withdrawRequest(lock.writeId());
            }
        }
    }

    private boolean awaitLock(Change.LockFiles lock) {
        long startNanos = System.nanoTime();
        long nextRequestNanos = startNanos + REQUEST_INTERVAL.toNanos();
        long checkedVersion = -1;
        OptionalLong blocker = OptionalLong.empty();
        boolean isHeld = false;
        long earlierRequestCount = 0;
        Reservation reservation =
                new Reservation(lock, session.getSettings().getMillis(Setting.LOCK_RESERVATION_TIMEOUT));
        while (true) {
            MetadataSnapshot snapshot = metadata.getSnapshot();
            boolean isNewVersion = snapshot.getVersion() > checkedVersion;
            if (isNewVersion) {
                if (!containsFiles(snapshot, lock.tableId(), FileLocks.selectFileIds(lock.fileIds()))) {
                    // The restart must not read an earlier snapshot, which still has the files.
                    session.recordVersion(snapshot.getVersion());
                    retainRequest(snapshot, reservation.queuedRequest);
                    return false;
                }
                checkedVersion = snapshot.getVersion();
                blocker = snapshot.getFileLocks().findBlocker(lock);
                isHeld = snapshot.getFileLocks().findHolder(lock).isPresent();
                earlierRequestCount = snapshot.getFileLocks().countEarlierConflicts(lock);
            }
            if ((isNewVersion && blocker.isEmpty()) || System.nanoTime() - nextRequestNanos > 0) {
                if (tryLock(snapshot, lock)) {
                    return true;
                }
                nextRequestNanos = System.nanoTime() + REQUEST_INTERVAL.toNanos();
            }
            if (!hasAnnouncedWait) {
                hasAnnouncedWait = true;
                commitChange(new Change.QueueLock(lock));
                retainedWriteId = 0;
            } else if (reservation.update(snapshot.getFileLocks())) {
                commitChange(new Change.QueueLock(reservation.queuedRequest));
                awaitedWriteId = 0;
            } else if (blocker.isPresent()) {
                checkBlocker(snapshot, lock.writeId(), blocker.getAsLong(), isHeld);
            }
            checkTimeouts(startNanos);
            // The requests of a long wait must not use up the statement's time for the catalog.
            session.getCatalogCalls().resetWait();
            LockSupport.parkNanos(
                    POLL_INTERVAL.toNanos() * Math.min(1 + earlierRequestCount * earlierRequestCount, MAX_POLL_FACTOR));
        }
    }

    /** Leaves queuedRequest in the queue if the table has only lost files whose reservation had expired. */
    private void retainRequest(MetadataSnapshot snapshot, Change.LockFiles queuedRequest) {
        if (containsFiles(snapshot, queuedRequest.tableId(), FileLocks.selectFileIds(queuedRequest.fileIds()))) {
            if (awaitedWriteId != 0) {
                // This removes the Change.AwaitLock: the next execution may not need the file, and so be in no
                // deadlock.
                commitChange(new Change.QueueLock(queuedRequest));
            }
            retainedWriteId = queuedRequest.writeId();
        }
    }

    /** A request that cannot be withdrawn ends with its write's next request, or with the transaction. */
    private void withdrawRequest(long writeId) {
        retainedWriteId = 0;
        try {
            Change change = new Change.AwaitLock(writeId, Change.AwaitLock.NO_HOLDER);
            metadata.commitChanges(List.of(change), List.of(), false, WITHDRAWAL_TIMEOUT);
        } catch (NyalaException e) {
            LOG.debug("Could not withdraw the lock request of write {}", writeId, e);
        }
    }

    /** Returns false after a conflict, whose cause is in snapshot or in a later version. */
    private boolean tryLock(MetadataSnapshot snapshot, Change.LockFiles lock) {
        try {
            commitChange(lock);
            return true;
        } catch (NyalaException e) {
            boolean isAborted = snapshot.getWriteHorizon().includesFile(FileIds.createFileId(lock.writeId(), 0));
            if (isAborted || (!e.hasKind(ErrorKind.CONFLICT) && !e.hasKind(ErrorKind.MISSING_TABLE))) {
                throw e;
            }
            return false;
        }
    }

    /**
     * Aborts the blocker if its coordinator is dead, and otherwise takes part in the detection of deadlocks.
     *
     * @param isHolder false if blockerId is only ahead in the queue, which is never part of a deadlock
     */
    private void checkBlocker(MetadataSnapshot snapshot, long writeId, long blockerId, boolean isHolder) {
        NodeIdentity coordinator = snapshot.getOpenWrites().get(blockerId);
        if (coordinator != null
                && session.getServices().membership().getView().isDead(coordinator.name(), coordinator.incarnation())) {
            metadata.abortWrite(blockerId);
        } else if (isHolder
                && blockerId != awaitedWriteId
                && snapshot.getFileLocks().locks().stream().anyMatch(lock -> lock.writeId() == writeId)) {
            hasAnnouncedWait = true;
            commitChange(new Change.AwaitLock(writeId, blockerId));
            awaitedWriteId = blockerId;
        } else if (snapshot.getFileLocks().isDeadlockVictim(writeId)) {
            throw new NyalaException(SqlState.DEADLOCK_DETECTED, "deadlock detected")
                    .withHint("Transactions wait for each other's data files. This one might succeed if retried.");
        }
    }

    private void checkTimeouts(long startNanos) {
        session.getCancellation().checkNotCancelled();
        NyalaException cancellation =
                context.getTrackedQuery().getCancellationFuture().getNow(null);
        long timeoutMillis = session.getSettings().getMillis(Setting.LOCK_TIMEOUT);
        if (cancellation != null) {
            throw cancellation;
        } else if (timeoutMillis > 0 && System.nanoTime() - startNanos > TimeUnit.MILLISECONDS.toNanos(timeoutMillis)) {
            throw new NyalaException(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
        }
    }

    private void commitChange(Change change) {
        try {
            committedVersion = session.getCatalogCalls()
                    .commitChanges(List.of(change), List.of(), false)
                    .version();
            session.recordVersion(committedVersion);
        } catch (NyalaException e) {
            // No row has changed, whatever became of this commit.
            throw e.hasKind(ErrorKind.UNKNOWN_OUTCOME)
                    ? new NyalaException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "the catalog service did not confirm a lock; nothing was changed",
                            e)
                    : e;
        }
    }

    /** The part of a waiting request that is in the queue. Behind a long transaction, that is only what this has locked. */
    private static final class Reservation {
        private final Change.LockFiles request;
        private Change.LockFiles queuedRequest;
        /** Doubles after each expiry, so that no request starves. 0 is no limit. */
        private long timeoutNanos;

        private long holderId;
        private long holderSinceNanos;
        private FileLocks checkedLocks = FileLocks.EMPTY;

        Reservation(Change.LockFiles request, long timeoutMillis) {
            timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
            this.request = request;
            queuedRequest = request;
        }

        /** Returns whether queuedRequest has changed. */
        @SuppressWarnings("ReferenceEquality")
        boolean update(FileLocks locks) {
            Change.LockFiles previous = queuedRequest;
            long currentHolderId =
                    locks == checkedLocks ? holderId : locks.findHolder(request).orElse(0);
            checkedLocks = locks;
            if (currentHolderId != holderId) {
                holderId = currentHolderId;
                holderSinceNanos = System.nanoTime();
                timeoutNanos *= queuedRequest == request ? 1 : 2;
                queuedRequest = request;
            } else if (holderId != 0
                    && timeoutNanos > 0
                    && queuedRequest == request
                    && System.nanoTime() - holderSinceNanos > timeoutNanos) {
                queuedRequest = locks.intersectWithLocks(request, holderId);
            }
            return !queuedRequest.equals(previous);
        }
    }
}
