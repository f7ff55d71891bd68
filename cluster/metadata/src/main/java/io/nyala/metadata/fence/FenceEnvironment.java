package io.nyala.metadata.fence;

import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.proto.WitnessReply;
import io.nyala.metadata.state.MetadataState;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The I/O of the visibility fence. Futures may complete on any thread, and all of them are bounded by timeouts. */
public interface FenceEnvironment {
    MetadataState getState();

    /** Returns every catalog replica as SILENT, since the fence polls only witnesses. */
    Map<String, RecoveryState> getReplicaStates();

    /** @param recovering whether this worker will count as caught up if the round succeeds */
    CompletableFuture<WitnessReply> pollWitness(String witnessName, boolean recovering);

    /** Completes once getState contains position, which witnessName has applied. */
    CompletableFuture<Void> catchUpFromWitness(String witnessName, LogPosition position);

    /** Completes once getState contains a linearizable read of the catalog that started after this call. */
    CompletableFuture<Void> catchUpFromCatalog();

    /** Starts to catch up with some other worker, which may know a later witness set. */
    void catchUpFromAnyPeer();

    /** Returns why no catalog replica serves this worker, with the nodes that the catalog waits for. */
    String describeCatalogOutage();
}
