package io.nyala.coordinator.session;

import io.nyala.coordinator.driver.Cancellation;
import io.nyala.function.EvaluationMonitor;

/** Stops the work of a session's own thread on cancellation: planning, and expressions such as those of INSERT ... VALUES. */
final class StatementMonitor implements EvaluationMonitor {
    /**
     * Virtual threads are not preempted, so long work yields its carrier thread to other sessions. A platform thread must
     * not yield: on a busy worker it would wait for every other runnable thread. See journal/admission.md.
     */
    private static final long TIME_SLICE_NANOS = 2_000_000;

    private final Cancellation cancellation;
    private final SessionMemory memory;
    private final Thread sessionThread = Thread.currentThread();
    private volatile long sliceStartNanos = System.nanoTime();

    /** Confined to sessionThread. */
    private long planBytes;

    StatementMonitor(Cancellation cancellation, SessionMemory memory) {
        this.memory = memory;
        this.cancellation = cancellation;
    }

    @Override
    public void resizeReservation(long oldBytes, long newBytes) {
        memory.addEvaluationBytes(newBytes - oldBytes);
    }

    /** Other threads analyze one definition at a time, for the functions and tables of the catalog, and keep no plan. */
    @Override
    public void reservePlanBytes(long byteCount) {
        if (Thread.currentThread().equals(sessionThread)) {
            planBytes += byteCount;
            memory.reservePlan(planBytes);
        }
    }

    @Override
    @SuppressWarnings("ThreadPriorityCheck")
    public void checkCancellation() {
        cancellation.checkNotCancelled();
        if (Thread.currentThread().isVirtual() && System.nanoTime() - sliceStartNanos > TIME_SLICE_NANOS) {
            Thread.yield();
            sliceStartNanos = System.nanoTime();
        }
    }
}
