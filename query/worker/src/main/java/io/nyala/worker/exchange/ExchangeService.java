package io.nyala.worker.exchange;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.exchange.ExchangeSource;
import io.nyala.plan.routing.KeyRoutes;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.vector.codec.BatchCodec;
import io.nyala.worker.proto.Credit;
import io.nyala.worker.proto.Frame;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Routes the frames and credits of all attempts on this worker. */
public final class ExchangeService {
    /** How long rows wait for their start message. */
    private static final Duration RETENTION = Duration.ofSeconds(30);

    private static final int SMALL_STREAM_BYTES = 8 << 10;
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(5);

    private static final long MIN_WINDOW_BYTES = 128 << 10;
    private static final long MAX_WINDOW_BYTES = 4 << 20;

    private record StreamKey(long attemptId, int fragmentId, int receiverIndex) {}

    private final RpcTransport transport;
    private final ExchangeMemory memory;
    private final FrameRelay relay;
    private final AttemptInboxes inboxes;
    private final Map<StreamKey, RemoteStream> remoteStreams = new ConcurrentHashMap<>();

    public ExchangeService(RpcTransport transport) {
        this(transport, ExchangeMemory.UNLIMITED);
    }

    public ExchangeService(RpcTransport transport, ExchangeMemory memory) {
        this.memory = memory;
        this.transport = transport;
        this.inboxes = new AttemptInboxes(memory);
        this.relay = new FrameRelay(transport, this, memory);
        transport.registerHandler(
                MessageTypes.FRAME, message -> receiveFrame(parseFrame(message), message.getConnection()));
        transport.registerHandler(MessageTypes.CREDIT, message -> receiveCredit(message.parsePayload(Credit.parser())));
        transport.getControlLoop().scheduleRepeating(SWEEP_INTERVAL, this::expireAttempts);
    }

    /** Keeps the attempt's inboxes until endAttempt. Returns false if it has already ended on this node. */
    public boolean startAttempt(long attemptId) {
        return inboxes.startAttempt(attemptId);
    }

    /** Discards the attempt's buffered rows, and refuses its later frames and its start. */
    public void endAttempt(long attemptId) {
        inboxes.endAttempt(attemptId);
    }

    /** @param files the files that the senders scan together */
    public ExchangeSource openSource(long attemptId, int fragmentId, int senderCount, FileTally files) {
        Inbox inbox = inboxes.getInbox(attemptId, fragmentId);
        inbox.expectSenders(senderCount, files);
        return inbox;
    }

