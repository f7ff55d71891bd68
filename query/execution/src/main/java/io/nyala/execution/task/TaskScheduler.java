package io.nyala.execution.task;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.FatalErrors;
import io.nyala.common.share.ShareOwner;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A fixed pool that runs tasks in short time slices, in the order of a GroupQueue.
 */
public final class TaskScheduler implements AutoCloseable {
    private static final long TIME_SLICE_NANOS = 2_000_000;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final int threadCount;
    private final ReentrantLock lock = new ReentrantLock();

    @GuardedBy("lock")
    private final GroupQueue<QueryQueue> runnableQueries = new GroupQueue<>(System.nanoTime());

    /** A stack, so that the thread with the warmest cache is woken first. */
    @GuardedBy("lock")
    private final Deque<PoolThread> idleThreads = new ArrayDeque<>();

    @GuardedBy("lock")
    private int startedThreadCount;

    @GuardedBy("lock")
    private int runnableTaskCount;

    @GuardedBy("lock")
    private boolean isClosed;

    /** Whether the waiting queries outside the long lane outnumbered the threads, when a thread last took a task. */
    private volatile boolean hasBacklog;

    /** The runnable tasks and the time accounts of one query. The scheduler's lock guards the fields. */
    public final class QueryQueue {
        private final Deque<Task> tasks = new ArrayDeque<>();

        private final Deque<Task> deferredTasks = new ArrayDeque<>(0);
        private final ShareOwner owner;
        private final RunQueue.Priority priority;
        private long enqueueNanos;
        private int runningTaskCount;
        private final AtomicLong cpuNanos = new AtomicLong();
        private final AtomicLong queuedNanos = new AtomicLong();
        private final AtomicLong starvedNanos = new AtomicLong();

        /** When runningTaskCount last became positive, or a slice last ended. */
        private long accountedNanos;
        /** The elapsed time of the running slices up to accountedNanos, less the processor time of the ended ones. */
        private long deficitNanos;

        private QueryQueue(ShareOwner owner, RunQueue.Priority priority) {
            this.owner = owner;
            this.priority = priority;
        }

        public ShareOwner getOwner() {
            return owner;
        }

        public long getCpuNanos() {
            return cpuNanos.get();
        }

        /** Includes the current wait, so that the worker's load shows a backlog before it is served. */
        public long getQueuedNanos() {
            lock.lock();
            try {
                return queuedNanos.get() + (runningTaskCount == 0 && !isEmpty() ? System.nanoTime() - enqueueNanos : 0);
            } finally {
                lock.unlock();
            }
        }

        public long getStarvedNanos() {
            return starvedNanos.get();
        }

        int getThreadCount() {
            return threadCount;
        }

        boolean hasBacklog() {
            return hasBacklog;
        }

        void submitTask(Task task) {
            PoolThread idleThread = null;
            lock.lock();
            try {
                addTask(this, task);
                // A pool thread's task usually ends right after it submits a successor, so that thread takes it.
                if (!(Thread.currentThread() instanceof PoolThread) || runnableTaskCount > 1) {
                    idleThread = claimIdleThread();
                }
            } finally {
                lock.unlock();
            }
            LockSupport.unpark(idleThread);
        }

        /** Queues all of newTasks before any of them runs. */
        void submitTasks(List<Task> newTasks) {
            lock.lock();
            try {
                newTasks.forEach(this::submitTask);
            } finally {
                lock.unlock();
            }
        }

        /** Overlapping slices count as one interval, and the processor time of all of them is subtracted from it. */
        private void recordSliceEnd(long sliceCpuNanos, long nowNanos) {
            long oldDeficitNanos = deficitNanos;
            deficitNanos += nowNanos - accountedNanos - sliceCpuNanos;
            accountedNanos = nowNanos;
            starvedNanos.addAndGet(Math.max(0, deficitNanos) - Math.max(0, oldDeficitNanos));
            if (--runningTaskCount == 0) {
                enqueueNanos = nowNanos;
                deficitNanos = 0;
            }
        }

        private boolean isEmpty() {
            return tasks.isEmpty() && deferredTasks.isEmpty();
        }
    }

    private final class PoolThread extends Thread {
        private volatile boolean isIdle;
        private long lastSliceNanos;

        @SuppressWarnings("ThreadPriorityCheck")
        PoolThread(int index) {
            super("query-" + index);
            setDaemon(true);
            // Lets the threads that pass messages preempt this one. See journal/jvm-options.md.
            setPriority(MIN_PRIORITY);
        }

        @Override
        public void run() {
            FatalErrors.wrapEssential(() -> runTasks(this)).run();
        }
    }

    public TaskScheduler(int threadCount) {
        this.threadCount = threadCount;
    }

