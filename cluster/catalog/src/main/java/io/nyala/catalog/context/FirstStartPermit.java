package io.nyala.catalog.context;

import java.util.concurrent.CompletableFuture;

/**
 * Allows a replica to serve a state without witnesses. A copy of its disk from before the first start equals the disk of a
 * new cluster, so the permit is stored outside that disk, and is revoked before the first commit. Thread-safe.
 */
public interface FirstStartPermit {
    boolean isGranted();

    /** Returns how many workers must report to a first start. If the cluster has served, one of them may show that. */
    int getMinWorkerCount();

    /** Call once the log names witnesses. Completes on the control loop, or at once, when no later start can use the permit. */
    CompletableFuture<Void> revokePermit();
}
