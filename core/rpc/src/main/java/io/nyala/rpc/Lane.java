package io.nyala.rpc;

/** A class of traffic. Each lane has its own connections, and CONTROL also has its own event loop. */
public enum Lane {
    /** Small messages whose latency matters: heartbeats, topics, starts, cancels, fence polls. */
    CONTROL,
    /** Rows. */
    DATA,
    /** Files and manifests. */
    BULK
}
