package io.nyala.execution.task;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.share.ShareOwner;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The runnable tasks and the time accounts of one query. A task is claimed if a thread will come for it: one that has been
 * woken for it, or the one that has submitted it. While there are unclaimed tasks, the query is in the scheduler's run queue.
 * Thread-safe.
 */
public final class QueryQueue {
    final QueryOrder.Priority priority;
    private final TaskScheduler scheduler;
    private final ShareOwner owner;

    @GuardedBy("this")
    private final Deque<Task> tasks = new ArrayDeque<>();

    @GuardedBy("this")
    private final Deque<Task> deferredTasks = new ArrayDeque<>(0);

    @GuardedBy("this")
    private int claimCount;

    /** It stays true if the query's running threads take the remaining tasks. */
    @GuardedBy("this")
    private boolean isInRunQueue;

    @GuardedBy("this")
    private int runningTaskCount;

    /** When the current wait began, while runningTaskCount is 0. */
    @GuardedBy("this")
    private long enqueueNanos;

    @GuardedBy("this")
    private long queuedNanos;

    @GuardedBy("this")
    private long starvedNanos;

    /** When runningTaskCount last became positive, or a slice last ended. */
    @GuardedBy("this")
    private long accountedNanos;

    /** The elapsed time of the running slices up to accountedNanos, less the processor time of the ended ones. */
    @GuardedBy("this")
    private long deficitNanos;

    private volatile long cpuNanos;

    QueryQueue(TaskScheduler scheduler, ShareOwner owner, QueryOrder.Priority priority) {
        this.scheduler = scheduler;
        this.owner = owner;
        this.priority = priority;
    }

    public ShareOwner getOwner() {
        return owner;
    }

    public long getCpuNanos() {
        return cpuNanos;
    }

    /** Includes the current wait, so that the worker's load shows a backlog before it is served. */
    public synchronized long getQueuedNanos() {
        return queuedNanos + (runningTaskCount == 0 && getTaskCount() > 0 ? System.nanoTime() - enqueueNanos : 0);
    }

    public synchronized long getStarvedNanos() {
        return starvedNanos;
    }

    int getThreadCount() {
        return scheduler.getThreadCount();
    }

    boolean hasBacklog() {
        return scheduler.hasBacklog();
    }

    void submitTask(Task task) {
        submitTasks(List.of(task));
    }

    /** Queues all of newTasks before any of them runs. */
    void submitTasks(List<Task> newTasks) {
        synchronized (this) {
            if (runningTaskCount == 0 && getTaskCount() == 0) {
                enqueueNanos = System.nanoTime();
            }
            newTasks.forEach(this::addTask);
            // A pool thread's task usually ends right after it submits a successor, so that thread takes it.
            claimCount += getTaskCount() > claimCount && scheduler.claimForCurrentThread(this) ? 1 : 0;
        }
        requestThreads();
    }

    /** Wakes an idle thread for each unclaimed task, and enters the run queue if there are too few. */
    void requestThreads() {
        while (true) {
            int threadIndex;
            synchronized (this) {
                if (isInRunQueue || getTaskCount() <= claimCount) {
                    return;
                }
                threadIndex = scheduler.claimIdleThread();
                isInRunQueue = threadIndex == IdleThreads.NONE;
                claimCount += isInRunQueue ? 0 : 1;
            }
            if (threadIndex == IdleThreads.NONE) {
                scheduler.enqueueQuery(this);
                return;
            }
            scheduler.wakeThread(threadIndex, this);
        }
    }

    /**
     * Returns the next task, or null if there is none.
     *
     * @param hasClaim false if the caller has taken this query from the run queue
     */
    @Nullable
    Task startTask(boolean hasClaim) {
        Task task;
        synchronized (this) {
            claimCount -= hasClaim ? 1 : 0;
            isInRunQueue &= hasClaim;
            task = (tasks.isEmpty() ? deferredTasks : tasks).poll();
            if (task == null) {
                return null;
            }
            scheduler.addRunnableTasks(-1);
            if (runningTaskCount++ == 0) {
                accountedNanos = System.nanoTime();
                queuedNanos += accountedNanos - enqueueNanos;
                starvedNanos += accountedNanos - enqueueNanos;
            }
            if (isInRunQueue || getTaskCount() <= claimCount) {
                return task;
            }
        }
        requestThreads();
        return task;
    }

    /**
     * Accounts for a slice, and returns whether an unclaimed task remains. The caller then has a claim.
     *
     * @param runnableTask the slice's task, unless it has ended or waits
     * @param hasClaim whether the caller has claimed a task during the slice
     */
    synchronized boolean endSlice(
            @Nullable Task runnableTask, boolean hasClaim, long startNanos, long endNanos, long sliceCpuNanos) {
        cpuNanos = getCpuNanos() + sliceCpuNanos;
        // The rest of the slice went to other threads, to collections or to the host of a virtual machine.
        queuedNanos += Math.max(0, endNanos - startNanos - sliceCpuNanos);
        // Overlapping slices count as one interval, and the processor time of all of them is subtracted from it.
        long oldDeficitNanos = deficitNanos;
        long nowNanos = Math.max(endNanos, accountedNanos);
        deficitNanos += nowNanos - accountedNanos - sliceCpuNanos;
        accountedNanos = nowNanos;
        starvedNanos += Math.max(0, deficitNanos) - Math.max(0, oldDeficitNanos);
        if (--runningTaskCount == 0) {
            enqueueNanos = nowNanos;
            deficitNanos = 0;
        }
        if (runnableTask != null) {
            addTask(runnableTask);
        }
        claimCount -= hasClaim ? 1 : 0;
        boolean hasTask = getTaskCount() > claimCount;
        claimCount += hasTask ? 1 : 0;
        return hasTask;
    }

    /** Gives up the caller's claim, and returns whether the caller must add this query to the run queue. */
    synchronized boolean releaseClaim() {
        claimCount--;
        boolean entersRunQueue = !isInRunQueue && getTaskCount() > claimCount;
        isInRunQueue |= entersRunQueue;
        return entersRunQueue;
    }

    @GuardedBy("this")
    private void addTask(Task task) {
        (task.isDeferred() ? deferredTasks : tasks).add(task);
        scheduler.addRunnableTasks(1);
    }

    @GuardedBy("this")
    private int getTaskCount() {
        return tasks.size() + deferredTasks.size();
    }
}
