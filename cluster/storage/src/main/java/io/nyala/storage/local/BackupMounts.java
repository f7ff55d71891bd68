package io.nyala.storage.local;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.ThreadPools;
import io.nyala.rpc.Registration;
import io.nyala.storage.disk.DiskWatchdog;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Runs the jobs that use backup directories, and fails them while the mount of theirs is blocked. Each directory has platform
 * threads of its own, since a blocked mount would hold the carriers of all virtual threads. Thread-safe.
 */
public final class BackupMounts {
    private final BiConsumer<Duration, Runnable> timerStarter;
    private final boolean needsWrites;
    private final String threadName;
    private final int threadCount;
    private final Map<BackupDirectory, Mount> mountsByDirectory = new ConcurrentHashMap<>();

    private record Mount(DiskWatchdog watchdog, Executor executor) {}

    /** @param timerStarter runs a task that does not block at an interval */
    public BackupMounts(
            BiConsumer<Duration, Runnable> timerStarter, boolean needsWrites, String threadName, int threadCount) {
        this.timerStarter = timerStarter;
        this.needsWrites = needsWrites;
        this.threadName = threadName;
        this.threadCount = threadCount;
    }

    /** A job that has begun when the result fails with IO_ERROR may still end later. */
    public <T> CompletableFuture<T> submitJob(BackupDirectory directory, Supplier<T> job) {
        Mount mount = mountsByDirectory.computeIfAbsent(directory, this::createMount);
        CompletableFuture<T> result = new CompletableFuture<>();
        Registration watch = mount.watchdog.watchWrite(_ -> result.completeExceptionally(new NyalaException(
                SqlState.IO_ERROR, "the mount of the backup directory " + directory.root() + " does not answer")));
        result.whenComplete((_, _) -> watch.close());
        return result.isDone() ? result : result.completeAsync(job, mount.executor);
    }

    private Mount createMount(BackupDirectory directory) {
        DiskWatchdog watchdog = new DiskWatchdog(
                "that mounts " + directory.root(),
                SqlState.IO_ERROR,
                _ -> directory.probeMount(needsWrites),
                ThreadPools.createOnDemandPool(threadName + "-probe", 1));
        timerStarter.accept(DiskWatchdog.CHECK_INTERVAL, watchdog::checkDisk);
        return new Mount(watchdog, ThreadPools.createOnDemandPool(threadName, threadCount));
    }
}
