package io.nyala.metadata.worker;

import io.netty.buffer.Unpooled;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.proto.LeaderAnnouncement;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.proto.ReplicaReading;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's connections to all catalog replicas. A new leader announces itself on them, so a failover needs no search
 * and no timeout of the connection to the old leader. State is confined to the control loop.
 */
final class CatalogLink implements AutoCloseable {
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(300);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
    private static final long DISCOVERY_NANOS = Duration.ofSeconds(3).toNanos();

    /** The leader notices a silent witness this long after its last report. */
    private static final long WITNESS_DETECTION_NANOS = Duration.ofSeconds(3).toNanos();

    /** A connection to a healthy leader is silent for less between two pings. */
    private static final long MIN_OUTAGE_SILENCE_NANOS = Duration.ofMillis(1500).toNanos();

    /** A leader steps down at most this long after it has lost the other replicas. */
    private static final long STEP_DOWN_NANOS = Duration.ofMillis(2500).toNanos();

    private final RpcTransport transport;
    private final ControlLoop controlLoop;
    private final List<Endpoint> endpoints;
    private final Supplier<WorkerReport.Builder> reportSource;
    private final WitnessStatus status;
    private final List<Runnable> leaderListeners = new CopyOnWriteArrayList<>();
    private volatile @Nullable Leader leader;
    private volatile boolean leaderProvisional;
    private volatile long outageStartNanos;
    /** The last time at which the leader changed, or a replica answered on a new connection or began to lead. */
    private volatile long progressNanos;

    /** Null while a leader serves that has its witnesses. */
    private volatile @Nullable Long commitOutageStartNanos;

    private volatile RecoveryStatus recoveryStatus = RecoveryStatus.getDefaultInstance();
    /** The replicas that have been silent, and have answered no barrier since. */
    private final Set<NodeAddress> silentAddresses = new HashSet<>();

    private @Nullable LeaderReading lastReading;
    private Registration reportTimer = () -> {};
    private volatile boolean closed;

    /** The catalog replica that serves, and the connection on which it said so. */
    record Leader(NodeAddress address, Connection connection, long announcementId) {}

    private static final class Endpoint {
        final NodeAddress address;

        @Nullable
        Connection connection;

        /** Whether the replica has answered on connection. */
        boolean hasAnnounced;

        LeaderAnnouncement announcement = LeaderAnnouncement.getDefaultInstance();

        @Nullable
        ConnectionClosedException lastFailure;

        Endpoint(NodeAddress address) {
            this.address = address;
        }
    }

    CatalogLink(
            RpcTransport transport,
            List<NodeAddress> addresses,
            Supplier<WorkerReport.Builder> reportSource,
            WitnessStatus status) {
        this.status = status;
        this.transport = transport;
        this.controlLoop = transport.getControlLoop();
        this.endpoints = addresses.stream().map(Endpoint::new).toList();
        this.reportSource = reportSource;
        this.outageStartNanos = controlLoop.getNanos();
        this.progressNanos = outageStartNanos;
    }

    void start() {
        transport.registerHandler(MetadataMessages.ANNOUNCE_LEADER, this::handleAnnouncement);
        controlLoop.execute(() -> endpoints.forEach(this::connect));
        reportTimer = controlLoop.scheduleRepeating(REPORT_INTERVAL, this::sendReports);
    }

    /** Calls listener on the control loop after findLeader has changed. */
    Registration addLeaderListener(Runnable listener) {
        leaderListeners.add(listener);
        return () -> leaderListeners.remove(listener);
    }

    @Nullable
    Leader findLeader() {
        return leader;
    }

    /** Call on the control loop as soon as reading has arrived from sender. */
    LeaderReading recordReading(Leader sender, ReplicaReading reading) {
        controlLoop.checkInLoop();
        lastReading = new LeaderReading(sender, reading, controlLoop.getNanos());
        return lastReading;
    }

    /** Call on the control loop. */
    Optional<LeaderReading> findRecentReading(Leader sender) {
        return Optional.ofNullable(lastReading).filter(reading -> reading.isRecent(sender, controlLoop.getNanos()));
    }

