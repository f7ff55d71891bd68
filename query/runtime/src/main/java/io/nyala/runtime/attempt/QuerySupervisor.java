package io.nyala.runtime.attempt;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipService;
import io.nyala.health.WorkerInfo;
import io.nyala.rpc.NodeIdentity;
import io.nyala.runtime.admission.LoadMeter;
import io.nyala.runtime.attempt.Attempt.Outcome;
import io.nyala.runtime.history.AttemptProfile;
import io.nyala.runtime.history.ProfileCollector;
import io.nyala.runtime.schedule.Exclusions;
import io.nyala.runtime.schedule.FragmentScheduler;
import io.nyala.runtime.schedule.Schedule;
import io.nyala.worker.Failures;
import io.nyala.worker.proto.Failure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine that runs whole attempts of one query until one succeeds. A failed attempt is replaced by one that
 * avoids the fault; a late one is joined by one without the late nodes, and the first to finish wins. It has no thread:
 * its owner runs the events of the environment's queue, and calls pollOutcome after them and at least every getTickNanos.
 */
public final class QuerySupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(QuerySupervisor.class);
    /** No node is late sooner, so most short queries end without a tick. */
    private static final long FIRST_TICK_NANOS = 15_000_000;

    private static final long MIN_TICK_NANOS = 5_000_000;
    private static final long MAX_TICK_NANOS = 40_000_000;

    /** The least mean interval between the ticks of all queries on one processor. Ticks would otherwise prolong a backlog. */
    private static final double SHARED_TICK_NANOS = 5e6;
    /** Workers that fail together, such as a rack, are not found at the same moment, and each would cost an attempt. */
    private static final long REPEATED_FAILURE_DELAY_NANOS = 1_000_000_000;

    private static final long REPEATED_SILENCE_NANOS = 10_000_000_000L;

    /** The late ticks of a busy worker must not add up to an extension of the FaultDeadline. */
    private static final long MIN_PAUSE_NANOS = 500_000_000;

    private static final long PROFILE_WAIT_NANOS = 500_000_000;
    private static final double MAX_HEDGING_TAIL_FACTOR = 4;

    /** How many attempts that met a damaged replica or a stopping worker do not count toward max_query_attempts. */
    private static final int MAX_EXEMPT_ATTEMPT_COUNT = 100;

    /** Receives each attempt that has failed, lost or been cancelled. Its nodes then send their final statistics to collector. */
    @FunctionalInterface
    public interface DiscardListener {
        /** @param isSampled whether pollProgress has been returning the samples of this attempt */
        void recordDiscardedAttempt(ProfileCollector collector, boolean isSampled);
    }

    private record PendingRetry(long dueNanos, NyalaException cause) {}

    private final AttemptRuntime runtime;
    private final QueryEnvironment environment;
    private final QueryRequest request;
    private final boolean isWrite;
    private final boolean allowsRepeatedWork;
    private final Exclusions exclusions = new Exclusions();
    private final FaultDeadline faultDeadline;
    private final List<Attempt> attempts = new ArrayList<>(2);
    /** A set that includes merely busy workers can leave a file without a replica, so each set gets one try. */
    private final Set<List<String>> triedLateNames = new HashSet<>();

    private @Nullable PendingRetry pendingRetry;
    private @Nullable Attempt winner;
    private @Nullable Failure finalFailure;
    private long profileDeadlineNanos;
    private boolean isHedgingDisabled;
    private int attemptCount;
    private int exemptAttemptCount;
    private int nodeCount;
    private DiscardListener discardListener = (_, _) -> {};
    private long lastSilenceNanos;
    /** The workers that still answered while the connection of lastSilenceNanos was silent. */
    private List<String> responsiveNames = List.of();

    private long lastStartNanos;
    private long lastPollNanos;
    private long minTickNanos = MIN_TICK_NANOS;

    public QuerySupervisor(AttemptRuntime runtime, QueryEnvironment environment, QueryRequest request) {
        this.runtime = runtime;
        this.environment = environment;
        this.request = request;
        this.isWrite = request.isWrite();
        this.allowsRepeatedWork = request.allowsRepeatedWork();
        this.lastSilenceNanos = runtime.getNanos() - REPEATED_SILENCE_NANOS;
        faultDeadline = environment.faultDeadline();
        environment.suspectNames().forEach(exclusions::avoidWorker);
    }

    /** Returns a placement that avoids the faults seen so far, or throws CANNOT_CONNECT_NOW if there is none. */
    public Schedule createSchedule() {
        return FragmentScheduler.createSchedule(
                request.query().plan(),
                request::getScheduledFiles,
                runtime.createSchedulingInput(request, exclusions, environment.random()));
    }

    /** Starts no attempt beside a running one. Backup scans and retries remain. */
    void disableHedging() {
        isHedgingDisabled = true;
    }

    /** Starts the first attempt. */
    public void startQuery(Schedule schedule) {
        runtime.getHedgeBudget().recordWork(1);
        faultDeadline.startQuery(runtime.getNanos());
        startAttempt(schedule);
    }

    /** Acts on the events and the time so far. Returns null while the query runs. Throws if no retry can start. */
    public @Nullable QueryOutcome pollOutcome() {
        long nowNanos = runtime.getNanos();
        long pausedNanos = nowNanos - lastPollNanos - getTickNanos() * 2;
        if (pausedNanos > 0) {
            attempts.forEach(attempt -> attempt.recordPause(pausedNanos));
            faultDeadline.recordPause(pausedNanos > MIN_PAUSE_NANOS ? pausedNanos : 0);
        }
        lastPollNanos = nowNanos;
        minTickNanos = Math.clamp(
                (long) (SHARED_TICK_NANOS * runtime.getAttemptsPerProcessor()), MIN_TICK_NANOS, MAX_TICK_NANOS);
        if (pendingRetry != null && nowNanos - pendingRetry.dueNanos() >= 0) {
            NyalaException cause = pendingRetry.cause();
            pendingRetry = null;
            startRetry(cause);
        }
        handleOutcomes();
        if (finalFailure != null) {
            return QueryOutcome.ofFailure(finalFailure);
        }
        if (winner != null) {
            boolean awaitsProfile =
                    request.options().isProfiled() && !winner.hasAllStatistics() && nowNanos - profileDeadlineNanos < 0;
            return awaitsProfile ? null : new QueryOutcome.Succeeded(takeResult(winner));
        }
        faultDeadline.checkAttempts(attempts, nowNanos);
        if (!attempts.isEmpty() && allowsRepeatedWork) {
            attempts.forEach(attempt -> attempt.startDueBackups(exclusions));
            hedgeIfLate(attempts.getLast());
        }
        return null;
    }

    /** Returns a new sample of the oldest running attempt when one is due. */
    public Optional<AttemptProfile> pollProgress() {
        return attempts.isEmpty() ? Optional.empty() : attempts.getFirst().pollProgress();
    }

    /** Returns the longest delay until the next call of pollOutcome. */
    public long getTickNanos() {
        if (!allowsRepeatedWork || attempts.isEmpty()) {
            return MAX_TICK_NANOS;
        }
        long ageNanos = lastPollNanos - lastStartNanos;
        return Math.clamp(Math.max(FIRST_TICK_NANOS - ageNanos, ageNanos / 16), minTickNanos, MAX_TICK_NANOS);
    }

    public int getAttemptCount() {
        return attemptCount;
    }

    public void setDiscardListener(DiscardListener listener) {
        discardListener = listener;
    }

    /** Returns the number of nodes in the latest attempt. */
    public int getNodeCount() {
        return nodeCount;
    }

    /** Cancels every attempt whose result has not been taken. */
    @Override
    public void close() {
        List.copyOf(attempts).forEach(this::discardAttempt);
    }

    private void handleOutcomes() {
        int index = 0;
        while (winner == null && index < attempts.size()) {
            Attempt attempt = attempts.get(index++);
            Outcome outcome = attempt.getOutcome();
            if (outcome != null && outcome.failure() == null) {
                winner = attempt;
                profileDeadlineNanos = runtime.getNanos() + PROFILE_WAIT_NANOS;
            } else if (outcome != null) {
                discardAttempt(attempt);
                handleFailure(Objects.requireNonNull(outcome.failure()), outcome.reporter(), attempt);
                index = 0;
            }
        }
    }

    /** No failure ends the query while another attempt runs: a lack of memory, for one, may concern only this attempt. */
    private void handleFailure(Failure failure, WorkerInfo reporter, Attempt attempt) {
        NyalaException error = Failures.createException(failure);
        if (failure.getKind() != Failure.Kind.STATEMENT) {
            LOG.info("An attempt of query {} failed: {}", environment.queryId(), error.getMessage());
            excludeFault(failure, reporter);
        } else if (error.hasKind(ErrorKind.BUG)) {
            LOG.error(
                    "Query {} failed on {}, whose log has the stack trace: {}",
                    environment.queryId(),
                    failure.getWorkerName(),
                    error.getMessage());
        }
        if (!attempts.isEmpty()) {
            return;
        }
        // Each such failure excludes another replica, and an attempt stops at its first one.
        boolean isDamagedReplica = failure.getKind() == Failure.Kind.REPLICA && error.hasKind(ErrorKind.CORRUPTION);
        if ((isDamagedReplica || isCausedByDraining(failure))
                && request.options().maxAttemptCount() > 1
                && exemptAttemptCount < MAX_EXEMPT_ATTEMPT_COUNT) {
            exemptAttemptCount++;
        }
        boolean isTooLate = recordFault(failure, error, attempt);
        if (failure.getKind() == Failure.Kind.STATEMENT
                || isTooLate
                || attemptCount - exemptAttemptCount >= request.options().maxAttemptCount()
                || isPartitioned(failure)) {
            finalFailure = failure;
            return;
        }
        if (failure.getAfterSilence()) {
            lastSilenceNanos = runtime.getNanos();
            responsiveNames = attempt.listResponsiveNames();
            faultDeadline.addResponsiveNames(responsiveNames);
        }
        if (failure.getKind() != Failure.Kind.REPLICA && attemptCount > 1) {
            pendingRetry = new PendingRetry(runtime.getNanos() + REPEATED_FAILURE_DELAY_NANOS, error);
        } else {
            startRetry(error);
        }
    }

    /** Returns whether it is too late for a retry. */
    private boolean recordFault(Failure failure, NyalaException error, Attempt attempt) {
        if (failure.getKind() == Failure.Kind.LINK
                && failure.getAfterSilence()
                && attempt.listResponsiveNames().contains(failure.getWorkerName())) {
            return faultDeadline.recordSilentLink(error, runtime.getNanos());
        }
        return (failure.getKind() == Failure.Kind.NODE || failure.getKind() == Failure.Kind.LINK)
                && !isCausedByDraining(failure)
                && faultDeadline.recordFailure(attempt, failure.getWorkerName(), error, runtime.getNanos());
    }

    private boolean isCausedByDraining(Failure failure) {
        WorkerInfo worker = runtime.getMembership().getView().findWorker(failure.getWorkerName());
        return worker != null && worker.draining() && !worker.name().equals(getLocalName());
    }

    private void startRetry(NyalaException cause) {
        try {
            startAttempt(createSchedule());
        } catch (NyalaException retryError) {
            // A file counts as corrupt only if none of its other holders is merely down.
            SqlState state = cause.hasKind(ErrorKind.CORRUPTION) ? retryError.getSqlState() : cause.getSqlState();
            throw new NyalaException(state, cause.getMessage() + "; cannot retry: " + retryError.getMessage(), cause);
        }
    }

    /**
     * Whether failure suggests that the coordinator itself is partitioned: its own write reached no replica target, or it is
     * the second silent connection within REPEATED_SILENCE_NANOS. A third silence would exceed the 15 s of promise P4.
     * The silence of a worker that answered during the first one is a new fault, which has its own 15 s.
     */
    private boolean isPartitioned(Failure failure) {
        boolean isNodeFailure = failure.getKind() == Failure.Kind.NODE;
        boolean isSameFault = runtime.getNanos() - lastSilenceNanos < REPEATED_SILENCE_NANOS
                && !(isNodeFailure && responsiveNames.contains(failure.getWorkerName()));
        return failure.getAfterSilence()
                && (isSameFault || (isNodeFailure && failure.getWorkerName().equals(getLocalName())));
    }

    private void excludeFault(Failure failure, WorkerInfo reporter) {
        if (failure.getAfterSilence()) {
            environment.suspectNames().add(reporter.name());
            if (failure.getKind() != Failure.Kind.REPLICA) {
                environment.suspectNames().add(failure.getWorkerName());
            }
            environment.suspectNames().remove(getLocalName());
        }
        if (failure.getKind() == Failure.Kind.REPLICA) {
            exclusions.excludeReplica(failure.getWorkerName(), failure.getFileId());
            if (Failures.createException(failure).hasKind(ErrorKind.CORRUPTION)) {
                exclusions.markDamaged(failure.getWorkerName(), failure.getFileId());
            }
            // A worker that has lost one file has often lost more.
            exclusions.avoidWorker(failure.getWorkerName());
            if (failure.getAfterSilence()) {
                // The reader has tried every replica, so its own connections are the likelier fault.
                exclusions.avoidWorker(reporter.name());
            }
            return;
        }
        // Either end of a broken link may be at fault. One is excluded, so they are not paired again; both are avoided.
        exclusions.avoidWorker(failure.getWorkerName());
        exclusions.avoidWorker(reporter.name());
        boolean isReceiverAtFault = failure.getKind() == Failure.Kind.LINK
                && !failure.getWorkerName().equals(getLocalName());
        WorkerInfo faulty =
                isReceiverAtFault ? runtime.getMembership().getView().findWorker(failure.getWorkerName()) : reporter;
        if (faulty != null && !faulty.name().equals(getLocalName())) {
            exclusions.excludeNode(new NodeIdentity(faulty.name(), faulty.incarnation()));
        }
    }

    private void hedgeIfLate(Attempt attempt) {
        if (isHedgingDisabled || !hasAttemptForHedge()) {
            return;
        }
        LatenessDetector.LateNodes lateNodes = attempt.checkLateness();
        if (lateNodes.nodeIndexes().isEmpty()) {
            return;
        }
        List<String> names = lateNodes.nodeIndexes().stream()
                .map(nodeIndex -> attempt.getWorker(nodeIndex).name())
                .toList();
        MembershipService membership = runtime.getMembership();
        boolean isExplainedByLoad = runtime.getTailFactor() > MAX_HEDGING_TAIL_FACTOR
                && names.stream().noneMatch(runtime::isFlagged);
        if (isExplainedByLoad || LoadMeter.isClusterSaturated(membership.getView()) || !triedLateNames.add(names)) {
            return;
        }
        names.forEach(exclusions::avoidWorker);
        exclusions.avoidCommonRack(names, membership.getView());
        lateNodes.nodeIndexes().forEach(nodeIndex -> membership.checkLatePeer(attempt.getWorker(nodeIndex)));
        if (lateNodes.isConfirmed()) {
            // Load hints already steer work from a busy worker. Idling it would overload the holders of its other
            // replicas.
            names.stream()
                    .filter(name -> !LoadMeter.isWorkerBusy(membership.getView(), name))
                    .forEach(membership::reportSlowNode);
        }
        Schedule schedule;
        try {
            schedule = createSchedule();
        } catch (NyalaException e) {
            LOG.debug("Query {} cannot be hedged", environment.queryId(), e);
            return;
        }
        if (names.stream().noneMatch(schedule::dependsOnWorker)
                && runtime.getHedgeBudget().acquireTokens(1)) {
            LOG.info("Query {} starts another attempt without the late workers {}", environment.queryId(), names);
            startAttempt(schedule);
        }
    }

    /** Of three or more attempts the last is kept for a failure: with many frozen workers, every hedge may meet one. */
    private boolean hasAttemptForHedge() {
        int maxAttemptCount = request.options().maxAttemptCount();
        return attemptCount < (maxAttemptCount > 2 ? maxAttemptCount - 1 : maxAttemptCount);
    }

    /** Each attempt of a write has its own write id, so the files of a failed one can never be committed. */
    private void startAttempt(Schedule schedule) {
        long writeId = isWrite ? request.writeOpener().getAsLong() : 0;
        Attempt attempt = new Attempt(runtime, environment, request, schedule, writeId);
        attempts.add(attempt);
        attemptCount++;
        nodeCount = schedule.participants().size();
        attempt.dispatchFragments();
        lastStartNanos = runtime.getNanos();
        lastPollNanos = lastStartNanos;
    }

    private QueryResult takeResult(Attempt attempt) {
        faultDeadline.recordAnswers(List.of(attempt));
        attempts.remove(attempt);
        ProfileCollector lateReports = attempt.retainLateReports();
        attempt.releaseNodes(lateReports != null);
        return new QueryResult(attempt.getSpool(), attempt.getWriteId(), attempt.getProfile(), lateReports);
    }

    private void discardAttempt(Attempt attempt) {
        discardListener.recordDiscardedAttempt(attempt.getCollector(), attempts.indexOf(attempt) == 0);
        attempts.remove(attempt);
        attempt.releaseNodes(attempt.retainLateReports() != null);
        attempt.getSpool().close();
        if (attempt.getWriteId() != 0) {
            environment.writeAborter().accept(attempt.getWriteId());
        }
    }

    private String getLocalName() {
        return runtime.getMembership().getLocalWorker().name();
    }
}
