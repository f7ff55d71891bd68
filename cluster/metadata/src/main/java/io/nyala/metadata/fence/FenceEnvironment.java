package io.nyala.metadata.fence;

import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.proto.WitnessReply;
import io.nyala.metadata.state.MetadataState;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The I/O of the visibility fence. Futures may complete on any thread, and all of them are bounded by timeouts. */
public interface FenceEnvironment {
    MetadataState getState();

    /** Returns the latest state that satisfies condition, among the few that getState has returned or skipped last. */
    Optional<MetadataState> findEarlierState(Predicate<MetadataState> condition);

    /** Returns every catalog replica as SILENT, since the fence polls only witnesses. */
    Map<String, RecoveryState> getReplicaStates();

    /** @param recovering whether this worker will count as caught up if the round succeeds */
    CompletableFuture<WitnessReply> pollWitness(String witnessName, boolean recovering);

    /** Completes once getState contains position, which witnessName has applied. */
    CompletableFuture<Void> catchUpFromWitness(String witnessName, LogPosition position);

    /**
     * Lets another worker pass the fence after this call, and completes with its snapshot's position once getState contains
     * that. Returns null if the caller should poll the witnesses itself. Call on the control loop, once per request.
     */
    @Nullable
    CompletableFuture<LogPosition> catchUpFromDelegate();

    /** Completes once getState contains a linearizable read of the catalog that started after this call. */
    CompletableFuture<Void> catchUpFromCatalog();

    /** Includes what the witnesses' replies and the catalog have shown. Call on the control loop. */
    StablePositions getStablePositions();

    /** Completes with the start incarnation of witnessName once it has fsynced position, which getState contains. */
    CompletableFuture<Long> confirmPosition(String witnessName, LogPosition position);

    /**
     * Completes with state if the catalog knows it to be stable. If lost witnesses keep it from becoming so, completes with
     * the catalog's last stable state, which has every commit that was acknowledged before this call. Otherwise it fails.
     */
    CompletableFuture<MetadataState> readStableState(MetadataState state);

    /** Starts to catch up with some other worker, which may know a later witness set. */
    void catchUpFromAnyPeer();

    /** Returns why no catalog replica serves this worker, with the nodes that the catalog waits for. */
    String describeCatalogOutage();

    /** Whether this worker's own disk keeps it from applying newer metadata. */
    default boolean isStorageBlocked() {
        return false;
    }
}
