package io.nyala.health;

import io.nyala.rpc.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a MembershipClient.
 *
 * @param rack the local worker's rack, or null on a node that only observes membership
 * @param connectToPeers whether a worker keeps a connection to every peer. Only simulations of the failure detector turn it off,
 *     to save time.
 */
public record MembershipConfig(
        NodeAddress serviceAddress, @Nullable String rack, boolean connectToPeers) {
    public static MembershipConfig forWorker(NodeAddress serviceAddress, String rack) {
        return new MembershipConfig(serviceAddress, rack, true);
    }

    public static MembershipConfig forObserver(NodeAddress serviceAddress) {
        return new MembershipConfig(serviceAddress, null, false);
    }
}