    /** Whether the clock of replica may have stopped since its last barrier, as in a suspended machine. Call on the control loop. */
    boolean hasBeenSilent(Leader replica) {
        return silentAddresses.contains(replica.address());
    }

    /** Call on the control loop once replica has answered a request with follows_silence. */
    void clearSilence(Leader replica) {
        silentAddresses.remove(replica.address());
    }

    /** Whether no leader serves, or it may still adopt a commit that its history lacks. */
    boolean isLeaderProvisional() {
        return leaderProvisional;
    }

    /** Returns for how long no replica has served, returned or won an election, or 0 if one serves. */
    long getStalledNanos() {
        return leader != null ? 0 : controlLoop.getNanos() - progressNanos;
    }

    /** See MetadataService.getCommitOutageNanos. */
    long getCommitOutageNanos() {
        Long startNanos = commitOutageStartNanos;
        Leader current = leader;
        long silentNanos = current == null ? 0 : current.connection().getSilentNanos();
        return Math.max(
                startNanos == null ? 0 : controlLoop.getNanos() - startNanos,
                silentNanos < MIN_OUTAGE_SILENCE_NANOS ? 0 : silentNanos);
    }

    List<NodeAddress> listAddresses() {
        return endpoints.stream().map(endpoint -> endpoint.address).toList();
    }

    /** Returns what the reachable catalog replicas wait for. Its reason is empty if they do not wait. */
    RecoveryStatus getRecoveryStatus() {
        return recoveryStatus;
    }

    String describeOutage() {
        String reason = recoveryStatus.getReason();
        return "the catalog service is unavailable" + (reason.isEmpty() ? "" : ": " + reason);
    }

    /** Returns the refusal if a majority of the catalog replicas is of another cluster. Call on the control loop. */
    Optional<String> findClusterMismatch() {
        controlLoop.checkInLoop();
        List<ConnectionClosedException> refusals = endpoints.stream()
                .flatMap(endpoint -> Stream.ofNullable(endpoint.lastFailure))
                .filter(failure -> failure.getReason() == ConnectionClosedException.Reason.OTHER_CLUSTER)
                .toList();
        return refusals.size() > endpoints.size() / 2
                ? Optional.of(refusals.getFirst().getMessage())
                : Optional.empty();
    }

    private boolean mayReachLeader() {
        return leader != null || controlLoop.getNanos() - outageStartNanos < DISCOVERY_NANOS;
    }

    /** Reports to the leader, or to every replica while none serves. Call on the control loop. */
    void sendReports() {
        controlLoop.checkInLoop();
        for (Endpoint endpoint : endpoints) {
            if (leader == null || endpoint.announcement.getLeading()) {
                sendReport(endpoint);
            }
        }
    }

    /** Makes a linearizable read, and waits for a leader first if an election may be in progress. */
    CompletableFuture<Map.Entry<NodeAddress, LogPosition>> readPosition() {
        Leader current = leader;
        if (current != null) {
            return current.connection()
                    .request(
                            MetadataMessages.READ_POSITION,
                            Unpooled.EMPTY_BUFFER,
                            payload -> Map.entry(current.address(), Payloads.parse(LogPosition.parser(), payload)),
                            READ_TIMEOUT);
        }
        if (!mayReachLeader()) {
            return CompletableFuture.failedFuture(new NyalaException(SqlState.CANNOT_CONNECT_NOW, describeOutage()));
        }
        CompletableFuture<Void> delay = new CompletableFuture<>();
        controlLoop.schedule(Duration.ofMillis(50), () -> delay.complete(null));
        return delay.thenCompose(_ -> readPosition());
    }

    @Override
    public void close() {
        closed = true;
        reportTimer.close();
    }

    private void connect(Endpoint endpoint) {
        if (closed) {
            return;
        }
        Connection connection = transport.getConnection(endpoint.address, Lane.CONTROL);
        endpoint.connection = connection;
        sendReport(endpoint);
        Registration watch = connection.watch();
        connection.addCloseListener(failure -> {
            endpoint.lastFailure = failure;
            if (failure.getReason() == ConnectionClosedException.Reason.SILENCE) {
                silentAddresses.add(endpoint.address);
            }
            watch.close();
            endpoint.connection = null;
            endpoint.hasAnnounced = false;
            endpoint.announcement = LeaderAnnouncement.getDefaultInstance();
            updateLeader();
            controlLoop.schedule(
                    leader == null && mayReachLeader() ? RECONNECT_DELAY : REPORT_INTERVAL, () -> connect(endpoint));
        });
    }

