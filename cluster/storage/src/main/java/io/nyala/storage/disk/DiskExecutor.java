package io.nyala.storage.disk;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.Registration;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;

/**
 * Runs the file operations of one disk on threads of its own. A system call cannot be interrupted, so this is what lets
 * its caller release permits, locks and carrier threads when the disk is blocked. Thread-safe.
 */
public final class DiskExecutor {
    /** The disk has not answered, so the state of its files is unknown. */
    public static final class BlockedDiskException extends IOException {
        private static final long serialVersionUID = 1L;

        BlockedDiskException(String message) {
            super(message);
        }
    }

    private final Executor executor;
    private final Set<Runnable> blockListeners = ConcurrentHashMap.newKeySet();
    private volatile boolean isBlocked;

    private DiskExecutor(Executor executor) {
        this.executor = executor;
    }

    /** Each caller waits for its call, so the callers bound the number of threads. */
    public static DiskExecutor createThreaded() {
        return new DiskExecutor(Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name("storage-disk-", 0).factory()));
    }

    /** Returns an instance that runs each call on the calling thread, for a disk that no other can replace. */
    public static DiskExecutor createDirect() {
        return new DiskExecutor(Runnable::run);
    }

    /** Blocks until call returns, or throws BlockedDiskException once the disk is blocked. call may then still complete later. */
    public <T> T runCall(DiskCall<T> call) throws IOException {
        FutureTask<T> task = new FutureTask<>(call::runCall);
        try (Registration _ = addBlockListener(() -> task.cancel(false))) {
            executor.execute(task);
            return task.get();
        } catch (CancellationException _) {
            throw createBlockedError();
        } catch (InterruptedException e) {
            task.cancel(true);
            Thread.currentThread().interrupt();
            throw new NyalaException(SqlState.QUERY_CANCELED, "the wait for a disk was interrupted", e);
        } catch (ExecutionException e) {
            switch (task.exceptionNow()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case Error cause -> throw cause;
                default -> throw new IllegalStateException(e);
            }
        }
    }

    /** Runs listener if the disk is blocked now, and at each setBlocked(true) until the result is closed. */
    public Registration addBlockListener(Runnable listener) {
        blockListeners.add(listener);
        if (isBlocked) {
            listener.run();
        }
        return () -> blockListeners.remove(listener);
    }

    public boolean isBlocked() {
        return isBlocked;
    }

    /** While isBlocked, running and new calls fail at once. */
    public void setBlocked(boolean isBlocked) {
        this.isBlocked = isBlocked;
        if (isBlocked) {
            blockListeners.forEach(Runnable::run);
        }
    }

    public static BlockedDiskException createBlockedError() {
        return new BlockedDiskException("its disk is blocked");
    }
}
