package io.nyala.execution.task;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.FatalErrors;
import io.nyala.common.share.ShareOwner;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A fixed pool that runs queries in short time slices. A thread runs the successive tasks of one query for a whole slice,
 * and a submitter hands a query directly to an idle thread. So only queries that find all threads busy pass the run queue,
 * once per slice, and a submitter never waits for its lock. See journal/large-workers.md.
 */
public final class TaskScheduler implements AutoCloseable {
    private static final long TIME_SLICE_NANOS = 2_000_000;

    private static final int MAX_SPIN_COUNT = 1000;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final List<Slot> slots;
    private final IdleThreads idleThreads;
    private final LongAdder runnableTaskCount = new LongAdder();
    private final ReentrantLock lock = new ReentrantLock();

    @GuardedBy("lock")
    private final GroupQueue<QueryQueue> runQueue = new GroupQueue<>(System.nanoTime());

    /** The next holder of lock moves them to runQueue. */
    private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();

    /** The queries in arrivals and runQueue. */
    private final AtomicInteger waitingQueryCount = new AtomicInteger();

    /** Whether the waiting queries outside the long lanes outnumbered the threads, when a thread last took one. */
    private volatile boolean hasBacklog;

    private volatile boolean isClosed;

    private record Arrival(QueryQueue query, long arrivalNanos) {}

    /** The position of one thread. Whoever has claimed index in idleThreads may write the fields. */
    private static final class Slot {
        final int index;

        /** Null until the first need, and after the thread has exited. */
        @Nullable
        Thread thread;

        /** The query that has a claim for the woken thread, or null if it should poll the run queue. */
        @Nullable
        QueryQueue handedQuery;

        volatile boolean isWoken;

        Slot(int index) {
            this.index = index;
        }
    }

    private final class PoolThread extends Thread {
        private final Slot slot;
        private @Nullable QueryQueue currentQuery;
        private boolean hasClaim;

        /** The processor time of currentQuery that runQueue has not recorded. */
        private long sliceCpuNanos;

        /** Reading the processor time is a system call, so the end of one task is the start of the next. */
        private long lastCpuNanos;

        @SuppressWarnings("ThreadPriorityCheck")
        PoolThread(Slot slot) {
            super("query-" + slot.index);
            this.slot = slot;
            setDaemon(true);
            // Lets the threads that pass messages preempt this one. See journal/jvm-options.md.
            setPriority(MIN_PRIORITY);
        }

        @Override
        public void run() {
            FatalErrors.wrapEssential(this::runQueries).run();
        }

        private void runQueries() {
            lastCpuNanos = THREADS.getCurrentThreadCpuTime();
            do {
                currentQuery = slot.handedQuery;
                slot.handedQuery = null;
                hasClaim = currentQuery != null;
                do {
                    if (currentQuery != null) {
                        runSlice(currentQuery);
                    }
                    chooseQuery();
                } while (currentQuery != null);
            } while (awaitWork());
        }

        private void runSlice(QueryQueue query) {
            long startNanos = System.nanoTime();
            long deadlineNanos = startNanos + TIME_SLICE_NANOS;
            boolean isRunnable;
            do {
                Task task = query.startTask(hasClaim);
                hasClaim = false;
                if (task == null) {
                    return;
                }
                isRunnable = task.runTimeSlice(deadlineNanos);
                long cpuNanos = THREADS.getCurrentThreadCpuTime() - lastCpuNanos;
                lastCpuNanos += cpuNanos;
                sliceCpuNanos += cpuNanos;
                long endNanos = System.nanoTime();
                hasClaim = query.endSlice(isRunnable ? task : null, hasClaim, startNanos, endNanos, cpuNanos);
                startNanos = endNanos;
            } while (hasClaim && !isRunnable && startNanos - deadlineNanos < 0);
        }

        /** Charges the last slice, and replaces currentQuery unless it has a task and no other query waits. */
        private void chooseQuery() {
            QueryQueue previous = currentQuery;
            boolean isContended = waitingQueryCount.get() > 0;
            boolean continues = hasClaim && !isContended;
            if (previous != null && hasClaim && isContended) {
                hasClaim = false;
                if (previous.releaseClaim()) {
                    addArrival(previous);
                }
            }
            currentQuery = continues ? previous : null;
            long cpuNanos = sliceCpuNanos;
            sliceCpuNanos = 0;
            if (isContended) {
                spinForLock();
            } else if (!lock.tryLock()) {
                // The slice has delayed no other query, so its charge is not worth a wait.
                return;
            }
            try {
                long nowNanos = System.nanoTime();
                if (previous != null && cpuNanos > 0) {
                    runQueue.recordSlice(previous.getOwner(), cpuNanos, nowNanos);
                }
                if (!continues) {
                    currentQuery = pollQuery(nowNanos);
                }
            } finally {
                lock.unlock();
            }
            wakeThreadForBacklog();
        }

