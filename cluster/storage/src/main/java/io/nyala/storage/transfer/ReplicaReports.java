package io.nyala.storage.transfer;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.proto.Acknowledgement;
import io.nyala.storage.proto.ReplicaReport;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which replicas each worker has confirmed since its last start. Every worker subscribes to every other one over
 * their control connection. A report is valid for as long as that connection is open, so it never outlives its sender's
 * process. Thread-safe; the mutable state is confined to the control loop.
 */
public final class ReplicaReports {
    /** A worker with more suspect replicas confirms none, which bounds the size of a report. */
    static final int MAX_SUSPECT_COUNT = 1024;

    private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SUBSCRIBE_TIMEOUT = Duration.ofSeconds(10);

    /** @param suspectFileIds null while the worker confirms nothing */
    private record Subscription(
            long incarnation,
            Connection connection,
            @Nullable LongSet suspectFileIds,
            boolean hasFailedDisk) {}

    private final ClusterServices services;
    private final SuspectReplicas suspects;
    private final Map<String, Subscription> subscriptionsByName = new ConcurrentHashMap<>();
    private final Set<Connection> subscribers = new HashSet<>();
    private ReplicaReport publishedReport = ReplicaReport.getDefaultInstance();
    private volatile boolean isDiskChecked;
    private volatile boolean hasFailedDisk;

    public ReplicaReports(ClusterServices services, SuspectReplicas suspects) {
        this.services = services;
        this.suspects = suspects;
    }

    /** Returns the registrations that keep the reports current. */
    public List<Registration> start() {
        RpcTransport transport = services.transport();
        transport.registerHandler(ClusterServices.SUBSCRIBE_MESSAGE, message -> {
            subscribers.add(message.getConnection());
            message.getConnection().send(ClusterServices.REPORT_MESSAGE, publishedReport);
            message.respond(Acknowledgement.getDefaultInstance());
        });
        transport.registerHandler(ClusterServices.REPORT_MESSAGE, this::handleReport);
        return List.of(
                services.membership().addListener(this::subscribeToWorkers),
                transport.getControlLoop().scheduleRepeating(UPDATE_INTERVAL, () -> {
                    subscribeToWorkers(services.membership().getView());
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

    public void setDiskFailed(boolean hasFailed) {
        hasFailedDisk = hasFailed;
    }

    /** Returns the membership view for repair, in which a worker with a failed disk is dead. */
    public MembershipView getRepairView() {
        MembershipView view = services.membership().getView();
        return view.getWorkers().stream().noneMatch(this::hasFailedDisk)
                ? view
                : new MembershipView(view.getWorkers().stream()
                        .map(worker -> hasFailedDisk(worker) ? markDead(worker) : worker)
                        .toList());
    }

    private boolean hasFailedDisk(WorkerInfo worker) {
        Subscription subscription = subscriptionsByName.get(worker.name());
        return worker.name().equals(services.getLocalName())
                ? hasFailedDisk
                : subscription != null
                        && subscription.incarnation == worker.incarnation()
                        && subscription.hasFailedDisk;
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
        if (worker.name().equals(services.getLocalName())) {
            return isDiskChecked && !hasFailedDisk && !suspects.containsFile(fileId);
        }
        Subscription subscription = subscriptionsByName.get(worker.name());
        return subscription != null
                && subscription.incarnation == worker.incarnation()
                && subscription.connection.isOpen()
                && subscription.suspectFileIds != null
                && !subscription.suspectFileIds.contains(fileId);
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
        Subscription subscription = new Subscription(worker.incarnation(), connection, null, false);
        subscriptionsByName.put(worker.name(), subscription);
        connection
                .request(
                        ClusterServices.SUBSCRIBE_MESSAGE,
                        Acknowledgement.getDefaultInstance(),
                        Acknowledgement.parser(),
                        SUBSCRIBE_TIMEOUT)
                .whenComplete((_, error) -> {
                    if (error != null) {
                        subscriptionsByName.remove(worker.name(), subscription);
                    }
                });
    }

    private void handleReport(InboundMessage message) {
        ReplicaReport report = message.parsePayload(ReplicaReport.parser());
        LongSet suspectFileIds = report.getIsComplete() ? new LongOpenHashSet(report.getSuspectFileIdsList()) : null;
        subscriptionsByName.computeIfPresent(
                message.getSender().name(),
                (_, existing) -> existing.connection.equals(message.getConnection())
                        ? new Subscription(
                                existing.incarnation, existing.connection, suspectFileIds, report.getHasFailedDisk())
                        : existing);
    }

    private void publishReport() {
        services.transport().getControlLoop().checkInLoop();
        ReplicaReport.Builder builder = ReplicaReport.newBuilder().setHasFailedDisk(hasFailedDisk);
        if (isDiskChecked && !hasFailedDisk && suspects.getFileCount() <= MAX_SUSPECT_COUNT) {
            builder.setIsComplete(true).addAllSuspectFileIds(new TreeSet<>(suspects.copyFileIds()));
        }
        ReplicaReport report = builder.build();
        subscribers.removeIf(connection -> !connection.isOpen());
        if (!report.equals(publishedReport)) {
            publishedReport = report;
            subscribers.forEach(connection -> connection.send(ClusterServices.REPORT_MESSAGE, report));
        }
    }
}
