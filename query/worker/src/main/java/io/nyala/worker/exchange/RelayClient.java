package io.nyala.worker.exchange;

import io.nyala.common.NyalaException;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.ConnectionClosedException.Reason;
import io.nyala.worker.proto.Frame;
import io.nyala.worker.proto.RelayGroup;
import io.nyala.worker.proto.RelayRequest;
import io.nyala.worker.proto.RelayResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Hands the small streams of one outbox to the FrameRelays of their receivers. Immutable. See journal/exchange-relays.md. */
final class RelayClient {
    /** Beyond this size, sending a stream's bytes twice costs more than its own frame and acknowledgement. */
    private static final int MAX_STREAM_BYTES = 4 << 10;

    /** Bounds the time for which a relay, which forwards the requests of a whole group, delays its receivers. */
    private static final int MAX_REQUEST_BYTES = 24 << 10;

    private final FrameRelay relay;
    private final StreamSource source;
    private final RelayGroup group;
    private final List<Endpoint> receivers;
    private final StreamListener listener;
    private final Executor failureExecutor;

    RelayClient(
            FrameRelay relay,
            StreamSource source,
            RelayGroup group,
            List<Endpoint> receivers,
            StreamListener listener,
            Executor failureExecutor) {
        this.relay = relay;
        this.source = source;
        this.group = group;
        this.receivers = receivers;
        this.listener = listener;
        this.failureExecutor = failureExecutor;
    }

    /**
     * Ends the small ones among streams, which correspond to the receivers. All senders of a group choose the same relays.
     * Each is a receiver, so the attempt depends on no further node.
     */
    void finishSmallStreams(List<OutboundStream> streams) {
        List<List<Integer>> receiverGroups = IntStream.range(0, receivers.size())
                .boxed()
                .sorted(Comparator.comparing(index -> receivers.get(index).name()))
                .gather(Gatherers.windowFixed(FrameRelay.getGroupSize(receivers.size())))
                .toList();
        int relayOffset = Long.hashCode(source.attemptId()) + source.fragmentId() + group.getGroupIndex();
        for (List<Integer> indexes : receiverGroups) {
            sendRequest(
                    receivers.get(indexes.get(Math.floorMod(relayOffset, indexes.size()))),
                    indexes.stream()
                            .map(streams::get)
                            .filter(RemoteStream.class::isInstance)
                            .map(RemoteStream.class::cast)
                            .sorted(Comparator.comparingLong(RemoteStream::getBufferedBytes))
                            .toList());
        }
    }

    /** A request without frames is sent too, since the relay waits for every sender of the group. */
    private void sendRequest(Endpoint relayNode, List<RemoteStream> ascendingStreams) {
        RelayRequest.Builder request = RelayRequest.newBuilder()
                .setAttemptId(source.attemptId())
                .setFragmentId(source.fragmentId())
                .setSenderIndex(source.senderIndex())
                .setGroup(group);
        List<RemoteStream> relayedStreams = new ArrayList<>();
        long remainingBytes = MAX_REQUEST_BYTES;
        for (RemoteStream stream : ascendingStreams) {
            Frame frame = stream.takeWholeStream(Math.min(remainingBytes, MAX_STREAM_BYTES));
            if (frame != null) {
                remainingBytes -= frame.getSerializedSize();
                relayedStreams.add(stream);
                request.addFrames(frame)
                        .addReceivers(receivers.get(frame.getReceiverIndex()).toSpec());
            }
        }
        relay.sendRequest(relayNode, request.build()).whenComplete((response, error) -> {
            if (error == null && !response.hasFailedReceiver()) {
                relayedStreams.forEach(RemoteStream::stopStream);
            } else if (error == null) {
                failureExecutor.execute(() -> reportFailedReceiver(relayNode, response));
            } else {
                failureExecutor.execute(() -> listener.failLink(relayNode, NyalaException.from(error)));
            }
        });
    }

    private void reportFailedReceiver(Endpoint relayNode, RelayResponse response) {
        listener.failLink(
                Endpoint.of(response.getFailedReceiver()),
                new ConnectionClosedException(
                        response.getAfterSilence() ? Reason.SILENCE : Reason.CLOSED,
                        "on the relay %s: %s".formatted(relayNode.name(), response.getMessage())));
    }
}
