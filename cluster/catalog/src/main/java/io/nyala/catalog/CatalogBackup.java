package io.nyala.catalog;

import io.netty.buffer.Unpooled;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.protocol.BlobClient;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;

/** Reads a consistent copy of a running catalog. */
public final class CatalogBackup {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    private CatalogBackup() {}

    /** Returns a state that includes every commit acknowledged before this call, and none that a recovery can lose. */
    public static MetadataState fetchState(RpcTransport transport, List<NodeAddress> catalogAddresses) {
        StringJoiner failures = new StringJoiner("; ");
        for (NodeAddress address : catalogAddresses) {
            try {
                return Futures.awaitResult(transport
                        .getConnection(address, Lane.CONTROL)
                        .request(
                                MetadataMessages.READ_POSITION,
                                Unpooled.EMPTY_BUFFER,
                                Payloads::copyBytes,
                                READ_TIMEOUT)
                        .thenCompose(_ -> new BlobClient(transport, address, Thread::startVirtualThread)
                                .fetchState(MetadataMessages.FETCH_STABLE_ROOT, MetadataState.INITIAL, _ -> {})));
            } catch (NyalaException e) {
                failures.add(address + ": " + e.getMessage());
            }
        }
        throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, "no catalog replica is serving (" + failures + ")");
    }
}
