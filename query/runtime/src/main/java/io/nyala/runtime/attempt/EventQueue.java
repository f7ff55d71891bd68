package io.nyala.runtime.attempt;

/** Runs the events of one query one at a time, in the order of posting, on the thread that owns its supervisor. */
@FunctionalInterface
public interface EventQueue {
    /**
     * Thread-safe.
     *
     * @param isUrgent false if event may wait for the supervisor's next tick, which saves a thread wake-up
     */
    void postEvent(Runnable event, boolean isUrgent);
}
