package io.nyala.health;

import io.nyala.rpc.Registration;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * A node's access to membership. It keeps answering from its last known state while the health service is down. On a
 * worker it also keeps a CONTROL connection open to every peer, and shows a peer whose connection has closed as SUSPECT
 * until that peer answers a probe. All methods are thread-safe and none blocks.
 */
public interface MembershipService {
    /** Returns the current view. On a worker it always includes the local worker. */
    MembershipView getView();

    /** Returns this worker, whose incarnation rises if it was declared dead. Throws on a node that is no worker. */
    WorkerInfo getLocalWorker();

    /** Whether the health service has listed this worker since it started. Call on the control loop. */
    default boolean isRegistered() {
        return true;
    }

    /** Returns whether the connection to the health service is established and has not been found silent. */
    default boolean isServiceConnected() {
        return true;
    }

    /** Calls listener on the control event loop after each change of the view other than a change of loads. */
    Registration addListener(Consumer<MembershipView> listener);

    /** Sets the source of this worker's non-negative load figure, which is read once a second and must not block. */
    void setLoadSupplier(IntSupplier loadSupplier);

    /** Reports that workerName was late relative to its peers. After repeated reports it is slow for about 30 s. */
    void reportSlowNode(String workerName);

    /** Pings a late peer. If several workers find it silent, it is slow until its next heartbeat. */
    default void checkLatePeer(WorkerInfo peer) {}
}
