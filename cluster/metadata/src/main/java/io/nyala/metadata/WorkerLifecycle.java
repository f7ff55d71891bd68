package io.nyala.metadata;

import io.nyala.metadata.format.Tagged;

/** The operator's intent for a worker, independent of its liveness. */
public enum WorkerLifecycle implements Tagged {
    ACTIVE(0),
    /** Receives no new files, and hands over its files and its witness role. */
    DRAINING(1),
    /** Retired permanently: its disk must never serve again. */
    REMOVED(2);

    private final int tag;

    WorkerLifecycle(int tag) {
        this.tag = tag;
    }

    @Override
    public int getTag() {
        return tag;
    }
}
