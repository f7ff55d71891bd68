package io.nyala.runtime.attempt;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.nyala.health.MembershipService;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.admission.LoadMeter;
import io.nyala.runtime.history.ProfileCollector;
import io.nyala.runtime.schedule.Exclusions;
import io.nyala.runtime.schedule.PeerLatencies;
import io.nyala.runtime.schedule.SchedulingHistory;
import io.nyala.runtime.schedule.SchedulingInput;
import io.nyala.worker.FragmentHost;
import io.nyala.worker.exchange.MessageTypes;
import io.nyala.worker.proto.NodeReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the attempts of one coordinator share. It routes reports and membership changes to them. All its time and I/O come
 * from transport, so that it runs unchanged in a simulation. Thread-safe.
 */
public final class AttemptRuntime {
    /** Bounds the memory of the attempts whose nodes never report, such as a frozen one. */
    private static final int MAX_LATE_COLLECTOR_COUNT = 100;

    private final RpcTransport transport;
    private final MembershipService membership;
    private final FragmentHost host;
    private final int processorCount;
    private final DispatchLog dispatchLog = new DispatchLog();
    /** Counts attempts. */
    private final TokenBucket hedgeBudget = new TokenBucket(0.1, 5);
    /** Counts nanoseconds of estimated processor time. */
    private final TokenBucket backupBudget;

    private final SchedulingHistory history;
    private final Map<Long, Attempt> attempts = new ConcurrentHashMap<>();

    /** By attempt id, oldest first: the successful attempts that lack the statistics of a node. */
    @GuardedBy("this")
    private final SequencedMap<Long, ProfileCollector> lateCollectors = new LinkedHashMap<>();

    private volatile double tailFactor = 1;

    /** Registers its message handler with transport. */
    public AttemptRuntime(RpcTransport transport, MembershipService membership, FragmentHost host, int processorCount) {
        this.transport = transport;
        this.membership = membership;
        this.host = host;
        this.processorCount = processorCount;
        this.backupBudget = new TokenBucket(0.05, 500e6 * processorCount);
        this.history = new SchedulingHistory(transport.getControlLoop());
        transport.registerHandler(
                MessageTypes.REPORT, message -> receiveReport(message.parsePayload(NodeReport.parser())));
        membership.addListener(history.returningWorkers()::recordView);
        membership.addListener(dispatchLog::recordDeaths);
        membership.addListener(view -> attempts.values().forEach(attempt -> attempt.postView(view)));
    }

    /** Call once a second, since a change of the loads calls no membership listener. */
    public void recordLoads(MembershipView view) {
        tailFactor = LoadMeter.estimateTailFactor(view);
        history.loadTrends().recordLoads(view);
    }

    SchedulingInput createSchedulingInput(QueryRequest request, Exclusions exclusions, RandomGenerator random) {
        MembershipView view = membership.getView();
        return new SchedulingInput(
                view,
                membership.getLocalWorker(),
                new HolderResolver(request, view),
                request.replicaConfirmations(),
                exclusions,
                history,
                processorCount,
                request.options().nodeOpeningMicros() * 1000L,
                request.allowsRepeatedWork(),
                random,
                request.cachedAggregates().affinities());
    }

    /** Returns the connection that carries payload, or null after releasing payload if worker is marked dead (P4). */
    @Nullable
    Connection sendStart(WorkerInfo worker, ByteBuf payload, String queryId) {
        long decisionNanos = getNanos();
        if (membership.getView().isDead(worker.name(), worker.incarnation())) {
            payload.release();
            return null;
        }
        Connection connection = worker.getConnection(transport, Lane.CONTROL);
        connection.send(MessageTypes.START, payload);
        dispatchLog.recordStart(queryId, worker, decisionNanos);
        return connection;
    }

    double getAttemptsPerProcessor() {
        return (double) attempts.size() / processorCount;
    }

    /** Routes the reports of attemptId to attempt until the result is closed. */
    Registration registerAttempt(long attemptId, Attempt attempt) {
        attempts.put(attemptId, attempt);
        return () -> attempts.remove(attemptId);
    }

    /** Delivers the report's rows at once, and posts the rest to its attempt. */
    void receiveReport(NodeReport report) {
        Attempt attempt = attempts.get(report.getAttemptId());
        if (attempt != null) {
            attempt.postReport(report);
            report.getFramesList().forEach(host::receiveInlineFrame);
        } else {
            findLateCollector(report.getAttemptId()).ifPresent(collector -> {
                collector.recordReport(report, getNanos());
                retainCollector(report.getAttemptId(), collector);
            });
        }
    }

    /** Routes the reports that arrive after the end of attemptId to collector. Returns false if it is complete. */
    boolean retainCollector(long attemptId, ProfileCollector collector) {
        boolean isComplete = collector.isComplete();
        synchronized (this) {
            if (isComplete) {
                lateCollectors.remove(attemptId);
            } else if (lateCollectors.put(attemptId, collector) == null
                    && lateCollectors.size() > MAX_LATE_COLLECTOR_COUNT) {
                lateCollectors.pollFirstEntry();
            }
        }
        return !isComplete;
    }

    private synchronized Optional<ProfileCollector> findLateCollector(long attemptId) {
        return Optional.ofNullable(lateCollectors.get(attemptId));
    }

    /** Whether the membership view marks the worker as slow, suspect or dead. */
    boolean isFlagged(String workerName) {
        WorkerInfo worker = membership.getView().findWorker(workerName);
        return worker != null && (worker.slow() || worker.state() != WorkerState.ALIVE);
    }

    /** Returns the workers that should get no repeated work. */
    List<WorkerInfo> listBackloggedWorkers() {
        return membership.getView().getAvailableWorkers().stream()
                .filter(history.loadTrends()::isBacklogged)
                .toList();
    }

    double getTailFactor() {
        return tailFactor;
    }

    long getNanos() {
        return transport.getControlLoop().getNanos();
    }

    MembershipService getMembership() {
        return membership;
    }

    FragmentHost getHost() {
        return host;
    }

    TokenBucket getBackupBudget() {
        return backupBudget;
    }

    TokenBucket getHedgeBudget() {
        return hedgeBudget;
    }

    PeerLatencies getLatencies() {
        return history.latencies();
    }
}
