package io.nyala.storage.transfer;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.rpc.Connection;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.proto.Acknowledgement;
import io.nyala.storage.proto.ReplicaReport;
import io.nyala.storage.proto.SubscribeRequest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which replicas each worker has confirmed since its last start. Every worker subscribes to every other one over
 * their control connection. A report is valid for as long as that connection is open, so it never outlives its sender's
 * process. Thread-safe; the mutable state is confined to the control loop.
 */
public final class ReplicaReports {

    private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SUBSCRIBE_TIMEOUT = Duration.ofSeconds(10);

    /** @param header the last report without its file ids, which suspectFileIds accumulates. No instance is modified */
    private record Subscription(
            long incarnation,
            Connection connection,
            ReplicaReport header,
            @Nullable LongSet suspectFileIds) {
        Subscription applyReport(ReplicaReport report) {
            if (report.getIsDelta() && suspectFileIds == null) {
                // It is for an earlier subscription on this connection.
                return this;
            }
            LongSet fileIds = report.getIsDelta() ? new LongOpenHashSet(suspectFileIds) : new LongOpenHashSet();
            fileIds.addAll(report.getSuspectFileIdsList());
            for (long fileId : report.getRestoredFileIdsList()) {
                fileIds.remove(fileId);
            }
            return new Subscription(
                    incarnation,
                    connection,
                    report.toBuilder()
                            .clearSuspectFileIds()
                            .clearRestoredFileIds()
                            .build(),
                    fileIds);
        }
    }

    /** The feature level of the last release whose reports do not state one. */
    private static final int MAX_UNREPORTED_LEVEL = 6;

    private final ClusterServices services;
    private final SuspectReplicas suspects;
    private final Map<String, Subscription> subscriptionsByName = new ConcurrentHashMap<>();

    /** The workers whose last report named a failed disk, so that repair need not examine all workers each second. */
    private final Set<String> failedDiskNames = ConcurrentHashMap.newKeySet();

    /** The workers, this one included, that have reported themselves cut off from the catalog. */
    private final Set<String> cutOffNames = ConcurrentHashMap.newKeySet();

    /** The supported feature levels of the workers whose current subscription has shown an earlier release. */
    private final Map<String, Integer> earlierLevelsByName = new ConcurrentHashMap<>();

    /** Whether a subscription may have ended without a change of the membership view. */
    private final AtomicBoolean needsSubscriptions = new AtomicBoolean(true);

    private final ReportPublisher publisher;
    private volatile Consumer<String> diskChangeListener = _ -> {};
    private volatile long diskChangeCount;
    private volatile boolean isDiskChecked;
    private volatile boolean hasFailedDisk;
    private volatile boolean isMetadataBlocked;

    public ReplicaReports(ClusterServices services, SuspectReplicas suspects) {
        this.services = services;
        this.suspects = suspects;
        publisher = new ReportPublisher(suspects);
    }

