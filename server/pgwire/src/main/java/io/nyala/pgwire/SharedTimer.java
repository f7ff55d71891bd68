package io.nyala.pgwire;

import io.nyala.common.FatalErrors;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs the periodic tasks of all connections in one wake-up, and does not wake while it has none. Thread-safe. */
final class SharedTimer {
    private final Set<Runnable> tasks = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private final Executor delayedExecutor;

    SharedTimer(Duration interval) {
        delayedExecutor =
                CompletableFuture.delayedExecutor(interval.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread);
    }

    /** @param task must neither block nor throw */
    void addTask(Runnable task) {
        tasks.add(task);
        scheduleRun();
    }

    /** A run that has begun may still call task. */
    void removeTask(Runnable task) {
        tasks.remove(task);
    }

    private void scheduleRun() {
        if (!tasks.isEmpty() && isScheduled.compareAndSet(false, true)) {
            delayedExecutor.execute(FatalErrors.wrapEssential(this::runTasks));
        }
    }

    private void runTasks() {
        tasks.forEach(Runnable::run);
        isScheduled.set(false);
        scheduleRun();
    }
}
