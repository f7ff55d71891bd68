package io.nyala.metadata;

/** The operator's intent for a worker, independent of its liveness. Stored formats use the ordinal, so only append. */
public enum WorkerLifecycle {
    ACTIVE,
    /** Receives no new files, and hands over its files and its witness role. */
    DRAINING,
    /** Retired permanently: its disk must never serve again. */
    REMOVED
}