    /** Returns the registrations that keep the reports current. */
    public List<Registration> start() {
        RpcTransport transport = services.transport();
        transport.registerHandler(ClusterServices.SUBSCRIBE_MESSAGE, message -> {
            if (!message.parsePayload(SubscribeRequest.parser()).getAcceptsDeltas()) {
                throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, FeatureLevel.FULL_STOP_HINT);
            }
            publisher.addSubscriber(message.getConnection());
            message.respond(Acknowledgement.getDefaultInstance());
        });
        transport.registerHandler(ClusterServices.REPORT_MESSAGE, this::handleReport);
        return List.of(
                services.membership().addListener(this::subscribeToWorkers),
                transport.getControlLoop().scheduleRepeating(UPDATE_INTERVAL, () -> {
                    if (needsSubscriptions.getAndSet(false)) {
                        subscribeToWorkers(services.membership().getView());
                    }
                    publishReport();
                }));
    }

    /** States that every replica which this worker should hold and lacks is now among the suspect ones. */
    public void markDiskChecked() {
        if (!isDiskChecked) {
            isDiskChecked = true;
            schedulePublication();
        }
    }

    /** Returns DiskSet.getChangeCount of worker, or 0 without a report. */
    public long getDiskChangeCount(WorkerInfo worker) {
        if (worker.name().equals(services.getLocalName())) {
            return diskChangeCount;
        }
        Subscription subscription = subscriptionsByName.get(worker.name());
        return subscription == null ? 0 : subscription.header.getDiskChangeCount();
    }

    /** listener receives the name of each worker, this one included, of which a disk has failed or returned. It must not block. */
    public void setDiskChangeListener(Consumer<String> listener) {
        diskChangeListener = listener;
    }

    public void setDiskState(boolean hasFailed, long changeCount) {
        if (changeCount != diskChangeCount) {
            diskChangeListener.accept(services.getLocalName());
        }
        diskChangeCount = changeCount;
        hasFailedDisk = hasFailed;
    }

    /** A worker whose metadata cannot advance can do no background work, though its replicas still count. */
    public void setMetadataBlocked(boolean isBlocked) {
        isMetadataBlocked = isBlocked;
    }

    /** Others then do the background work of workerName. It keeps its replicas, since the catalog itself may be down. */
    public void setCutOff(String workerName, boolean isCutOff) {
        if (isCutOff) {
            cutOffNames.add(workerName);
        } else {
            cutOffNames.remove(workerName);
        }
    }

    /** Whether workerName cannot commit, because it does not reach the catalog or is outdated. */
    public boolean isCutOff(String workerName) {
        return cutOffNames.contains(workerName) || isOutdated(workerName);
    }

    /** As ReplicaStatus.isOutdated. */
    public boolean isOutdated(String workerName) {
        Integer level = earlierLevelsByName.get(workerName);
        return level != null && level < services.metadata().getSnapshot().getFeatureLevel();
    }

    /** As ReplicaStatus.getMaintenanceView. */
    public MembershipView getMaintenanceView(MembershipView view) {
        MembershipView repairView = markFailedWorkers(view);
        MembershipView connectedView = cutOffNames.isEmpty() && earlierLevelsByName.isEmpty()
                ? repairView
                : markWorkersDead(repairView, worker -> isCutOff(worker.name()));
        return Stream.of(connectedView, repairView)
                .filter(candidate -> !candidate.getAvailableWorkers().isEmpty())
                .findFirst()
                .orElse(view);
    }

    /** Returns the membership view for repair, in which a worker with a failed or blocked disk is dead. */
    public MembershipView getRepairView() {
        return markFailedWorkers(services.membership().getView());
    }

    private MembershipView markFailedWorkers(MembershipView view) {
        return !hasFailedDisk && !isMetadataBlocked && failedDiskNames.isEmpty()
                ? view
                : markWorkersDead(view, this::hasFailedDisk);
    }

    private static MembershipView markWorkersDead(MembershipView view, Predicate<WorkerInfo> isDead) {
        return new MembershipView(view.getWorkers().stream()
                .map(worker -> isDead.test(worker) ? markDead(worker) : worker)
                .toList());
    }

    private boolean hasFailedDisk(WorkerInfo worker) {
        Subscription subscription = subscriptionsByName.get(worker.name());
        return worker.name().equals(services.getLocalName())
                ? hasFailedDisk || isMetadataBlocked
                : subscription != null
                        && subscription.incarnation == worker.incarnation()
                        && subscription.header.getHasFailedDisk();
    }

    private static WorkerInfo markDead(WorkerInfo worker) {
        return new WorkerInfo(
                worker.name(),
                worker.incarnation(),
                worker.address(),
                worker.rack(),
                WorkerState.DEAD,
                0,
                false,
                false);
    }

    /** Sends a change of the suspect replicas now, instead of within UPDATE_INTERVAL. */
    public void schedulePublication() {
        services.transport().getControlLoop().execute(this::publishReport);
    }

    /** @param worker a member of the replica set of the file */
    public boolean isReplicaConfirmed(WorkerInfo worker, long fileId) {
        return getConfirmations(worker).test(fileId);
    }

    /** As ReplicaStatus.getConfirmations. */
    public LongPredicate getConfirmations(WorkerInfo worker) {
        if (worker.name().equals(services.getLocalName())) {
            return fileId -> isDiskChecked && !hasFailedDisk && !suspects.containsFile(fileId);
        }
        LongSet fileIds = findSuspectFileIds(worker);
        if (fileIds == null) {
            return _ -> false;
        }
        return fileIds.isEmpty() ? _ -> true : fileId -> !fileIds.contains(fileId);
    }

    public boolean hasDamagedReplicas(WorkerInfo worker) {
        if (worker.name().equals(services.getLocalName())) {
            return isDiskChecked && !hasFailedDisk && suspects.getFileCount() > 0;
        }
        LongSet fileIds = findSuspectFileIds(worker);
        return fileIds != null && !fileIds.isEmpty();
    }

    /** Returns null without a current and complete report of worker. */
    private @Nullable LongSet findSuspectFileIds(WorkerInfo worker) {
        Subscription subscription = subscriptionsByName.get(worker.name());
        return subscription != null
                        && subscription.incarnation == worker.incarnation()
                        && subscription.connection.isOpen()
                        && subscription.header.getIsComplete()
                ? subscription.suspectFileIds
                : null;
    }

    private void subscribeToWorkers(MembershipView view) {
        for (WorkerInfo worker : view.getWorkers()) {
            Subscription existing = subscriptionsByName.get(worker.name());
            if (worker.state() == WorkerState.ALIVE
                    && !worker.name().equals(services.getLocalName())
                    && (existing == null
                            || existing.incarnation != worker.incarnation()
                            || !existing.connection.isOpen())) {
                subscribeToWorker(worker);
            }
        }
    }

    private void subscribeToWorker(WorkerInfo worker) {
        Connection connection = worker.getConnection(services.transport(), Lane.CONTROL);
        Subscription subscription =
                new Subscription(worker.incarnation(), connection, ReplicaReport.getDefaultInstance(), null);
        subscriptionsByName.put(worker.name(), subscription);
        earlierLevelsByName.remove(worker.name());
        connection
                .request(
                        ClusterServices.SUBSCRIBE_MESSAGE,
                        SubscribeRequest.newBuilder().setAcceptsDeltas(true).build(),
                        Acknowledgement.parser(),
                        SUBSCRIBE_TIMEOUT)
                .whenComplete((_, error) -> {
                    if (error != null) {
                        subscriptionsByName.remove(worker.name(), subscription);
                        needsSubscriptions.set(true);
                    } else {
                        connection.addCloseListener(_ -> needsSubscriptions.set(true));
                    }
                });
    }

    private void handleReport(InboundMessage message) {
        ReplicaReport report = message.parsePayload(ReplicaReport.parser());

        Subscription previous = subscriptionsByName.get(message.getSender().name());
        if (previous != null && previous.header.getDiskChangeCount() != report.getDiskChangeCount()) {
            diskChangeListener.accept(message.getSender().name());
        }
        if (report.getHasFailedDisk()) {
            failedDiskNames.add(message.getSender().name());
        } else {
            failedDiskNames.remove(message.getSender().name());
        }
        setCutOff(message.getSender().name(), report.getIsCutOff());
        int level = Math.max(report.getSupportedFeatureLevel(), MAX_UNREPORTED_LEVEL);
        earlierLevelsByName.compute(
                message.getSender().name(), (_, _) -> level < FeatureLevel.SUPPORTED ? level : null);
        subscriptionsByName.computeIfPresent(
                message.getSender().name(),
                (_, existing) ->
                        existing.connection.equals(message.getConnection()) ? existing.applyReport(report) : existing);
    }

    private void publishReport() {
        services.transport().getControlLoop().checkInLoop();
        publisher.publishChanges(ReplicaReport.newBuilder()
                .setHasFailedDisk(hasFailedDisk || isMetadataBlocked)
                .setIsCutOff(isCutOff(services.getLocalName()))
                .setDiskChangeCount(diskChangeCount)
                .setIsComplete(isDiskChecked && !hasFailedDisk)
                .build());
    }
}