        /** Returns false if this thread should exit. */
        private boolean awaitWork() {
            boolean isExiting = isClosed;
            slot.isWoken = false;
            slot.thread = isExiting ? null : this;
            idleThreads.addThread(slot.index);
            // enqueueQuery and close make their two steps in the opposite order, so one side sees the other.
            if ((waitingQueryCount.get() > 0 || isClosed != isExiting) && idleThreads.claimThread(slot.index)) {
                return true;
            }
            while (!isExiting && !slot.isWoken) {
                LockSupport.park(this);
            }
            return !isExiting;
        }
    }

    public TaskScheduler(int threadCount) {
        slots = IntStream.range(0, threadCount).mapToObj(Slot::new).toList();
        idleThreads = new IdleThreads(threadCount);
    }

    /** The parameters are those of QueryShare. */
    public QueryQueue createQueue(ShareOwner owner, boolean isBackground, long delayNanos) {
        return new QueryQueue(
                this, owner, new QueryOrder.Priority(owner.roleId(), isBackground, delayNanos, System.nanoTime()));
    }

    /** Returns the number of tasks that wait for a thread. */
    public int getRunnableTaskCount() {
        return Math.max(0, runnableTaskCount.intValue());
    }

    /** Lets each thread exit once no task is runnable. Tasks submitted later still run. */
    @Override
    public void close() {
        isClosed = true;
        for (Slot slot : slots) {
            if (!idleThreads.claimThread(slot.index)) {
                continue;
            }
            if (slot.thread == null) {
                idleThreads.addThread(slot.index);
            } else {
                wakeThread(slot.index, null);
            }
        }
        wakeThreadForBacklog();
    }

    int getThreadCount() {
        return slots.size();
    }

    boolean hasBacklog() {
        return hasBacklog;
    }

    void addRunnableTasks(int deltaCount) {
        runnableTaskCount.add(deltaCount);
    }

    /** Returns true at most once per task, and only on a pool thread that is running query. */
    boolean claimForCurrentThread(QueryQueue query) {
        if (Thread.currentThread() instanceof PoolThread thread && thread.currentQuery == query && !thread.hasClaim) {
            thread.hasClaim = true;
            return true;
        }
        return false;
    }

    /** Returns an index that the caller must pass to wakeThread, or IdleThreads.NONE. */
    int claimIdleThread() {
        return idleThreads.claimFirstThread();
    }

    void wakeThread(int threadIndex, @Nullable QueryQueue query) {
        Slot slot = slots.get(threadIndex);
        Thread thread = slot.thread;
        slot.handedQuery = query;
        slot.isWoken = true;
        if (thread == null) {
            new PoolThread(slot).start();
        } else {
            LockSupport.unpark(thread);
        }
    }

    void enqueueQuery(QueryQueue query) {
        addArrival(query);
        wakeThreadForBacklog();
    }

    /** The lock is held for less time than it takes to park and wake a thread. */
    @SuppressWarnings("LockNotBeforeTry")
    private void spinForLock() {
        for (int spinCount = 0; spinCount < MAX_SPIN_COUNT; spinCount++) {
            if (!lock.isLocked() && lock.tryLock()) {
                return;
            }
            Thread.onSpinWait();
        }
        lock.lock();
    }

    private void addArrival(QueryQueue query) {
        arrivals.add(new Arrival(query, System.nanoTime()));
        waitingQueryCount.incrementAndGet();
    }

    private void wakeThreadForBacklog() {
        int threadIndex = waitingQueryCount.get() > 0 ? claimIdleThread() : IdleThreads.NONE;
        if (threadIndex != IdleThreads.NONE) {
            wakeThread(threadIndex, null);
        }
    }

    @GuardedBy("lock")
    private @Nullable QueryQueue pollQuery(long nowNanos) {
        for (Arrival arrival = arrivals.poll(); arrival != null; arrival = arrivals.poll()) {
            QueryQueue query = arrival.query();
            runQueue.addQuery(query, query.getOwner(), query.priority, query.getCpuNanos(), arrival.arrivalNanos());
        }
        QueryQueue query = runQueue.pollQuery(nowNanos);
        if (query != null) {
            waitingQueryCount.decrementAndGet();
        }
        if (hasBacklog != runQueue.getForegroundQueryCount() > slots.size()) {
            hasBacklog = !hasBacklog();
        }
        return query;
    }
}
