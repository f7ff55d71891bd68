package io.nyala.runtime.attempt;

import io.netty.buffer.ByteBuf;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Registration;
import io.nyala.runtime.history.AttemptProfile;
import io.nyala.runtime.history.ProfileCollector;
import io.nyala.runtime.schedule.Exclusions;
import io.nyala.runtime.schedule.Participant;
import io.nyala.runtime.schedule.Schedule;
import io.nyala.runtime.spool.ResultSpool;
import io.nyala.worker.Failures;
import io.nyala.worker.exchange.MessageTypes;
import io.nyala.worker.proto.AttemptReference;
import io.nyala.worker.proto.Failure;
import io.nyala.worker.proto.NodeReport;
import io.nyala.worker.proto.NodeStatistics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's side of one whole attempt. It succeeds when the root fragment ends, since a stream ends only if its
 * sender succeeded. Until then it watches every node that has not completed. Confined to the query's event queue, except
 * for the methods that post an event.
 */
final class Attempt {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(15);
    private static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;
    /** A node that has answered no probe for this long may be silent. It is well below the transport's silence timeout. */
    private static final long MAX_ANSWER_AGE_NANOS = 3_000_000_000L;

    /** With less processor time than this on each node, an attempt overtakes the heavy queries that raise the loads. */
    private static final double CHEAP_CPU_NANOS = 15e6;

    private static final double MAX_CHEAP_TAIL_FACTOR = 2;

    /** @param reporter the node that observed the failure */
    record Outcome(@Nullable Failure failure, WorkerInfo reporter) {}

    private static final class Node {
        final WorkerInfo worker;
        final List<Registration> registrations = new ArrayList<>(2);

        @Nullable
        Connection connection;

        boolean hasStatistics;
        long probedNanos;
        long answeredNanos;
        long silentLinkNanos;

        /** The elapsed time, without pauses, at which findSilentNames has probed the node, or -1. */
        long deadlineProbeNanos = -1;

        long sentNanos;
        boolean isComplete;

        Node(WorkerInfo worker) {
            this.worker = worker;
        }
    }

    private final long attemptId;
    private final long writeId;
    private final ResultSpool spool;
    private final AttemptRuntime runtime;
    private final QueryEnvironment environment;
    private final QueryRequest request;
    private final Schedule schedule;
    private final List<Node> nodes;
    private final LatenessDetector lateness;
    private final StartEncoder encoder;
    private final ScanTracker scans = new ScanTracker();
    private final CpuSamples cpuSamples;
    private final BackupScans backups;
    private final ProfileCollector collector;
    private final long startNanos;
    private Registration reportRoute = () -> {};
    /** The divisor of elapsed times in lateness checks: 1 in an idle cluster, and more under load, to delay hedging. */
    private final double tailFactor;

    private @Nullable Outcome outcome;
    private long dispatchNanos;
    private long executionNanos;
    private long pausedNanos;

    Attempt(
            AttemptRuntime runtime,
            QueryEnvironment environment,
            QueryRequest request,
            Schedule schedule,
            long writeId) {
        this.attemptId = environment.random().nextLong();
        this.runtime = runtime;
        this.environment = environment;
        this.request = request;
        this.schedule = schedule;
        this.writeId = writeId;
        this.spool = environment.spoolFactory().get();
        this.startNanos = runtime.getNanos();
        this.encoder = new StartEncoder(
                attemptId, writeId, environment.queryId(), List.copyOf(environment.suspectNames()), request, schedule);
        this.cpuSamples = new CpuSamples(schedule.participants().stream()
                .mapToDouble(Participant::getCpuNanos)
                .toArray());
        this.collector = new ProfileCollector(
                schedule.participants().stream()
                        .map(participant -> participant.getWorker().name())
                        .toList(),
                startNanos);
        this.backups = new BackupScans(runtime, environment, request, schedule, encoder, collector);
        boolean isCheap = schedule.participants().stream().allMatch(node -> node.getCpuNanos() < CHEAP_CPU_NANOS);
        this.tailFactor = Math.min(runtime.getTailFactor(), isCheap ? MAX_CHEAP_TAIL_FACTOR : Double.MAX_VALUE);
        this.nodes = schedule.participants().stream()
                .map(participant -> new Node(participant.getWorker()))
                .toList();
        this.lateness = new LatenessDetector(schedule.participants().stream()
                .mapToDouble(Participant::getWorkNanos)
                .toArray());
    }

