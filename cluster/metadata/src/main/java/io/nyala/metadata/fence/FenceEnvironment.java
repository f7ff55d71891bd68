package io.nyala.metadata.fence;

import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.proto.WitnessReply;
import io.nyala.metadata.state.MetadataState;
import java.util.concurrent.CompletableFuture;

/** The I/O of the visibility fence. Futures may complete on any thread, and all of them are bounded by timeouts. */
public interface FenceEnvironment {
    MetadataState getState();

    CompletableFuture<WitnessReply> pollWitness(String witnessName);

    /** Completes once getState has reached position, which witnessName has applied. */
    CompletableFuture<Void> catchUpFromWitness(String witnessName, LogPosition position);

    /** Completes once getState has reached a linearizable read of the catalog that started after this call. */
    CompletableFuture<Void> catchUpFromCatalog();

    /** Starts to catch up with some other worker, which may know a later witness set. */
    void catchUpFromAnyPeer();

    /** Returns the number of known workers that have not been removed, dead ones included. */
    long countWorkers();

    /** Whether the catalog is reachable, or this worker has not had the time to find out. */
    boolean mayReachCatalog();
}
