package io.nyala.rpc;

import io.nyala.common.MonotonicClock;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * The control event loop and its clock. Tasks run one at a time, never concurrently with a CONTROL handler, and must
 * not block. Protocol logic that takes its time and threads from here runs unchanged in a simulation.
 */
public interface ControlLoop extends Executor, MonotonicClock {
    /** Whether the calling thread is the one that runs this loop's tasks. */
    boolean isInLoop();

    /** Call before using state that is confined to this loop. It has an effect only if assertions are enabled. */
    default void checkInLoop() {
        assert isInLoop()
                : "thread " + Thread.currentThread().getName() + " uses state that is confined to the control loop";
    }

    /** Runs task once after delay. */
    Registration schedule(Duration delay, Runnable task);

    /** Runs task with interval between the end of one run and the start of the next, so a pause causes no burst. */
    Registration scheduleRepeating(Duration interval, Runnable task);
}