    /** The parameters are those of QueryShare. */
    public QueryQueue createQueue(ShareOwner owner, boolean isBackground, long delayNanos) {
        return new QueryQueue(
                owner, new RunQueue.Priority(owner.roleId(), isBackground, delayNanos, System.nanoTime()));
    }

    /** Returns the number of tasks that wait for a thread. */
    public int getRunnableTaskCount() {
        lock.lock();
        try {
            return runnableTaskCount;
        } finally {
            lock.unlock();
        }
    }

    /** Lets each thread exit once no task is runnable. Tasks submitted later still run. */
    @Override
    public void close() {
        lock.lock();
        try {
            isClosed = true;
            while (!idleThreads.isEmpty()) {
                LockSupport.unpark(claimIdleThread());
            }
        } finally {
            lock.unlock();
        }
    }

    private void runTasks(PoolThread thread) {
        Task task = exchangeTask(thread, null, false);
        // Reading the processor time is a system call, so the end of one slice is the start of the next.
        long startCpuNanos = THREADS.getCurrentThreadCpuTime();
        while (task != null || thread.isIdle || !tryExit()) {
            boolean isRunnable = false;
            if (task != null) {
                long startNanos = System.nanoTime();
                isRunnable = task.runTimeSlice(startNanos + TIME_SLICE_NANOS);
                long cpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
                startCpuNanos += cpuNanos;
                task.getQueue().cpuNanos.addAndGet(cpuNanos);
                thread.lastSliceNanos = cpuNanos;
                // The rest of the slice went to other threads, to collections or to the host of a virtual machine.
                task.getQueue().queuedNanos.addAndGet(Math.max(0, System.nanoTime() - startNanos - cpuNanos));
            }
            while (thread.isIdle) {
                LockSupport.park(this);
            }
            task = exchangeTask(thread, task, isRunnable);
        }
    }

    private boolean tryExit() {
        lock.lock();
        try {
            boolean isExiting = isClosed && runnableTaskCount == 0;
            startedThreadCount -= isExiting ? 1 : 0;
            return isExiting;
        } finally {
            lock.unlock();
        }
    }

    /** Requeues previousTask if it is runnable, and returns the next task, or null after marking thread idle. */
    private @Nullable Task exchangeTask(PoolThread thread, @Nullable Task previousTask, boolean isRunnable) {
        PoolThread idleThread = null;
        lock.lock();
        try {
            if (previousTask != null) {
                QueryQueue previousQueue = previousTask.getQueue();
                runnableQueries.recordSlice(previousQueue.owner, thread.lastSliceNanos);
                previousQueue.recordSliceEnd(thread.lastSliceNanos, System.nanoTime());
                if (isRunnable) {
                    addTask(previousQueue, previousTask);
                }
            }
            QueryQueue queue = runnableQueries.pollQuery(System.nanoTime());
            hasBacklog = runnableQueries.getForegroundQueryCount() > threadCount;
            if (queue == null) {
                if (!isClosed) {
                    thread.isIdle = true;
                    idleThreads.push(thread);
                }
                return null;
            }
            Task task = removeTask(queue);
            idleThread = runnableTaskCount > 0 ? claimIdleThread() : null;
            return task;
        } finally {
            lock.unlock();
            LockSupport.unpark(idleThread);
        }
    }

    @GuardedBy("lock")
    private void addTask(QueryQueue queue, Task task) {
        if (queue.isEmpty()) {
            enqueueQuery(queue, System.nanoTime());
        }
        (task.isDeferred() ? queue.deferredTasks : queue.tasks).add(task);
        runnableTaskCount++;
    }

    @GuardedBy("lock")
    private Task removeTask(QueryQueue queue) {
        long nowNanos = System.nanoTime();
        Task task = (queue.tasks.isEmpty() ? queue.deferredTasks : queue.tasks).remove();
        runnableTaskCount--;
        if (queue.runningTaskCount++ == 0) {
            queue.queuedNanos.addAndGet(nowNanos - queue.enqueueNanos);
            queue.starvedNanos.addAndGet(nowNanos - queue.enqueueNanos);
            queue.accountedNanos = nowNanos;
        }
        if (!queue.isEmpty()) {
            enqueueQuery(queue, nowNanos);
        }
        return task;
    }

    @GuardedBy("lock")
    private void enqueueQuery(QueryQueue queue, long nowNanos) {
        queue.enqueueNanos = nowNanos;
        runnableQueries.addQuery(queue, queue.owner, queue.priority, queue.getCpuNanos(), nowNanos);
    }

    /** Returns an idle thread for the caller to unpark. Threads are started on first need. */
    @GuardedBy("lock")
    private @Nullable PoolThread claimIdleThread() {
        PoolThread thread = idleThreads.poll();
        if (thread != null) {
            thread.isIdle = false;
        } else if (startedThreadCount < threadCount) {
            new PoolThread(startedThreadCount++).start();
        }
        return thread;
    }
}