    /** Returns null while the attempt is running. */
    @Nullable
    Outcome getOutcome() {
        return outcome;
    }

    WorkerInfo getWorker(int nodeIndex) {
        return nodes.get(nodeIndex).worker;
    }

    long getWriteId() {
        return writeId;
    }

    ResultSpool getSpool() {
        return spool;
    }

    /** Sends every start message without waiting for any reply, and then starts the local fragments. */
    void dispatchFragments() {
        reportRoute = runtime.registerAttempt(attemptId, this);
        for (int nodeIndex = 1; nodeIndex < nodes.size() && outcome == null; nodeIndex++) {
            sendStart(nodes.get(nodeIndex), encoder.encodeStart(nodeIndex));
            Participant participant = schedule.participants().get(nodeIndex);
            if (participant.getReplaceableWorkNanos() > 0) {
                scans.addScan(nodeIndex, participant.getReplaceableWorkNanos(), getElapsedNanos());
                runtime.getBackupBudget().recordWork(BackupScans.getCostNanos(participant, 1));
            }
        }
        dispatchNanos = getElapsedNanos();
        if (outcome == null) {
            nodes.getFirst().sentNanos = dispatchNanos;
            runtime.getHost()
                    .startLocally(
                            encoder.createLocalAssignment(), environment.suspectNames(), spool, runtime::receiveReport);
        }
    }

    /** Thread-safe. */
    void postReport(NodeReport report) {
        long elapsedNanos = getElapsedNanos();
        collector.recordReport(report, startNanos + elapsedNanos);
        environment
                .events()
                .postEvent(
                        () -> handleReport(report, elapsedNanos),
                        report.hasFailure()
                                || report.getNodeIndex() == 0
                                || request.options().isProfiled());
    }

    /** Fails the attempt if view marks a node that it still needs as dead. Thread-safe. */
    void postView(MembershipView view) {
        for (Node node : nodes.subList(1, nodes.size())) {
            if (view.isDead(node.worker.name(), node.worker.incarnation())) {
                environment.events().postEvent(() -> failNode(node, createDeathError()), true);
            }
        }
    }

    /** Excludes a pause of this process from the time by which nodes are judged. */
    void recordPause(long nanos) {
        pausedNanos += nanos;
    }

    /**
     * Gives the files of each late node also to other replicas: those outside exclusions that are neither pending nor
     * backlogged. If a group has not finished by the node's next deadline and the rows are the cause, it is cancelled.
     */
    void startDueBackups(Exclusions exclusions) {
        List<ScanTracker.LateNode> lateNodes = scans.takeLateNodes(getElapsedNanos() - pausedNanos);
        if (lateNodes.isEmpty()) {
            return;
        }
        Exclusions backupExclusions = exclusions.createCopy();
        runtime.listBackloggedWorkers().forEach(backupExclusions::excludeWorker);
        scans.streamUndeliveredIndexes().mapToObj(this::getWorker).forEach(backupExclusions::excludeWorker);
        for (ScanTracker.LateNode late : lateNodes) {
            int nodeIndex = late.nodeIndex();
            if (!late.isSilent() && backups.hasGroup(nodeIndex) && cpuSamples.hasCostlyRows(nodeIndex)) {
                backups.cancelScans(
                        createReference().toBuilder()
                                .setRequestsStatistics(true)
                                .build(),
                        index -> index == nodeIndex);
            } else {
                backups.startGroup(late, cpuSamples.getCpuNanos(nodeIndex), backupExclusions.createCopy());
            }
            sendProbe(nodeIndex);
            runtime.getMembership().checkLatePeer(getWorker(nodeIndex));
        }
    }

    /** Probes the nodes that are due, and returns those that are late. */
    LatenessDetector.LateNodes checkLateness() {
        lateness.takeDueProbes(getLatenessNanos(getElapsedNanos())).forEach(this::sendProbe);
        return lateness.findLateNodes(
                getLatenessNanos(getElapsedNanos()),
                nodeIndex -> runtime.isFlagged(getWorker(nodeIndex).name()),
                cpuSamples::hasCostlyRows);
    }

