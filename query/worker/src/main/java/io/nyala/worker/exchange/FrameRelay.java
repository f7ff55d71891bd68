package io.nyala.worker.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.worker.proto.FrameBundle;
import io.nyala.worker.proto.RelayRequest;
import io.nyala.worker.proto.RelayResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Collects the small streams of a group of senders, and sends each receiver one message for all of them. It answers a sender
 * only when the receivers have acknowledged, so a lost frame surfaces as that sender's link failure. Its state decides when
 * frames are forwarded, never whether, and expires independently of the attempt. Thread-safe. See journal/exchange-relays.md.
 */
public final class FrameRelay {
    private static final int MAX_GROUP_SIZE = 32;

    /** How long a frame waits for the other senders. A receiver with a LIMIT may not need theirs. */
    private static final Duration MAX_HOLD_TIME = Duration.ofMillis(250);

    /** After this time without a request a group is forgotten, so its remaining senders wait for MAX_HOLD_TIME. */
    private static final Duration GROUP_RETENTION = Duration.ofSeconds(30);

    /** Longer than MAX_HOLD_TIME and the silence timeout, which is what detects a failed peer. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(10);

    private static final RelayResponse DELIVERED = RelayResponse.getDefaultInstance();

    private record GroupKey(long attemptId, int fragmentId, int groupIndex) {}

    /** Requests that are forwarded together, and share their response. */
    private record Round(List<RelayRequest> requests, CompletableFuture<RelayResponse> response) {
        Round() {
            this(new ArrayList<>(), new CompletableFuture<>());
        }
    }

    private static final class Group {
        final BitSet finishedSenderIndexes = new BitSet();
        Round round = new Round();
        Registration timer = () -> {};
    }

    private final RpcTransport transport;
    private final ExchangeService service;
    private final ExchangeMemory memory;

    @GuardedBy("this")
    private final Map<GroupKey, Group> groups = new HashMap<>();

    FrameRelay(RpcTransport transport, ExchangeService service, ExchangeMemory memory) {
        this.transport = transport;
        this.service = service;
        this.memory = memory;
        transport.registerHandler(
                MessageTypes.RELAY,
                message -> message.respondWhenComplete(addRequest(message.parsePayload(RelayRequest.parser()))));
        transport.registerHandler(
                MessageTypes.FRAME_BUNDLE,
                message -> message.respond(receiveBundle(message.parsePayload(FrameBundle.parser()))));
    }

    /** Returns the size of the groups into which nodeCount senders or receivers are divided. */
    public static int getGroupSize(int nodeCount) {
        return Math.ceilDiv(nodeCount, Math.ceilDiv(nodeCount, MAX_GROUP_SIZE));
    }

    /** The result fails if relayNode cannot be reached. A request without frames is not acknowledged. */
    CompletableFuture<RelayResponse> sendRequest(Endpoint relayNode, RelayRequest request) {
        if (isLocal(relayNode)) {
            return addRequest(request);
        }
        Connection connection = service.getStreamConnection(relayNode, request.getSerializedSize());
        if (request.getFramesCount() > 0) {
            return connection.request(MessageTypes.RELAY, request, RelayResponse.parser(), REQUEST_TIMEOUT);
        }
        connection.send(MessageTypes.RELAY, request);
        return CompletableFuture.completedFuture(DELIVERED);
    }

    private CompletableFuture<RelayResponse> addRequest(RelayRequest request) {
        GroupKey key = new GroupKey(
                request.getAttemptId(),
                request.getFragmentId(),
                request.getGroup().getGroupIndex());
        boolean hasFrames = request.getFramesCount() > 0;
        if (hasFrames) {
            memory.addBytes(request.getSerializedSize());
        }
        Round round;
        boolean isComplete;
        synchronized (this) {
            Group group = groups.computeIfAbsent(key, _ -> new Group());
            round = group.round;
            if (round.requests().isEmpty()) {
                restartTimer(key, group, hasFrames ? MAX_HOLD_TIME : GROUP_RETENTION);
            }
            if (hasFrames) {
                round.requests().add(request);
            }
            // A backup scan counts as its sender, whose own request may still follow.
            group.finishedSenderIndexes.set(request.getSenderIndex());
            isComplete = group.finishedSenderIndexes.cardinality()
                            >= request.getGroup().getSenderCount()
                    && !round.requests().isEmpty();
        }
        if (isComplete) {
            endRound(key, round);
        }
        return hasFrames ? round.response() : CompletableFuture.completedFuture(DELIVERED);
    }

    @GuardedBy("this")
    private void restartTimer(GroupKey key, Group group, Duration delay) {
        Round round = group.round;
        group.timer.close();
        group.timer = transport.getControlLoop().schedule(delay, () -> endRound(key, round));
    }

    /** Forwards round unless it has already ended. If it is empty, removes its group. */
    private void endRound(GroupKey key, Round round) {
        synchronized (this) {
            Group group = groups.get(key);
            if (group == null || group.round.response() != round.response()) {
                return;
            }
            if (round.requests().isEmpty()) {
                groups.remove(key);
                return;
            }
            group.round = new Round();
            restartTimer(key, group, GROUP_RETENTION);
        }
        forwardFrames(round);
    }

    private void forwardFrames(Round round) {
        Map<Endpoint, FrameBundle.Builder> bundles = new LinkedHashMap<>();
        for (RelayRequest request : round.requests()) {
            memory.addBytes(-request.getSerializedSize());
            for (int index = 0; index < request.getFramesCount(); index++) {
                bundles.computeIfAbsent(Endpoint.of(request.getReceivers(index)), _ -> FrameBundle.newBuilder())
                        .addFrames(request.getFrames(index));
            }
        }
        List<CompletableFuture<?>> acknowledgements = new ArrayList<>();
        bundles.forEach((receiver, bundle) ->
                acknowledgements.add(sendBundle(receiver, bundle.build()).whenComplete((_, error) -> {
                    if (error != null) {
                        round.response().complete(createFailureResponse(receiver, NyalaException.from(error)));
                    }
                })));
        CompletableFuture.allOf(acknowledgements.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> round.response().complete(DELIVERED));
    }

    private CompletableFuture<RelayResponse> sendBundle(Endpoint receiver, FrameBundle bundle) {
        return isLocal(receiver)
                ? CompletableFuture.completedFuture(receiveBundle(bundle))
                : service.getStreamConnection(receiver, bundle.getSerializedSize())
                        .request(MessageTypes.FRAME_BUNDLE, bundle, RelayResponse.parser(), REQUEST_TIMEOUT);
    }

    private RelayResponse receiveBundle(FrameBundle bundle) {
        bundle.getFramesList().forEach(frame -> service.receiveFrame(frame, null));
        return DELIVERED;
    }

    private boolean isLocal(Endpoint node) {
        return node.name().equals(transport.getLocalIdentity().name());
    }

    private static RelayResponse createFailureResponse(Endpoint receiver, NyalaException error) {
        return RelayResponse.newBuilder()
                .setFailedReceiver(receiver.toSpec())
                .setMessage(error.getMessage())
                .setAfterSilence(error instanceof ConnectionClosedException closed
                        && closed.getReason() == ConnectionClosedException.Reason.SILENCE)
                .build();
    }
}
