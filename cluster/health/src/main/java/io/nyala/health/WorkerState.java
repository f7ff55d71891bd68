package io.nyala.health;

/** What this node believes about an incarnation of a worker. */
public enum WorkerState {
    ALIVE,
    /** Silent toward the health service, or unreachable from this node. Use it only if no ALIVE worker will do. */
    SUSPECT,
    /** Final for the incarnation. Nothing may be sent to it. */
    DEAD
}
