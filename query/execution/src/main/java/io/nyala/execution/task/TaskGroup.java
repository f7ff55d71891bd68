package io.nyala.execution.task;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that stop together: those of a fragment, or of one iteration of a recursive query. After stopTasks, the group
 * waits for its running tasks, closes its resources and terminates. Thread-safe.
 */
public final class TaskGroup {
    public static final CompletableFuture<Void> READY = CompletableFuture.completedFuture(null);
    /** A task that returns this continues only when no other task of its query is runnable. */
    public static final CompletableFuture<Void> DEFERRED = CompletableFuture.completedFuture(null);

    private final QueryQueue queue;
    private final Consumer<Throwable> errorHandler;
    private final BooleanSupplier abandonmentCheck;
    private final CompletableFuture<Void> terminationFuture = new CompletableFuture<>();

    @GuardedBy("this")
    private final Set<Task> blockedTasks = new HashSet<>();

    @GuardedBy("this")
    private final List<AutoCloseable> resources = new ArrayList<>();

    /** One per task and child group, and one until stopTasks. */
    @GuardedBy("this")
    private int referenceCount = 1;

    private volatile boolean isStopped;

    /** @param abandonmentCheck polled before and after each time slice; the group stops once it returns true */
    public TaskGroup(QueryQueue queue, Consumer<Throwable> errorHandler, BooleanSupplier abandonmentCheck) {
        this.queue = queue;
        this.errorHandler = errorHandler;
        this.abandonmentCheck = abandonmentCheck;
    }

    /** Returns a group that this one waits for. Must be called from one of this group's tasks. */
    public synchronized TaskGroup createChild() {
        TaskGroup child = new TaskGroup(queue, errorHandler, () -> isStopped);
        referenceCount++;
        child.terminationFuture.thenRun(this::releaseReference);
        return child;
    }

    public int getThreadCount() {
        return queue.getThreadCount();
    }

    /** Whether other queries can keep every thread busy. */
    public boolean hasBacklog() {
        return queue.hasBacklog();
    }

    public CompletableFuture<Void> getTerminationFuture() {
        return terminationFuture;
    }

    public boolean isStopped() {
        return isStopped;
    }

    /** Throws QUERY_CANCELED once the group has stopped. For loops that run longer than a time slice. */
    public void checkCancellation() {
        if (isStopped) {
            throw new NyalaException(SqlState.QUERY_CANCELED, "the query has been stopped");
        }
    }

    /** Closes resource at termination, or at once if that has happened. */
    public <T extends AutoCloseable> T registerResource(T resource) {
        synchronized (this) {
            if (referenceCount > 0) {
                resources.add(resource);
                return resource;
            }
        }
        closeResource(resource);
        return resource;
    }

    /** Makes task runnable, unless the group has stopped. */
    public void submitTask(Task task) {
        if (tryAcquireReference()) {
            queue.submitTask(task);
        }
    }

    /** Like submitTask, but no task gets a second time slice before each has started its first. */
    public void submitTasks(List<Task> tasks) {
        queue.submitTasks(tasks.stream().filter(_ -> tryAcquireReference()).toList());
    }

    /** Runs action as a task once future has completed normally. A failure of either fails the query. */
    public void submitAction(CompletableFuture<?> future, Runnable action) {
        Task task = new Task(this) {
            @Override
            protected @Nullable CompletableFuture<?> runUntil(long deadlineNanos) {
                action.run();
                return null;
            }
        };
        task.setAwaitedFuture(future);
        if (tryAcquireReference() && (future.isDone() || !tryBlockTask(task, future))) {
            queue.submitTask(task);
        }
    }

    /** Runs job for 0 to jobCount - 1 on as many threads as are useful. A single job runs on the calling thread. */
    public CompletableFuture<Void> runInParallel(int jobCount, IntConsumer job) {
        if (jobCount <= 1) {
            if (jobCount == 1) {
                job.accept(0);
            }
            return READY;
        }
        AtomicInteger nextIndex = new AtomicInteger();
        return runSteps(Math.min(jobCount, getThreadCount()), () -> {
            int index = nextIndex.getAndIncrement();
            if (index < jobCount) {
                job.accept(index);
            }
            return index < jobCount - 1;
        });
    }

    /** Starts taskCount tasks, each of which repeats step until it returns false. */
    private CompletableFuture<Void> runSteps(int taskCount, BooleanSupplier step) {
        CompletableFuture<Void> future = new CompletableFuture<>();
        AtomicInteger remainingTaskCount = new AtomicInteger(taskCount);
        for (int index = 0; index < taskCount; index++) {
            Task task = new Task(this) {
                @Override
                protected @Nullable CompletableFuture<?> runUntil(long deadlineNanos) {
                    while (step.getAsBoolean()) {
                        if (System.nanoTime() - deadlineNanos > 0) {
                            return READY;
                        }
                    }
                    if (remainingTaskCount.decrementAndGet() == 0) {
                        future.complete(null);
                    }
                    return null;
                }
            };
            submitTask(task);
        }
        return future;
    }

    /** Ends every task at its next step. Has no effect after the first call. */
    public void stopTasks() {
        List<Task> tasksToWake;
        synchronized (this) {
            if (isStopped) {
                return;
            }
            isStopped = true;
            tasksToWake = new ArrayList<>(blockedTasks);
            blockedTasks.clear();
        }
        for (Task task : tasksToWake) {
            queue.submitTask(task);
        }
        releaseReference();
    }

    QueryQueue getQueue() {
        return queue;
    }

    boolean shouldContinue() {
        if (abandonmentCheck.getAsBoolean()) {
            stopTasks();
        }
        return !isStopped;
    }

    /** Ignores an error after the stop, since the result of that work is no longer needed. */
    void reportError(Throwable error) {
        if (!isStopped) {
            errorHandler.accept(error);
            stopTasks();
        }
    }

    /** Returns false, and does not block task, if the group has stopped. */
    boolean tryBlockTask(Task task, CompletableFuture<?> future) {
        synchronized (this) {
            if (isStopped) {
                return false;
            }
            blockedTasks.add(task);
        }
        future.whenComplete((_, _) -> wakeTask(task));
        return true;
    }

    void closeResource(AutoCloseable resource) {
        try {
            resource.close();
        } catch (Throwable error) {
            errorHandler.accept(error);
        }
    }

    void releaseReference() {
        List<AutoCloseable> openResources;
        synchronized (this) {
            if (--referenceCount > 0) {
                return;
            }
            openResources = new ArrayList<>(resources);
            resources.clear();
        }
        for (AutoCloseable resource : openResources) {
            closeResource(resource);
        }
        terminationFuture.complete(null);
    }

    private synchronized boolean tryAcquireReference() {
        referenceCount += isStopped ? 0 : 1;
        return !isStopped;
    }

    private void wakeTask(Task task) {
        synchronized (this) {
            if (!blockedTasks.remove(task)) {
                return;
            }
        }
        queue.submitTask(task);
    }
}
