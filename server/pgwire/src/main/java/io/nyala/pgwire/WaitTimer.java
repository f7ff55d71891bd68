package io.nyala.pgwire;

/** Measures one thread's current wait for the client. Any thread may read it. */
final class WaitTimer {
    private volatile long startNanos;
    private volatile boolean isWaiting;

    /** Has no effect during a wait. */
    void beginWait() {
        if (!isWaiting) {
            startNanos = System.nanoTime();
            isWaiting = true;
        }
    }

    void finishWait() {
        isWaiting = false;
    }

    /** Returns 0 between waits. */
    long getElapsedNanos() {
        return isWaiting ? System.nanoTime() - startNanos : 0;
    }
}
