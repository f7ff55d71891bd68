package io.nyala.coordinator.attempt;

import io.nyala.coordinator.admission.LoadMeter;
import io.nyala.coordinator.exchange.ExchangeService;
import io.nyala.coordinator.exchange.MessageTypes;
import io.nyala.coordinator.proto.AttemptReference;
import io.nyala.coordinator.proto.NodeReport;
import io.nyala.coordinator.proto.NodeStatistics;
import io.nyala.coordinator.proto.StartRequest;
import io.nyala.execution.ExecutionEngine;
import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.rpc.Connection;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Runs the fragments that coordinators assign to this worker, and drops those of a coordinator that has gone. */
final class FragmentHost {
    final ExecutionEngine engine;
    final ExchangeService exchange;
    final LoadMeter loadMeter;
    private final RpcTransport transport;
    private final Map<Long, HostedAttempt> attempts = new ConcurrentHashMap<>();
    private final LongAdder receivedStartCount = new LongAdder();

    FragmentHost(RpcTransport transport, ExecutionEngine engine, ExchangeService exchange, LoadMeter loadMeter) {
        this.transport = transport;
        this.engine = engine;
        this.exchange = exchange;
        this.loadMeter = loadMeter;
        transport.registerHandler(MessageTypes.START, this::receiveStart);
        transport.registerHandler(MessageTypes.CANCEL, message -> cancelAttempt(getAttemptId(message)));
        transport.registerHandler(MessageTypes.PROBE, message -> {
            HostedAttempt attempt = attempts.get(getAttemptId(message));
            message.respond(attempt == null ? NodeStatistics.getDefaultInstance() : attempt.getStatistics());
        });
    }

    /** Starts the coordinator's own fragments on the calling thread. */
    void startLocally(NodeAssignment assignment, ExchangeSink resultSink, Consumer<NodeReport> reporter) {
        addAttempt(assignment.attemptId(), 0, getLocalName(), reporter).startFragments(() -> assignment, resultSink);
    }

    void cancelAttempt(long attemptId) {
        HostedAttempt attempt = attempts.get(attemptId);
        if (attempt != null) {
            attempt.cancelAttempt();
        } else {
            exchange.endAttempt(attemptId);
        }
    }

    int readLoad() {
        attempts.values().forEach(HostedAttempt::meterLoad);
        return loadMeter.readLoad();
    }

    int getAttemptCount() {
        return attempts.size();
    }

    long getReceivedStartCount() {
        return receivedStartCount.sum();
    }

    String getLocalName() {
        return transport.getLocalIdentity().name();
    }

    private void receiveStart(InboundMessage message) {
        StartRequest start = message.parsePayload(StartRequest.parser());
        Connection connection = message.getConnection();
        receivedStartCount.increment();
        HostedAttempt attempt = addAttempt(
                start.getAttemptId(),
                start.getNodeIndex(),
                message.getSender().name(),
                report -> connection.send(MessageTypes.REPORT, report));
        Registration watch = connection.watch();
        Registration closeListener = connection.addCloseListener(_ -> attempt.cancelAttempt());
        attempt.getEndFuture().thenRun(() -> {
            watch.close();
            closeListener.close();
        });
        // Decoding a plan can load classes and takes time in proportion to the files, so it leaves the control loop.
        Thread.startVirtualThread(
                () -> attempt.startFragments(() -> StartDecoder.decodeStart(start, getLocalName()), null));
    }

    private HostedAttempt addAttempt(
            long attemptId, int nodeIndex, String coordinatorName, Consumer<NodeReport> reporter) {
        HostedAttempt attempt = new HostedAttempt(this, attemptId, nodeIndex, coordinatorName, reporter);
        attempts.put(attemptId, attempt);
        attempt.getEndFuture().thenRun(() -> attempts.remove(attemptId));
        return attempt;
    }

    private static long getAttemptId(InboundMessage message) {
        return message.parsePayload(AttemptReference.parser()).getAttemptId();
    }
}