    /** Once per SAMPLE_INTERVAL_NANOS, returns the figures received so far, and asks the running nodes for new ones. */
    Optional<AttemptProfile> pollProgress() {
        long elapsedNanos = getElapsedNanos();
        if (outcome != null || elapsedNanos - executionNanos < SAMPLE_INTERVAL_NANOS) {
            return Optional.empty();
        }
        executionNanos = elapsedNanos;
        collector.recordSample(0, nodes.getFirst().sentNanos, runtime.getHost().getStatistics(createReference()));
        // While a node is silent, the answers of the finished ones show whether this coordinator is cut off.
        boolean isAnySilent = nodes.stream().skip(1).anyMatch(node -> !node.hasStatistics && !hasRecentAnswer(node));
        for (int nodeIndex = 1; nodeIndex < nodes.size(); nodeIndex++) {
            Node node = nodes.get(nodeIndex);
            if ((!node.hasStatistics || !node.isComplete || isAnySilent)
                    && elapsedNanos - node.probedNanos >= SAMPLE_INTERVAL_NANOS) {
                sendProbe(nodeIndex);
            }
        }
        return Optional.of(getProfile());
    }

    /** Returns the workers that have answered a probe within MAX_ANSWER_AGE_NANOS. */
    List<String> listResponsiveNames() {
        return nodes.stream()
                .filter(node -> node.answeredNanos > 0 && hasRecentAnswer(node))
                .map(node -> node.worker.name())
                .toList();
    }

    /** Returns the time since workerName has answered a probe, or else since the start. */
    long getAnswerAgeNanos(String workerName) {
        return getElapsedNanos()
                - nodes.stream()
                        .filter(node -> node.worker.name().equals(workerName))
                        .mapToLong(node -> node.answeredNanos)
                        .findFirst()
                        .orElse(0);
    }

    /** Returns the workers from which this attempt has received anything. */
    List<String> listAnsweredNames() {
        return nodes.stream()
                .filter(node -> node.answeredNanos > 0 || node.hasStatistics)
                .map(node -> node.worker.name())
                .toList();
    }

    /** Probes each running node outside exemptNames once, and returns those that were probed at least waitNanos ago. */
    List<String> findSilentNames(Set<String> exemptNames, long waitNanos) {
        long runningNanos = Math.max(0, getElapsedNanos() - pausedNanos);
        List<String> silentNames = new ArrayList<>();
        for (int nodeIndex = 1; nodeIndex < nodes.size(); nodeIndex++) {
            Node node = nodes.get(nodeIndex);
            if (node.isComplete || node.connection == null || exemptNames.contains(node.worker.name())) {
                continue;
            }
            if (node.deadlineProbeNanos < 0) {
                node.deadlineProbeNanos = runningNanos;
                sendProbe(nodeIndex);
            } else if (runningNanos - node.deadlineProbeNanos >= waitNanos) {
                silentNames.add(node.worker.name());
            }
        }
        return silentNames;
    }

    /** Whether a node has reported a connection that has been silent for minNanos, although all running nodes answer. */
    boolean hasSilentLink(long minNanos) {
        List<Node> runningNodes =
                nodes.stream().skip(1).filter(node -> !node.isComplete).toList();
        return runningNodes.stream().allMatch(this::hasRecentAnswer)
                && runningNodes.stream().anyMatch(node -> node.silentLinkNanos >= minNanos);
    }

    boolean hasAllStatistics() {
        return nodes.stream().allMatch(node -> node.hasStatistics);
    }

    ProfileCollector getCollector() {
        return collector;
    }

    AttemptProfile getProfile() {
        collector.setTimes(dispatchNanos, executionNanos);
        return collector.createProfile();
    }

    /** Returns the collector of the statistics that are outstanding, or null if none is. Call it before releaseNodes. */
    @Nullable
    ProfileCollector retainLateReports() {
        return runtime.retainCollector(attemptId, collector) ? collector : null;
    }

    /**
     * Cancels whatever still runs, without waiting. The spool stays open.
     *
     * @param requestsStatistics whether the cancelled nodes report their statistics
     */
    void releaseNodes(boolean requestsStatistics) {
        AttemptReference reference = createReference().toBuilder()
                .setRequestsStatistics(requestsStatistics)
                .build();
        reportRoute.close();
        for (Node node : nodes) {
            if (!node.isComplete && node.connection != null) {
                node.connection.send(MessageTypes.CANCEL, reference);
            }
            completeNode(node);
        }
        backups.cancelScans(reference, _ -> true);
        runtime.getHost().cancelAttempt(reference);
    }

