package io.nyala.health;

import io.netty.buffer.Unpooled;
import io.nyala.common.NyalaException;
import io.nyala.health.proto.Member;
import io.nyala.health.proto.ProbeRequest;
import io.nyala.health.proto.ProbeResponse;
import io.nyala.health.proto.ProbeResult;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Probes a suspect on behalf of the health service, and answers the probes of other workers. */
final class Prober {
    /** A timeout that fires later than this means that the prober itself was stalled. */
    private static final Duration MAX_TIMER_DELAY = Duration.ofMillis(500);

    private Prober() {}

    static void registerHandlers(RpcTransport transport) {
        transport.registerHandler(HealthMessageTypes.PING, message -> message.respond(Unpooled.EMPTY_BUFFER));
        transport.registerHandler(
                HealthMessageTypes.PROBE,
                message -> message.respondWhenComplete(
                        probeTarget(transport, message.parsePayload(ProbeRequest.parser()))));
    }

    private static CompletableFuture<ProbeResponse> probeTarget(RpcTransport transport, ProbeRequest request) {
        Member target = request.getTarget();
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        long deadlineNanos = transport.getControlLoop().getNanos()
                + timeout.plus(MAX_TIMER_DELAY).toNanos();
        return transport
                .getConnection(Members.getAddress(target), target.getIncarnation(), Lane.CONTROL)
                .request(HealthMessageTypes.PING, Unpooled.EMPTY_BUFFER, _ -> true, timeout)
                .handle((_, error) -> ProbeResponse.newBuilder()
                        .setResult(classifyOutcome(
                                error, transport.getControlLoop().getNanos() > deadlineNanos))
                        .build());
    }

    private static ProbeResult classifyOutcome(@Nullable Throwable error, boolean stalled) {
        if (error == null) {
            return ProbeResult.PROBE_RESULT_REACHABLE;
        }
        ProbeResult silence = stalled ? ProbeResult.PROBE_RESULT_UNKNOWN : ProbeResult.PROBE_RESULT_SILENT;
        if (!(NyalaException.from(error) instanceof ConnectionClosedException closed)) {
            return silence;
        }
        return switch (closed.getReason()) {
            case PEER_GONE -> ProbeResult.PROBE_RESULT_GONE;
            case SILENCE -> silence;
            case OTHER_CLUSTER, CLOSED -> ProbeResult.PROBE_RESULT_UNKNOWN;
        };
    }
}
