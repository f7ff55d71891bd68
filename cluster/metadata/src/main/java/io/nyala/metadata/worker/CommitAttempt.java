package io.nyala.metadata.worker;

import com.google.protobuf.ByteString;
import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitClient;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.codec.ChangeWriter;
import io.nyala.metadata.codec.Delta;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.proto.AdmissionRequest;
import io.nyala.metadata.proto.AdmissionResponse;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one commit until it has a definite outcome or its deadline has passed. Every copy has the same commit id, so the
 * catalog applies at most one, and the deadline on the leader's clock, so none enters the log later.
 * A bulk commit first waits for its admission, which moves the deadline.
 * State is confined to the control loop.
 */
final class CommitAttempt {
    /** Large commits get more time, since the catalog first distributes their manifests. */
    private static final int BYTES_PER_EXTRA_SECOND = 512 << 10;

    private static final int MAX_COMMIT_BYTES = 30 << 20;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    /** After this time without a sign of the catalog's return, a request fails after MIN_WAIT_NANOS. */
    private static final long MAX_STALLED_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long MIN_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

    /** The time before the deadline in which a refused commit is not sent again, since a late answer would mean 40003. */
    private static final long LAST_ANSWER_NANOS = Duration.ofMillis(500).toNanos();

    /** After a longer wait in the queue of bulk commits, the time of the commit is advanced by that wait. */
    private static final long MAX_UNRECORDED_QUEUE_NANOS =
            Duration.ofSeconds(10).toNanos();

    /**
     * Under continuous writes to its objects, a commit is overtaken during every probe. The second probe therefore covers
     * this much time after its start, and each later one twice that of the previous.
     */
    private static final long FIRST_PROBE_LEASE_NANOS = Duration.ofMillis(100).toNanos();

    /** A commit that reaches the log within this time needs no probe for the barriers of other writes. */
    private static final long SEND_NANOS = Duration.ofMillis(100).toNanos();

    /** Changes that every state rejects, since no role has a negative id. */
    private static final ByteString WITHDRAWAL =
            ChangeWriter.encodeChanges(List.of(new Change.Verify(DefinitionKey.ofRoleName(""), -1)));

    private final RpcTransport transport;
    private final ControlLoop controlLoop;
    private final CatalogLink link;
    private final LocalMetadata metadata;
    private final List<? extends Change> changes;
    private final @Nullable CommitClient client;
    private final Executor encodingExecutor;
    private final Duration timeout;
    private final Set<FenceRule> rules;
    private final long startNanos;
    private final CompletableFuture<CommitResponse> result = new CompletableFuture<>();
    private CommitRequest request;
    private CatalogLink.@Nullable Leader addressedLeader;
    /** The copies that have been sent and not refused, and so may be applied. */
    private int undecidedCount;

    /** Below the version of every copy. This worker's own version may be ahead of a recovered catalog's. */
    private long baseVersion;

    private boolean wasRefused;
    private String lastObstacle;
    private long deadlineNanos;
    private long queuedNanos;
    private long connectedNanos;
    private long probeLeaseNanos;

    /** What the next probe adds to verifiedNanos. Under overload every copy is late, and would be refused for a barrier again. */
    private long barrierLeaseNanos = Duration.ofSeconds(1).toNanos();

    /** The time from which the commit counts as delayed, once SEND_NANOS have passed. */
    private long verifiedNanos;

    /** Whether the commit has waited in the queue of bulk commits since its start or its last probe. */
    private boolean hasQueued;

    /** True from the start of a probe until it has succeeded. */
    private boolean isProbePending;

    /** Set once a probe has failed. Further copies then have WITHDRAWAL in place of the changes. */
    private @Nullable Throwable probeError;

    /** The part of queuedNanos by which the time in request has been advanced. */
    private long recordedQueueNanos;

    private volatile Registration deadlineTimer = () -> {};

