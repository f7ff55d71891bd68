package io.nyala.storage.disk;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.Registration;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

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

    /** Bounds the threads that retries leave inside system calls. */
    private static final int MAX_ABANDONED_CALL_COUNT = 64;

    /** Each caller waits for its call, so the callers and MAX_ABANDONED_CALL_COUNT bound the number of threads. */
    private final Executor executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("storage-disk-", 0).factory());

    private final Set<Runnable> blockListeners = ConcurrentHashMap.newKeySet();

    /** The value of checkCount at the start of each call whose thread has not returned. */
    private final Map<FutureTask<?>, Long> startCountsByCall = new ConcurrentHashMap<>();

    private final AtomicLong checkCount = new AtomicLong();
    private volatile boolean isBlocked;
    private volatile boolean hasTooManyAbandonedCalls;

    /** Blocks until call returns, or throws BlockedDiskException once the disk is blocked. call may then still complete later. */
    public <T> T runCall(DiskCall<T> call) throws IOException {
        if (hasTooManyAbandonedCalls) {
            throw createBlockedError();
        }
        FutureTask<T> task = new FutureTask<>(call::runCall);
        try (Registration _ = addBlockListener(() -> task.cancel(false))) {
            executor.execute(() -> {
                startCountsByCall.put(task, checkCount.get());
                task.run();
                startCountsByCall.remove(task);
            });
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

    /**
     * Call every DiskWatchdog.CHECK_INTERVAL. Returns the number of checks for which the oldest call has run.
     *
     * @param isDiskBlocked whether to fail the calls that have run for BLOCKED_CHECK_COUNT checks. Other calls are still tried, since
     *     an only disk whose writes block may serve reads
     */
    public long checkCalls(boolean isDiskBlocked) {
        long currentCount = checkCount.incrementAndGet();
        startCountsByCall.forEach((task, startCount) -> {
            if (isDiskBlocked && currentCount - startCount >= DiskWatchdog.BLOCKED_CHECK_COUNT) {
                task.cancel(false);
            }
        });
        hasTooManyAbandonedCalls = startCountsByCall.keySet().stream()
                        .filter(FutureTask::isCancelled)
                        .count()
                >= MAX_ABANDONED_CALL_COUNT;
        return currentCount
                - startCountsByCall.values().stream()
                        .mapToLong(Long::longValue)
                        .min()
                        .orElse(currentCount);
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
