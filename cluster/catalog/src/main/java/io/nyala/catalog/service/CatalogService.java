package io.nyala.catalog.service;

import io.nyala.catalog.commit.CommitHandler;
import io.nyala.catalog.commit.ReplicaClock;
import io.nyala.catalog.context.CatalogConfig;
import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.LeaderAnnouncer;
import io.nyala.catalog.context.RecoveryMessages;
import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.catalog.recovery.ClusterEvidence;
import io.nyala.catalog.recovery.ElectionEvidence;
import io.nyala.catalog.recovery.LogVerifier;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.codec.Delta;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.proto.AdmissionRequest;
import io.nyala.metadata.proto.AdmissionResponse;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.RecoveryRequest;
import io.nyala.metadata.proto.RecoveryResponse;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.protocol.BlobServer;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.topic.Topic;
import io.nyala.topic.TopicPublisher;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles the workers' messages to a catalog replica. It follows, verifies or serves, and announces each transition to
 * every connected worker. State is confined to the control loop.
 */
public final class CatalogService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogService.class);
    private static final int FIRST_WARNING_TICK_COUNT = 20;
    private static final int WARNING_TICK_COUNT = 100;
    /** A leader that has caught up needs no report, so a repeated verification must give the witnesses time for theirs. */
    private static final int REPORT_WAIT_TICK_COUNT = 10;

    private static final String NOT_SERVING = "this catalog replica is not serving";

    private final CatalogConfig config;
    private final CatalogRuntime runtime;
    private final ControlLoop controlLoop;
    private final WorkerRegistry workers = new WorkerRegistry();
    private final TopicPublisher publisher;
    private final BlobServer blobServer;
    private final ReplicaClock clock;
    private final Registration tickTimer;
    private final LeaderAnnouncer announcer = new LeaderAnnouncer(workers);
    private @Nullable LogVerifier verifier;
    private volatile @Nullable ServingLeader leader;
    private volatile ElectionEvidence electionEvidence = ElectionEvidence.NONE;
    private volatile boolean awaitingFirstWorker;
    private volatile boolean reachingWitnesses;
    private volatile ClusterEvidence clusterEvidence = ClusterEvidence.NONE;
    private long waitTickCount;
    private int verificationDelayTickCount;

    public CatalogService(CatalogConfig config, CatalogRuntime runtime) {
        this.config = config;
        this.runtime = runtime;
        RpcTransport transport = runtime.transport();
        controlLoop = transport.getControlLoop();
        clock = new ReplicaClock(runtime);
        publisher = new TopicPublisher(transport, Topic.METADATA, runtime.store());
        publisher.setAvailable(false);
        blobServer = new BlobServer(transport, runtime.store()::getState, runtime.backgroundExecutor());
        runtime.store().setVersionListener(externalBlobs -> {
            externalBlobs.forEach(blobServer::offerBlob);
            publisher.publishChanges();
            MetadataState state = runtime.store().getState();
            controlLoop.execute(() -> handleVersion(state));
            transport
                    .getClusterIdentity()
                    .setId(runtime.store().getState().getLineage().getClusterId());
            if (state.hasFeature(Feature.CHECKSUMMED_CLUSTER_ID)) {
                transport.getClusterIdentity().upgradeFile();
            }
        });
        transport.registerHandler(MetadataMessages.REPORT_WORKER, this::handleReport);
        transport.registerHandler(MetadataMessages.READ_POSITION, this::handleRead);
        transport.registerHandler(MetadataMessages.COMMIT, message -> {
            CommitRequest request = message.parsePayload(CommitRequest.parser());
            controlLoop.execute(() -> handleCommit(message, request));
        });
        transport.registerHandler(MetadataMessages.READ_STABLE_POSITION, this::handleStableRead);
        blobServer.serveRoot(MetadataMessages.FETCH_STABLE_ROOT, this::getStableState);
        transport.registerHandler(MetadataMessages.ADMIT_COMMIT, this::handleAdmissionRequest);
        transport.registerHandler(MetadataMessages.RECOVER, this::handleRecoveryRequest);
        tickTimer = controlLoop.scheduleRepeating(WorkerRegistry.TICK_INTERVAL, this::handleTick);
    }

    public boolean isServing() {
        return leader != null;
    }

    /** Whether this replica leads a cluster that has no witnesses, and will serve once a worker reports. Thread-safe. */
    public boolean isAwaitingFirstWorker() {
        return awaitingFirstWorker;
    }

    /** Whether a majority of the witnesses reports to this replica. Thread-safe. */
    public boolean isReachingWitnesses() {
        return reachingWitnesses;
    }

    /** Whether the RecoveryRule allows an election among the replicas that are not SILENT. Thread-safe. */
    public boolean hasElectionEvidence(Map<String, RecoveryState> replicaStates) {
        return electionEvidence.findAwaitedNodes(replicaStates).isEmpty()
                || !runtime.rules().contains(FenceRule.LEADER_WAITS_FOR_EVIDENCE);
    }

    /** Thread-safe. */
    public ClusterEvidence getClusterEvidence() {
        return clusterEvidence;
    }

    /** Thread-safe. */
    public RecoveryStatus getRecoveryStatus() {
        return announcer.getAnnouncement().getRecovery();
    }

    /** Call when ReplicatedLog.getLeaderTerm may have changed, which is otherwise noticed a tick later. Thread-safe. */
    public void checkLeadership() {
        controlLoop.execute(this::followLeadership);
    }

    @Override
    public void close() {
        tickTimer.close();
        blobServer.close();
    }

    private void handleTick() {
        workers.advanceTick();
        List<String> witnessNames = runtime.store().getState().getWitnessNames();
        if (!witnessNames.isEmpty()) {
            runtime.firstStartPermit().revokePermit();
        }
        reachingWitnesses =
                witnessNames.stream().filter(workers::isResponsive).count() >= WitnessSet.getMajority(witnessNames);
        followLeadership();
        if (leader != null && leader.getStabilityMonitor().isEpochContradicted()) {
            LOG.warn("A witness has commits that the new epoch lacks; verifying the log again");
            restartRole(announcer.getAnnouncement().getTerm(), REPORT_WAIT_TICK_COUNT);
        }
        if (leader != null) {
            leader.handleTick();
            RecoveryStatus status = leader.describeWait();
            announcer.announceWitnessOutage(!status.getReason().isEmpty());
            publishRecoveryStatus(status);
            return;
        }
        advanceVerification();
        awaitingFirstWorker = verifier != null && verifier.isAwaitingFirstWorker();
        clusterEvidence = ClusterEvidence.collect(workers);
        electionEvidence = ElectionEvidence.collect(
                runtime.store().getState(),
                workers.collectReports(announcer.getAnnouncement().getAnnouncementId()),
                workers.getAbandonedNames());
        publishRecoveryStatus(verifier != null ? verifier.getStatus() : describeElection());
    }

    private RecoveryStatus describeElection() {
        if (runtime.log().hasLeader()) {
            return RecoveryStatus.getDefaultInstance();
        }
        Map<String, RecoveryState> states = runtime.log().getReplicaStates();
        List<String> silentNames = states.keySet().stream()
                .filter(name -> states.get(name) == RecoveryState.SILENT)
                .toList();
        return silentNames.size() > states.size() / 2
                ? RecoveryMessages.createMinorityStatus(silentNames)
                : RecoveryMessages.createStatus(electionEvidence.findAwaitedNodes(states), List.of());
    }

    /** Does not report the short wait of an ordinary election or cluster start. */
    private void publishRecoveryStatus(RecoveryStatus status) {
        waitTickCount = status.getReason().isEmpty() ? 0 : waitTickCount + 1;
        if (waitTickCount % WARNING_TICK_COUNT == FIRST_WARNING_TICK_COUNT
                || (waitTickCount > FIRST_WARNING_TICK_COUNT && !status.equals(getRecoveryStatus()))) {
            LOG.warn(
                    "The catalog {}: {}",
                    leader == null ? "does not serve" : "refuses sync commits",
                    status.getReason());
        }
        if (waitTickCount == 0 || waitTickCount >= FIRST_WARNING_TICK_COUNT) {
            announcer.announceRecoveryStatus(status);
        }
    }

    private void followLeadership() {
        controlLoop.checkInLoop();
        long term = runtime.log().getLeaderTerm();
        if (term != announcer.getAnnouncement().getTerm()) {
            restartRole(term, 0);
        }
    }

    /** Stops serving, and unless term is 0 starts to verify after delayTickCount ticks. */
    private void restartRole(long term, int delayTickCount) {
        verificationDelayTickCount = delayTickCount;
        controlLoop.checkInLoop();
        if (leader != null) {
            leader.stop();
        }
        if (verifier != null) {
            verifier.stop();
        }
        leader = null;
        verifier = null;
        publisher.setAvailable(false);
        workers.resetSilence();
        announcer.announceRole(term, false);
        if (term != 0) {
            LogVerifier started = new LogVerifier(
                    runtime, workers, announcer.getAnnouncement().getAnnouncementId());
            verifier = started;
            started.getVerified().thenRun(() -> {
                if (verifier == started) {
                    startServing(term);
                }
            });
            advanceVerification();
        }
    }

    private void advanceVerification() {
        if (verifier != null && workers.getTicksSinceReset() >= verificationDelayTickCount) {
            verifier.advanceVerification();
        }
    }

    private void startServing(long term) {
        controlLoop.checkInLoop();
        LOG.info(
                "Serving metadata version {} in term {}",
                runtime.store().getState().getVersion(),
                term);
        verifier = null;
        waitTickCount = 0;
        boolean hasAbandonedWitness = workers.getAbandonedNames().stream()
                .anyMatch(runtime.store().getState().getWitnesses()::includesWorker);
        workers.abandonNodes(Set.of());
        runtime.log().markCaughtUp();
        ServingLeader started = new ServingLeader(config, runtime, workers, announcer, blobServer, clock);
        if (hasAbandonedWitness) {
            started.getStabilityMonitor().acceptRecoveredState();
        }
        leader = started;
        awaitingFirstWorker = false;
        publisher.setAvailable(true);
        announcer.announceRole(term, true);
        started.start();
    }

    private void handleVersion(MetadataState state) {
        if (leader != null) {
            leader.getStabilityMonitor().handleVersion(state);
        }
    }

    private void handleReport(InboundMessage message) {
        WorkerReport report = message.parsePayload(WorkerReport.parser());
        Connection connection = message.getConnection();
        if (!workers.admitReport(connection, report)) {
            return;
        }
        WorkerRegistry.Worker previous = workers.findWorker(connection.getPeer().name());
        WorkerRegistry.Worker worker = workers.recordReport(connection, report);
        if (report.getWitnessNamesList().contains(worker.getName())) {
            publisher.prioritizeSubscriber(connection);
        }
        if (previous == null || previous.connection() != connection) {
            announcer.sendAnnouncement(worker);
        }
        if (leader != null) {
            leader.handleReport(worker, previous);
        } else {
            advanceVerification();
        }
    }

    private void handleRecoveryRequest(InboundMessage message) {
        RecoveryRequest request = message.parsePayload(RecoveryRequest.parser());
        if (request.getAbandonedNamesCount() > 0 && leader == null) {
            workers.abandonNodes(Set.copyOf(request.getAbandonedNamesList()));
        }
        List<String> awaitedWitnessNames = leader == null ? List.of() : leader.listAwaitedWitnesses();
        String obstacle = leader == null || awaitedWitnessNames.isEmpty()
                ? ""
                : leader.findOverrideObstacle().orElse("");
        if (!awaitedWitnessNames.isEmpty()
                && obstacle.isEmpty()
                && request.getPoweredOffNamesList().containsAll(awaitedWitnessNames)) {
            LOG.warn("An operator states that the witnesses {} are powered off", awaitedWitnessNames);
            workers.markPoweredOff(awaitedWitnessNames);
        }
        message.respond(RecoveryResponse.newBuilder()
                .addAllAwaitedWitnessNames(awaitedWitnessNames)
                .setOverrideObstacle(obstacle)
                .setStatus(getRecoveryStatus())
                .setServing(leader != null)
                .setVersion(workers.getConnectedWorkers()
                        .filter(_ -> leader == null && !getRecoveryStatus().getLaterFilesMissing())
                        .filter(worker ->
                                !getRecoveryStatus().getForkedNamesList().contains(worker.getName()))
                        .mapToLong(worker -> worker.report().getApplied().getVersion())
                        .reduce(runtime.store().getState().getVersion(), Math::max))
                .build());
    }

    private void handleAdmissionRequest(InboundMessage message) {
        AdmissionRequest request = message.parsePayload(AdmissionRequest.parser());
        CompletableFuture<AdmissionResponse> response =
                leader == null || request.getSizeBytes() <= Delta.MAX_INLINE_MANIFEST_BYTES
                        ? CompletableFuture.completedFuture(AdmissionResponse.getDefaultInstance())
                        : leader.getCommitHandler().admitCommit(request);
        message.respondWhenComplete(response.thenApply(
                answer -> answer.toBuilder().setReading(clock.createReading()).build()));
    }

    private void handleCommit(InboundMessage message, CommitRequest request) {
        if (leader == null) {
            message.respond(CommitHandler.createRefusal(NOT_SERVING));
        } else {
            if (request.getFollowsSilence()) {
                clock.expireDeadlines();
            }
            message.respondWhenComplete(leader.getCommitHandler()
                    .handleCommit(request)
                    .thenApplyAsync(
                            response -> {
                                if (request.getCommitId() != 0) {
                                    // The sender applies the commit before it answers its client.
                                    publisher.expediteSubscriber(message.getConnection());
                                }
                                return response.toBuilder()
                                        .setReading(clock.createReading())
                                        .build();
                            },
                            controlLoop));
        }
    }

    private void handleRead(InboundMessage message) {
        message.respondWhenComplete(
                confirmLeadership().thenApply(_ -> runtime.store().getState().getPosition()));
    }

    private void handleStableRead(InboundMessage message) {
        message.respondWhenComplete(confirmLeadership()
                .thenApplyAsync(current -> current.getStabilityMonitor().createResponse(), controlLoop));
    }

    private CompletableFuture<ServingLeader> confirmLeadership() {
        ServingLeader current = checkServing(leader);
        return runtime.log().awaitLinearizableRead().thenApply(_ -> checkServing(current));
    }

    private MetadataState getStableState() {
        MetadataState state = checkServing(leader).getStabilityMonitor().findStableState();
        if (state == null) {
            throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, "this catalog replica knows no stable version yet");
        }
        return state;
    }

    private ServingLeader checkServing(@Nullable ServingLeader expectedLeader) {
        if (expectedLeader == null || expectedLeader != leader) {
            throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, NOT_SERVING);
        }
        return expectedLeader;
    }
}