    private void sendReport(Endpoint endpoint) {
        if (endpoint.connection != null) {
            endpoint.connection.send(
                    MetadataMessages.REPORT_WORKER,
                    reportSource
                            .get()
                            .setAnnouncementId(endpoint.announcement.getAnnouncementId())
                            .setReportRound(endpoint.announcement.getReportRound())
                            .build());
        }
    }

    private void handleAnnouncement(InboundMessage message) {
        for (Endpoint endpoint : endpoints) {
            if (endpoint.connection == message.getConnection()) {
                LeaderAnnouncement announcement = message.parsePayload(LeaderAnnouncement.parser());
                if (announcement.getLeading()
                        && !announcement.getServing()
                        && announcement.getAnnouncementId() != endpoint.announcement.getAnnouncementId()) {
                    status.recordRecoveryAnswer();
                }
                status.stablePositions.recordPosition(announcement.getStable());
                status.pollResponder.handleAnnouncement();
                LeaderAnnouncement previous = endpoint.announcement;
                if (!endpoint.hasAnnounced || announcement.getTerm() > previous.getTerm()) {
                    progressNanos = controlLoop.getNanos();
                }
                endpoint.hasAnnounced = true;
                endpoint.announcement = announcement;
                endpoint.lastFailure = null;
                if (announcement.getStable().equals(previous.getStable())
                        || !announcement.toBuilder()
                                .setStable(previous.getStable())
                                .build()
                                .equals(previous)) {
                    sendReport(endpoint);
                }
                updateLeader();
            }
        }
    }

    /** A leader is left as soon as a later one verifies, whose history may lack the last deltas of the former. */
    private void updateLeader() {
        controlLoop.checkInLoop();
        recoveryStatus = endpoints.stream()
                .map(endpoint -> endpoint.announcement)
                .max(Comparator.comparingLong(LeaderAnnouncement::getTerm)
                        .thenComparing(
                                announcement -> announcement.getRecovery().getReason()))
                .orElse(LeaderAnnouncement.getDefaultInstance())
                .getRecovery();
        Leader newLeader = endpoints.stream()
                .max(Comparator.comparingLong(endpoint -> endpoint.announcement.getTerm()))
                .filter(endpoint -> endpoint.announcement.getServing())
                .map(endpoint -> new Leader(
                        endpoint.address,
                        Objects.requireNonNull(endpoint.connection),
                        endpoint.announcement.getAnnouncementId()))
                .orElse(null);
        leaderProvisional = newLeader == null
                || endpoints.stream()
                        .anyMatch(endpoint ->
                                endpoint.address.equals(newLeader.address()) && endpoint.announcement.getProvisional());
        if (newLeader != null
                && endpoints.stream()
                        .noneMatch(endpoint -> endpoint.address.equals(newLeader.address())
                                && endpoint.announcement.getLacksWitnesses())) {
            commitOutageStartNanos = null;
        } else if (commitOutageStartNanos == null) {
            commitOutageStartNanos = controlLoop.getNanos()
                    - (newLeader == null ? estimateLossDetectionNanos() : WITNESS_DETECTION_NANOS);
        }
        if (!Objects.equals(newLeader, leader)) {
            outageStartNanos = controlLoop.getNanos();
            progressNanos = outageStartNanos;
            leader = newLeader;
            leaderListeners.forEach(Runnable::run);
        }
    }

    /** Returns the time from the fault until the loss of the leader, which has just been noticed. */
    private long estimateLossDetectionNanos() {
        Leader lost = leader;
        if (lost == null) {
            return 0;
        }
        return Math.max(lost.connection().getSilentNanos(), lost.connection().isOpen() ? STEP_DOWN_NANOS : 0);
    }
}
