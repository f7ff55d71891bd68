package io.nyala.catalog.commit;

import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.ReplicaReading;
import io.nyala.metadata.proto.ReplicaTime;

/**
 * The clock on which workers state the deadlines of their commits. A message can stay in a socket buffer for minutes, and
 * must not take effect after its sender has reported an unknown outcome. Thread-safe.
 */
public final class ReplicaClock {
    private final CatalogRuntime runtime;
    private volatile long clockId;

    public ReplicaClock(CatalogRuntime runtime) {
        this.runtime = runtime;
        this.clockId = runtime.random().nextLong();
    }

    public ReplicaReading createReading() {
        return ReplicaReading.newBuilder()
                .setTime(ReplicaTime.newBuilder().setClockId(clockId).setNanos(getNanos()))
                .setVersion(runtime.store().getState().getVersion())
                .build();
    }

    /** Call on the control loop. A sender whose own deadline has not passed repeats its commit with a new reading. */
    public void expireDeadlines() {
        clockId = runtime.random().nextLong();
    }

    /** Whether the deadline of request has passed, is a time of another process, or precedes expireDeadlines. */
    boolean isExpired(CommitRequest request) {
        ReplicaTime deadline = request.getDeadline();
        return request.hasDeadline()
                && (deadline.getClockId() != clockId || getNanos() - deadline.getNanos() >= 0)
                && runtime.rules().contains(FenceRule.COMMIT_EXPIRES);
    }

    long getNanos() {
        return runtime.transport().getControlLoop().getNanos();
    }
}