    CommitAttempt(
            RpcTransport transport,
            CatalogLink link,
            LocalMetadata metadata,
            CommitRequest.Builder requestBuilder,
            List<? extends Change> changes,
            @Nullable CommitClient client,
            Duration baseTimeout,
            MetadataRuntime runtime) {
        this.request =
                requestBuilder.setChanges(ChangeWriter.encodeChanges(changes)).build();
        this.client = client;
        this.connectedNanos = client == null ? 0 : client.connectedNanos();
        this.verifiedNanos = client == null ? 0 : client.startNanos();
        this.rules = runtime.rules();
        this.changes = changes;
        this.encodingExecutor = runtime.backgroundExecutor();
        this.baseVersion = request.getSenderVersion();
        this.transport = transport;
        this.controlLoop = transport.getControlLoop();
        this.link = link;
        this.metadata = metadata;
        this.lastObstacle = link.describeOutage();
        this.timeout = baseTimeout.plusSeconds(request.getChanges().size() / BYTES_PER_EXTRA_SECOND);
        this.startNanos = controlLoop.getNanos();
        this.deadlineNanos = startNanos + timeout.toNanos();
    }

    CompletableFuture<CommitResponse> start() {
        if (request.getChanges().size() > MAX_COMMIT_BYTES) {
            return CompletableFuture.failedFuture(new NyalaException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the commit has %d bytes of metadata, but the limit is %d"
                                    .formatted(request.getChanges().size(), MAX_COMMIT_BYTES))
                    .withHint("Commit fewer files at a time."));
        }
        deadlineTimer = controlLoop.schedule(timeout, this::giveUp);
        List<Registration> registrations = List.of(
                link.addLeaderListener(this::sendRequest),
                controlLoop.scheduleRepeating(RETRY_DELAY, this::sendRequest),
                () -> deadlineTimer.close());
        result.whenComplete((_, _) -> registrations.forEach(Registration::close));
        controlLoop.execute(this::sendRequest);
        return result;
    }

    private void sendRequest() {
        CatalogLink.Leader leader = link.findLeader();
        if (leader == null) {
            lastObstacle = link.describeOutage();
            if (undecidedCount == 0
                    && link.getStalledNanos() > MAX_STALLED_NANOS
                    && controlLoop.getNanos() - startNanos > MIN_WAIT_NANOS) {
                giveUp();
            }
            return;
        }
        if (result.isDone()
                || isProbePending
                || leader == addressedLeader
                || !leader.connection().isOpen()) {
            return;
        }
        if (wasRefused && undecidedCount == 0 && deadlineNanos - controlLoop.getNanos() < LAST_ANSWER_NANOS) {
            giveUp();
            return;
        }
        Optional<String> featureLevelError = metadata.findFeatureLevelError();
        if (featureLevelError.isPresent()) {
            lastObstacle = featureLevelError.get();
            return;
        }
        addressedLeader = leader;
        if (request.getChanges().size() > Delta.MAX_INLINE_MANIFEST_BYTES) {
            requestAdmission(leader);
        } else if (request.getCommitId() == 0) {
            sendCommit(leader, null);
        } else {
            link.findRecentReading(leader)
                    .ifPresentOrElse(reading -> sendCommit(leader, reading), () -> requestAdmission(leader));
        }
    }

    private void requestAdmission(CatalogLink.Leader leader) {
        long requestNanos = controlLoop.getNanos();
        lastObstacle = "the catalog replica " + leader.address() + " has not answered";
        AdmissionRequest admission = AdmissionRequest.newBuilder()
                .setCommitId(request.getCommitId())
                .setSizeBytes(request.getChanges().size())
                .build();
        leader.connection()
                .request(MetadataMessages.ADMIT_COMMIT, admission, AdmissionResponse.parser(), timeout)
                .whenCompleteAsync(
                        (response, error) -> {
                            if (result.isDone() || addressedLeader != leader) {
                                return;
                            } else if (error != null) {
                                addressedLeader = null;
                                lastObstacle = NyalaException.from(error).getMessage();
                            } else if (response.getQueued()) {
                                hasQueued = true;
                                extendDeadline(controlLoop.getNanos() - requestNanos);
                                requestAdmission(leader);
                            } else if (undecidedCount == 0
                                    && queuedNanos - recordedQueueNanos > MAX_UNRECORDED_QUEUE_NANOS) {
                                advanceTime(leader);
                            } else if (hasQueued && client != null) {
                                // A refusal would lose the admission.
                                addressedLeader = null;
                                probeClient(client);
                            } else {
                                sendCommit(leader, link.recordReading(leader, response.getReading()));
                            }
                        },
                        controlLoop);
    }

    /** A commit that enters the log long after its time looks like one from a wrong clock. The admission is kept. */
    private void advanceTime(CatalogLink.Leader leader) {
        recordedQueueNanos = queuedNanos;
        long delayMicros = TimeUnit.NANOSECONDS.toMicros(queuedNanos);
        CompletableFuture.supplyAsync(() -> encodeDelayedChanges(delayMicros), encodingExecutor)
                .whenCompleteAsync(
                        (encodedChanges, error) -> {
                            if (error == null && undecidedCount == 0 && probeError == null) {
                                request = request.toBuilder()
                                        .setChanges(encodedChanges)
                                        .build();
                            }
                            if (!result.isDone() && addressedLeader == leader) {
                                requestAdmission(leader);
                            }
                        },
                        controlLoop);
    }

    private ByteString encodeDelayedChanges(long delayMicros) {
        return ChangeWriter.encodeChanges(changes.stream()
                .map(change -> change instanceof Change.RecordTime(long timeMicros)
                        ? new Change.RecordTime(timeMicros + delayMicros)
                        : change)
                .toList());
    }

    private void extendDeadline(long extensionNanos) {
        queuedNanos += extensionNanos;
        deadlineNanos += extensionNanos;
        deadlineTimer.close();
        deadlineTimer = controlLoop.schedule(Duration.ofNanos(deadlineNanos - controlLoop.getNanos()), this::giveUp);
    }

    private void sendCommit(CatalogLink.Leader leader, @Nullable LeaderReading reading) {
        CommitRequest.Builder builder = request.toBuilder();
        if (reading != null) {
            baseVersion = Math.min(baseVersion, reading.reading().getVersion());
            builder.setDeadline(reading.convertTime(deadlineNanos));
            if (client != null && probeError == null) {
                builder.setClientOrder(client.order().toBuilder()
                        .setConnectedNanos(reading.convertTime(connectedNanos).getNanos())
                        .setBarrierNanos(
                                reading.convertTime(computeBarrierNanos()).getNanos()));
            }
        }
        CommitRequest copy = builder.setSenderVersion(baseVersion)
                .setRetry(undecidedCount > 0)
                .setFollowsSilence(request.getIsBarrier() && link.hasBeenSilent(leader))
                .build();
        undecidedCount++;
        Connection connection = Lane.selectBySize(request.getChanges().size()) == Lane.BULK
                ? transport.getConnection(leader.address(), Lane.BULK)
                : leader.connection();
        connection
                .request(MetadataMessages.COMMIT, copy, CommitResponse.parser(), timeout)
                .whenCompleteAsync((response, error) -> handleResponse(leader, copy, response, error), controlLoop);
    }

    /** Returns the time from which a barrier makes the catalog ask for a probe. A bulk commit is staged before it is logged. */
    private long computeBarrierNanos() {
        int sizeBytes = request.getChanges().size();
        long stagingSeconds = sizeBytes > Delta.MAX_INLINE_MANIFEST_BYTES ? 1 + sizeBytes / BYTES_PER_EXTRA_SECOND : 0;
        long sendEndNanos = verifiedNanos + SEND_NANOS + TimeUnit.SECONDS.toNanos(stagingSeconds);
        return sendEndNanos - connectedNanos > 0 ? sendEndNanos : connectedNanos;
    }

    private void handleResponse(
            CatalogLink.Leader leader, CommitRequest copy, CommitResponse response, @Nullable Throwable error) {
        if (addressedLeader == leader) {
            addressedLeader = null;
        }
        if (error != null) {
            lastObstacle = NyalaException.from(error).getMessage();
            return;
        }
        if (response.hasReading()) {
            link.recordReading(leader, response.getReading());
        }
        if (response.getOutcome() == CommitResponse.Outcome.OUTCOME_REFUSED
                || (response.getOutcome() == CommitResponse.Outcome.OUTCOME_REJECTED && !decidesAllCopies(copy))) {
            undecidedCount--;
            wasRefused = true;
            lastObstacle = response.getMessage();
            if (probeError != null) {
                failIfDecided(probeError);
            } else if (response.getIsOvertaken() && client != null && !isProbePending && !result.isDone()) {
                probeClient(client);
            }
        } else if (response.getOutcome() == CommitResponse.Outcome.OUTCOME_REJECTED) {
            NyalaException rejection = new NyalaException(
                            SqlState.fromCode(response.getSqlState()), response.getMessage())
                    .withHint(response.getHint().isEmpty() ? null : response.getHint());
            result.completeExceptionally(
                    probeError == null || rejection.hasKind(ErrorKind.UNKNOWN_OUTCOME) ? rejection : probeError);
        } else {
            if (copy.getFollowsSilence()) {
                link.clearSilence(leader);
            }
            result.complete(response);
        }
    }

    private void probeClient(CommitClient probedClient) {
        long probeStartNanos = controlLoop.getNanos();
        isProbePending = true;
        probedClient
                .prober()
                .get()
                .whenCompleteAsync(
                        (_, error) -> {
                            if (error == null) {
                                verifiedNanos = controlLoop.getNanos() + barrierLeaseNanos;
                                barrierLeaseNanos *= 2;
                                hasQueued = false;
                                connectedNanos = probeStartNanos + probeLeaseNanos;
                                probeLeaseNanos = Math.max(FIRST_PROBE_LEASE_NANOS, 2 * probeLeaseNanos);
                            } else {
                                withdrawCommit(error);
                            }
                            isProbePending = false;
                            sendRequest();
                        },
                        controlLoop);
    }

    /** The catalog answers a retry with WITHDRAWAL as applied if it has applied an earlier copy, and otherwise rejects all copies. */
    private void withdrawCommit(Throwable error) {
        probeError = error;
        hasQueued = false;
        request = request.toBuilder().setChanges(WITHDRAWAL).build();
        failIfDecided(error);
    }

    private void failIfDecided(Throwable error) {
        if (undecidedCount == 0) {
            result.completeExceptionally(error);
        }
    }

    /** The catalog records the rejection of a retry, and then rejects every other copy too. */
    private boolean decidesAllCopies(CommitRequest rejectedCopy) {
        return rejectedCopy.getRetry() || undecidedCount == 1 || !rules.contains(FenceRule.REJECTION_COVERS_ALL_COPIES);
    }

    private void giveUp() {
        controlLoop.checkInLoop();
        if (undecidedCount == 0 || request.getCommitId() == 0) {
            result.completeExceptionally(new NyalaException(
                            SqlState.CANNOT_CONNECT_NOW, "cannot change data or metadata now: " + lastObstacle)
                    .withHint("Nothing was changed."));
        } else {
            result.completeExceptionally(
                    new NyalaException(
                                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                    "the commit was sent, but was not confirmed within " + timeout.toSeconds()
                                            + " s, so it may or may not take effect")
                            .withHint(
                                    "Repeat the transaction under the same load_label. Without a label, check the data only after a later write has succeeded: until then the commit can still take effect."));
        }
    }
}
