package io.nyala.health;

import io.netty.buffer.Unpooled;
import io.nyala.health.proto.Member;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds another running process with the local worker's name. Confined to the control loop. */
final class NameGuard {
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

    /** Completes with the reason once another process has this worker's name. */
    final CompletableFuture<String> conflict = new CompletableFuture<>();

    private final RpcTransport transport;

    NameGuard(RpcTransport transport) {
        this.transport = transport;
    }

    /** Completes on the control loop, after conflict if the process of ownRecord runs at another address. */
    CompletableFuture<?> checkRecord(@Nullable Member ownRecord) {
        if (ownRecord == null || Members.getAddress(ownRecord).equals(transport.getLocalAddress())) {
            return CompletableFuture.completedFuture(null);
        }
        NodeAddress address = Members.getAddress(ownRecord);
        Connection connection = transport.getConnection(address, ownRecord.getIncarnation(), Lane.CONTROL);
        return connection
                .request(HealthMessageTypes.PING, Unpooled.EMPTY_BUFFER, _ -> true, PING_TIMEOUT)
                .handleAsync(
                        (_, error) -> error == null
                                && connection.getPeer().name().equals(ownRecord.getName())
                                && conflict.complete(
                                        "another worker named %s runs at %s. Stop it, or give this worker another name"
                                                .formatted(ownRecord.getName(), address)),
                        transport.getControlLoop());
    }
}
