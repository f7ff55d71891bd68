package io.nyala.worker;

import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.rpc.Connection;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.worker.exchange.MessageTypes;
import io.nyala.worker.proto.AttemptReference;
import io.nyala.worker.proto.Frame;
import io.nyala.worker.proto.NodeReport;
import io.nyala.worker.proto.NodeStatistics;
import io.nyala.worker.proto.StartRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Runs the fragments that coordinators assign to this worker, and drops those of a coordinator that has gone. */
public final class FragmentHost {
    private final HostServices services;
    private final Map<Long, HostedAttempt> attempts = new ConcurrentHashMap<>();
    private final LongAdder receivedStartCount = new LongAdder();

    /** Registers its message handlers with the transport of services. */
    public FragmentHost(HostServices services) {
        this.services = services;
        RpcTransport transport = services.transport();
        transport.registerHandler(MessageTypes.START, this::receiveStart);
        transport.registerHandler(MessageTypes.CANCEL, message -> cancelAttempt(getAttemptId(message)));
        transport.registerHandler(MessageTypes.PROBE, message -> {
            HostedAttempt attempt = attempts.get(getAttemptId(message));
            message.respond(attempt == null ? NodeStatistics.getDefaultInstance() : attempt.getStatistics());
        });
    }

    /** Starts the coordinator's own fragments on the calling thread. */
    public void startLocally(NodeAssignment assignment, ExchangeSink resultSink, Consumer<NodeReport> reporter) {
        addAttempt(assignment.attemptId(), assignment.queryId(), 0, services.getLocalName(), reporter)
                .startFragments(() -> assignment, resultSink);
    }

    public void cancelAttempt(long attemptId) {
        HostedAttempt attempt = attempts.get(attemptId);
        if (attempt != null) {
            attempt.cancelAttempt();
        } else {
            services.exchange().endAttempt(attemptId);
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
        HostedAttempt attempt = addAttempt(
                start.getAttemptId(),
                start.getQueryId(),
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
        services.decoder()
                .execute(() ->
                        attempt.startFragments(() -> StartDecoder.decodeStart(start, services.getLocalName()), null));
    }

    private HostedAttempt addAttempt(
            long attemptId, String queryId, int nodeIndex, String coordinatorName, Consumer<NodeReport> reporter) {
        HostedAttempt attempt = new HostedAttempt(services, attemptId, queryId, nodeIndex, coordinatorName, reporter);
        attempts.put(attemptId, attempt);
        attempt.getEndFuture().thenRun(() -> attempts.remove(attemptId));
        return attempt;
    }

    private static long getAttemptId(InboundMessage message) {
        return message.parsePayload(AttemptReference.parser()).getAttemptId();
    }
}