    /** @param keyRoutes null unless the output is routed by file bounds */
    public Outbox openOutbox(
            StreamSource source, List<Endpoint> receivers, @Nullable KeyRoutes keyRoutes, StreamListener listener) {
        long windowBytes =
                Math.clamp(memory.getInboxBytes() / source.senderCount(), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        String localName = transport.getLocalIdentity().name();
        List<OutboundStream> streams = new ArrayList<>();
        for (Endpoint receiver : receivers) {
            boolean isLocal = receiver.name().equals(localName);
            if (isLocal && source.backup() == null) {
                streams.add(new LocalStream(
                        inboxes.getInbox(source.attemptId(), source.fragmentId()), source, windowBytes));
                continue;
            }
            Frame.Builder frame = Frame.newBuilder()
                    .setAttemptId(source.attemptId())
                    .setFragmentId(source.fragmentId())
                    .setSenderIndex(source.senderIndex())
                    .setReceiverIndex(streams.size())
                    .setWindowBytes(windowBytes)
                    .setFileCount(source.files().fileCount())
                    .setFileDigest(source.files().digest());
            if (source.backup() == null) {
                streams.add(new RemoteStream(this, receiver, listener, frame, source.isReplaceable()));
                continue;
            }
            frame.setBackupGroupId(source.backup().getGroupId())
                    .setGroupFileCount(source.backup().getGroupFileCountsOrThrow(source.fragmentId()));
            streams.add(new BackupStream(frame, whole -> {
                // Inside the report, the rows cannot end the query before the scan's figures have arrived.
                if (listener.isCoordinator(receiver) && whole.getSerializedSize() < RemoteStream.FRAME_BYTES) {
                    listener.addInlineFrame(whole);
                } else if (isLocal) {
                    receiveFrame(whole, null);
                } else {
                    getStreamConnection(receiver, whole.getSerializedSize()).send(MessageTypes.FRAME, whole);
                }
            }));
        }
        RelayClient relayClient = source.relayGroup() == null
                ? null
                : new RelayClient(relay, source, source.relayGroup(), receivers, listener, getControlLoop());
        return new Outbox(streams, keyRoutes, relayClient, () -> listener.finishFragmentOutput(source.isReplaceable()));
    }

    /** @param connection the route for credit, or null for a frame that arrived in a report or from a relay */
    public void receiveFrame(Frame frame, @Nullable Connection connection) {
        Inbox inbox = inboxes.getInbox(frame.getAttemptId(), frame.getFragmentId());
        if (frame.getBackupGroupId() != 0) {
            inbox.addBackup(frame);
            return;
        }
        Inbox.Sender sender = inbox.registerSender(frame.getSenderIndex(), () -> new RemoteSender(connection, frame));
        if (sender == null) {
            new RemoteSender(connection, frame).stopStream();
            return;
        }
        for (ByteString bytes : frame.getBatchesList()) {
            inbox.addBatch(frame.getSenderIndex(), sender, () -> BatchCodec.decodeBatch(bytes), bytes.size());
        }
        if (frame.getIsLast()) {
            inbox.endStream(
                    frame.getSenderIndex(),
                    frame.getTotalBatchCount(),
                    new FileTally(frame.getFileCount(), frame.getFileDigest()));
            sender.stopStream();
        }
        inbox.signalReady();
    }

    /** Returns the number of inboxes and unacknowledged streams, which is 0 on an idle worker. */
    public int getOpenStreamCount() {
        return remoteStreams.size() + inboxes.getInboxCount();
    }

    ControlLoop getControlLoop() {
        return transport.getControlLoop();
    }

    /** A stream of one small frame is cheaper than the handshake of a DATA connection, so it opens none. */
    Connection getStreamConnection(Endpoint receiver, long maxStreamBytes) {
        boolean usesControlLane = maxStreamBytes <= SMALL_STREAM_BYTES
                && !transport.hasConnection(receiver.address(), receiver.incarnation(), Lane.DATA)
                && transport.hasConnection(receiver.address(), receiver.incarnation(), Lane.CONTROL);
        return transport.getConnection(
                receiver.address(), receiver.incarnation(), usesControlLane ? Lane.CONTROL : Lane.DATA);
    }

    Registration routeCredits(long attemptId, int fragmentId, int receiverIndex, RemoteStream stream) {
        StreamKey key = new StreamKey(attemptId, fragmentId, receiverIndex);
        remoteStreams.put(key, stream);
        return () -> remoteStreams.remove(key);
    }

    private void receiveCredit(Credit credit) {
        RemoteStream stream = remoteStreams.get(
                new StreamKey(credit.getAttemptId(), credit.getFragmentId(), credit.getReceiverIndex()));
        if (stream == null) {
            return;
        }
        if (credit.getIsStreamDone()) {
            stream.stopStream();
        } else {
            stream.returnCredit(credit.getByteCount());
        }
    }

    /** Counts sweeps instead of time, so that a pause of this process expires nothing. */
    private void expireAttempts() {
        inboxes.expireAttempts(RETENTION.dividedBy(SWEEP_INTERVAL));
    }

    /** Copies the payload once; the batches of the result refer to that copy. */
    private static Frame parseFrame(InboundMessage message) {
        CodedInputStream input = Payloads.copyBytes(message.getPayload()).newCodedInput();
        input.enableAliasing(true);
        try {
            return Frame.parseFrom(input);
        } catch (IOException e) {
            throw new NyalaException(SqlState.PROTOCOL_VIOLATION, "malformed frame: " + e.getMessage(), e);
        }
    }
}
