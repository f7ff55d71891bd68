package io.nyala.execution.task;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Resumable work of one TaskGroup. Runs on one pool thread at a time. */
public abstract class Task {
    protected final TaskGroup group;
    private CompletableFuture<?> awaitedFuture = TaskGroup.READY;

    protected Task(TaskGroup group) {
        this.group = group;
    }

    /**
     * Works until about deadlineNanos. Returns null when the task has finished, and otherwise the future after which it
     * continues. A failure of that future fails the query.
     */
    protected abstract @Nullable CompletableFuture<?> runUntil(long deadlineNanos);

    /** Called once, however the task ends. */
    protected void releaseResources() {}

    final QueryQueue getQueue() {
        return group.getQueue();
    }

    final boolean isDeferred() {
        return awaitedFuture == TaskGroup.DEFERRED;
    }

    final void setAwaitedFuture(CompletableFuture<?> future) {
        awaitedFuture = future;
    }

    /** Returns whether the task is still runnable. */
    final boolean runTimeSlice(long deadlineNanos) {
        try {
            if (group.shouldContinue()) {
                awaitedFuture.join();
                CompletableFuture<?> future = runUntil(deadlineNanos);
                // A stopped task frees its memory now, not after the time slices of all other queries.
                if (future != null && group.shouldContinue()) {
                    awaitedFuture = future;
                    return future.isDone() || !group.tryBlockTask(this, future);
                }
            }
        } catch (Throwable error) {
            group.reportError(error);
        }
        group.closeResource(this::releaseResources);
        group.releaseReference();
        return false;
    }
}