    private void sendStart(Node node, ByteBuf payload) {
        node.sentNanos = getElapsedNanos();
        Connection connection = runtime.sendStart(node.worker, payload, environment.queryId());
        if (connection == null) {
            failNode(node, createDeathError());
            return;
        }
        node.connection = connection;
        node.registrations.add(connection.watch());
        node.registrations.add(connection.addCloseListener(
                cause -> environment.events().postEvent(() -> failNode(node, cause), true)));
    }

    private void handleReport(NodeReport report, long elapsedNanos) {
        if (report.getBackupId() != 0) {
            if (backups.recordReport(report)) {
                scans.recordReplacement(report.getNodeIndex());
                if (schedule.replaceableFragmentIds()
                        .containsAll(schedule.participants()
                                .get(report.getNodeIndex())
                                .getFragmentIds())) {
                    lateness.recordReplacement(report.getNodeIndex(), getLatenessNanos(elapsedNanos));
                }
            }
            return;
        }
        Node node = nodes.get(report.getNodeIndex());
        if (report.hasStatistics() || report.getAreScansDelivered()) {
            scans.recordDelivery(report.getNodeIndex(), elapsedNanos - pausedNanos);
        }
        if (report.hasStatistics()) {
            long arrivalNanos = elapsedNanos - report.getStatistics().getElapsedNanos();
            node.hasStatistics = true;
            cpuSamples.recordSample(report.getNodeIndex(), report.getStatistics(), true);
            runtime.getLatencies().recordLatency(node.worker.name(), arrivalNanos - node.sentNanos - pausedNanos);
            lateness.recordFinish(report.getNodeIndex(), getLatenessNanos(elapsedNanos));
        }
        if (report.getIsComplete()) {
            completeNode(node);
        }
        if (outcome == null && report.hasFailure()) {
            outcome = new Outcome(report.getFailure(), node.worker);
        } else if (outcome == null && report.getNodeIndex() == 0 && report.hasStatistics()) {
            executionNanos = elapsedNanos;
            outcome = new Outcome(null, node.worker);
        }
    }

    private static void completeNode(Node node) {
        node.isComplete = true;
        node.registrations.forEach(Registration::close);
        node.registrations.clear();
    }

    private void failNode(Node node, NyalaException cause) {
        if (outcome == null && !node.isComplete) {
            outcome = new Outcome(Failures.createFailure(Failure.Kind.NODE, node.worker.name(), cause), node.worker);
        }
    }

    private void sendProbe(int nodeIndex) {
        nodes.get(nodeIndex).probedNanos = getElapsedNanos();
        Objects.requireNonNull(nodes.get(nodeIndex).connection)
                .request(MessageTypes.PROBE, createReference(), NodeStatistics.parser(), PROBE_TIMEOUT)
                .thenAccept(statistics ->
                        environment.events().postEvent(() -> recordProgress(nodeIndex, statistics), false));
    }

    private void recordProgress(int nodeIndex, NodeStatistics statistics) {
        Node node = nodes.get(nodeIndex);
        node.answeredNanos = getElapsedNanos();
        node.silentLinkNanos = statistics.getSilentLinkNanos();
        if (node.hasStatistics) {
            return;
        }
        collector.recordSample(nodeIndex, node.sentNanos, statistics);
        cpuSamples.recordSample(nodeIndex, statistics, false);
        scans.recordAnswer(nodeIndex);
        lateness.recordProgress(nodeIndex, getLatenessNanos(getElapsedNanos()), statistics.getAreScansFinished(), (long)
                ((double) statistics.getStarvedNanos() / tailFactor));
    }

    private boolean hasRecentAnswer(Node node) {
        return getElapsedNanos() - node.answeredNanos < MAX_ANSWER_AGE_NANOS;
    }

    private long getElapsedNanos() {
        return runtime.getNanos() - startNanos;
    }

    private long getLatenessNanos(long elapsedNanos) {
        return (long) ((double) (elapsedNanos - pausedNanos) / tailFactor);
    }

    private AttemptReference createReference() {
        return AttemptReference.newBuilder().setAttemptId(attemptId).build();
    }

    private static NyalaException createDeathError() {
        return new NyalaException(SqlState.CONNECTION_FAILURE, "it is marked dead");
    }
}
