package io.nyala.worker;

import io.nyala.common.ThreadPools;
import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.RpcTransport;
import io.nyala.storage.FileWriteAccess;
import io.nyala.worker.exchange.MessageTypes;
import io.nyala.worker.proto.AttemptReference;
import io.nyala.worker.proto.Frame;
import io.nyala.worker.proto.NodeReport;
import io.nyala.worker.proto.NodeStatistics;
import io.nyala.worker.proto.StartRequest;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Runs the fragments that coordinators assign to this worker, and drops those of a coordinator that has gone. */
public final class FragmentHost {
    private static final int WRITE_DECODER_COUNT = 4;

    private record Key(long attemptId, int backupId) {
        static Key of(AttemptReference reference) {
            return new Key(reference.getAttemptId(), reference.getBackupId());
        }
    }

    private final HostServices services;

    /** A write is not hedged, so it must start also while a blocked disk holds the carriers of all virtual threads. */
    private final Executor writeDecoder = ThreadPools.createOnDemandPool("write-start", WRITE_DECODER_COUNT);

    private final Map<Key, HostedAttempt> attempts = new ConcurrentHashMap<>();
    private final LongAdder receivedStartCount = new LongAdder();

    /** Registers its message handlers with the transport of services. */
    public FragmentHost(HostServices services) {
        this.services = services;
        RpcTransport transport = services.transport();
        transport.registerHandler(MessageTypes.START, this::receiveStart);
        transport.registerHandler(
                MessageTypes.CANCEL, message -> cancelAttempt(message.parsePayload(AttemptReference.parser())));
        transport.registerHandler(
                MessageTypes.PROBE,
                message -> message.respond(getStatistics(message.parsePayload(AttemptReference.parser()))));
    }

    /** Returns empty statistics if the attempt has ended on this worker. */
    public NodeStatistics getStatistics(AttemptReference reference) {
        HostedAttempt attempt = attempts.get(Key.of(reference));
        return attempt == null ? NodeStatistics.getDefaultInstance() : attempt.getStatistics();
    }

    /** Starts the coordinator's own fragments on the calling thread. suspectNames is as in StartRequest. */
    public void startLocally(
            NodeAssignment assignment,
            Collection<String> suspectNames,
            ExchangeSink resultSink,
            Consumer<NodeReport> reporter) {
        HostedAttempt attempt = addAttempt(
                new Key(assignment.attemptId(), 0), assignment.queryId(), 0, services.getLocalName(), reporter);
        if (assignment.writeId() != 0) {
            attempt.closeAtEnd(getFileStore().addSuspectTargets(assignment.writeId(), suspectNames));
        }
        attempt.startFragments(() -> assignment, resultSink);
    }

    /** Starts a backup scan of the coordinator's own query on the calling thread. */
    public void startBackupLocally(StartRequest start, Consumer<NodeReport> reporter) {
        startFragments(addAttempt(start, services.getLocalName(), reporter), start);
    }

    public void cancelAttempt(AttemptReference reference) {
        HostedAttempt attempt = attempts.get(Key.of(reference));
        if (attempt != null) {
            if (reference.getRequestsStatistics()) {
                attempt.requestStatistics();
            }
            attempt.cancelAttempt();
        } else if (reference.getBackupId() == 0) {
            services.exchange().endAttempt(reference.getAttemptId());
        }
    }

    /** Delivers rows that arrived inside a report to this worker as coordinator. */
    public void receiveInlineFrame(Frame frame) {
        services.exchange().receiveFrame(frame, null);
    }

    /** Passes the processor demand of the running attempts, since the last call, to the demand listener. */
    public void meterDemand() {
        attempts.values().forEach(HostedAttempt::meterLoad);
    }

    public int getOpenStreamCount() {
        return services.exchange().getOpenStreamCount();
    }

    public int getAttemptCount() {
        return attempts.size();
    }

    public long getReceivedStartCount() {
        return receivedStartCount.sum();
    }

    private void receiveStart(InboundMessage message) {
        StartRequest start = message.parsePayload(StartRequest.parser());
        Connection connection = message.getConnection();
        receivedStartCount.increment();
        HostedAttempt attempt =
                addAttempt(start, message.getSender().name(), report -> connection.send(MessageTypes.REPORT, report));
        attempt.closeAtEnd(connection.watch());
        attempt.closeAtEnd(connection.addCloseListener(_ -> attempt.cancelAttempt()));
        if (start.getAssignedFragmentIdsList().stream()
                .anyMatch(id -> start.getFragments(id).getWritesFiles())) {
            attempt.closeAtEnd(getFileStore().addSuspectTargets(start.getWriteId(), start.getSuspectNamesList()));
            // A write is not hedged, and a blocked disk can hold every thread that would end the execution.
            attempt.closeAtEnd(getFileStore().watchDisk(attempt::failAttempt));
        } else if (start.getWriteId() != 0) {
            watchDiskWhileIdle(attempt);
        }
        // Decoding a plan can load classes and takes time in proportion to the files, so it leaves the control loop.
        if (!attempt.getEndFuture().isDone()) {
            (start.getWriteId() == 0 ? services.decoder() : writeDecoder).execute(() -> startFragments(attempt, start));
        }
    }

    private void watchDiskWhileIdle(HostedAttempt attempt) {
        ControlLoop loop = services.transport().getControlLoop();
        IdleWatch watch = new IdleWatch(() -> getFileStore().watchDisk(attempt::failAttempt));
        attempt.closeAtEnd(loop.scheduleRepeating(
                IdleWatch.SAMPLE_INTERVAL,
                () -> watch.recordSample(attempt.getStatistics().getCpuNanos())));
        attempt.closeAtEnd(() -> loop.execute(watch::close));
    }

    private FileWriteAccess getFileStore() {
        return Objects.requireNonNull(services.fileStore());
    }

    private void startFragments(HostedAttempt attempt, StartRequest start) {
        attempt.startFragments(() -> StartDecoder.decodeStart(start, services.getLocalName()), null);
    }

    private HostedAttempt addAttempt(StartRequest start, String coordinatorName, Consumer<NodeReport> reporter) {
        Key key = new Key(start.getAttemptId(), start.getBackup().getBackupId());
        return addAttempt(key, start.getQueryId(), start.getNodeIndex(), coordinatorName, reporter);
    }

    private HostedAttempt addAttempt(
            Key key, String queryId, int nodeIndex, String coordinatorName, Consumer<NodeReport> reporter) {
        HostedAttempt attempt = new HostedAttempt(
                services, key.attemptId(), key.backupId(), queryId, nodeIndex, coordinatorName, reporter);
        attempts.put(key, attempt);
        attempt.getEndFuture().thenRun(() -> attempts.remove(key));
        return attempt;
    }
}
