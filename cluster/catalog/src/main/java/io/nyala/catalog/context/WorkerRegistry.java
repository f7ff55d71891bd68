package io.nyala.catalog.context;

import com.google.protobuf.StringValue;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.rpc.Connection;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.NodeIdentity;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workers that are connected to this catalog replica, with their last reports. The catalog judges liveness from
 * these alone, so it does not depend on the health service. Silence is counted in ticks, which do not pass while this
 * process is paused. Confined to the control loop.
 */
public final class WorkerRegistry {
    public static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final int UNRESPONSIVE_TICK_COUNT = 30;
    /** Two intervals between reports, which is less than any peer waits for an answer. */
    private static final int OVERDUE_TICK_COUNT = 20;

    private static final int LOST_TICK_COUNT = 50;
    private static final int ABANDON_TICK_COUNT = 100;

    private final Map<String, Worker> workers =
            new TreeMap<>(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
    private final Map<String, Long> powerOffTicksByName = new HashMap<>();
    private long tickCount;
    private long resetTick;
    private Set<String> abandonedNames = Set.of();
    private long abandonTick;

    public record Worker(NodeIdentity identity, Connection connection, WorkerReport report, long reportTick) {
        public String getName() {
            return identity.name();
        }

        public NodeAddress getAddress() {
            return NodeAddress.parse(report.getAddress());
        }
    }

    public void advanceTick() {
        tickCount++;
    }

    /** Returns the ticks since this replica last became the leader, or since it started. */
    public long getTicksSinceReset() {
        return tickCount - resetTick;
    }

    public void resetSilence() {
        resetTick = tickCount;
    }

    /**
     * Returns whether report may count for its worker. Without the health service, the peers go on polling a name at its
     * known address, so a process elsewhere must not confirm commits under it. It halts if the known process still reports.
     */
    public boolean admitReport(Connection connection, WorkerReport report) {
        Worker known = workers.get(connection.getPeer().name());
        if (known == null
                || !report.getUnknownToPeers()
                || known.report().getAddress().equals(report.getAddress())) {
            return true;
        }
        if (isResponsive(known.getName())) {
            connection.send(
                    MetadataMessages.REFUSE_WORKER,
                    StringValue.of("another worker named %s runs at %s. Stop it, or give this worker another name"
                            .formatted(known.getName(), known.getAddress())));
        }
        return false;
    }

    public Worker recordReport(Connection connection, WorkerReport report) {
        Worker worker = new Worker(connection.getPeer(), connection, report, tickCount);
        workers.put(worker.getName(), worker);
        powerOffTicksByName.remove(worker.getName());
        return worker;
    }

    public @Nullable Worker findWorker(String name) {
        return workers.get(name);
    }

    /** Returns every worker that has ever reported, with worker-9 before worker-10. */
    public List<Worker> listWorkers() {
        return List.copyOf(workers.values());
    }

    public Stream<Worker> getConnectedWorkers() {
        return workers.values().stream().filter(worker -> worker.connection().isOpen());
    }

    /** Returns the reports that the connected workers, except abandoned ones, have sent since an announcement. */
    public Map<String, WorkerReport> collectReports(long announcementId) {
        Map<String, WorkerReport> reports = new LinkedHashMap<>();
        Set<String> ignoredNames = getAbandonedNames();
        getConnectedWorkers()
                .filter(worker -> worker.report().getAnnouncementId() == announcementId
                        && !ignoredNames.contains(worker.getName()))
                .forEach(worker -> reports.put(worker.getName(), worker.report()));
        return reports;
    }

    /** Records the nodes that an operator has abandoned. The decision expires, so that it covers no later outage. */
    public void abandonNodes(Set<String> names) {
        abandonedNames = names;
        abandonTick = tickCount;
    }

    public Set<String> getAbandonedNames() {
        return tickCount - abandonTick < ABANDON_TICK_COUNT ? abandonedNames : Set.of();
    }

    /** Records an operator's statement that the workers are powered off. It expires, and a worker's report revokes it. */
    public void markPoweredOff(List<String> names) {
        names.forEach(name -> powerOffTicksByName.put(name, tickCount));
    }

    public boolean isPoweredOff(String name) {
        Long statementTick = powerOffTicksByName.get(name);
        return statementTick != null && tickCount - statementTick < ABANDON_TICK_COUNT && isSilent(name);
    }

    public boolean isResponsive(String name) {
        Worker worker = workers.get(name);
        return worker != null
                && worker.connection().isOpen()
                && !worker.report().getStorageFailed()
                && tickCount - worker.reportTick() < UNRESPONSIVE_TICK_COUNT;
    }

    /** Whether the worker's reports arrive on time, whatever they say. */
    public boolean isReporting(String name) {
        Worker worker = workers.get(name);
        return worker != null && worker.connection().isOpen() && tickCount - worker.reportTick() < OVERDUE_TICK_COUNT;
    }

    /** Whether the worker has been silent for longer than a restart takes, or cannot write its disk. */
    public boolean isLost(String name) {
        Worker worker = workers.get(name);
        return (worker != null && worker.report().getStorageFailed()) || isSilent(name);
    }

    private boolean isSilent(String name) {
        Worker worker = workers.get(name);
        return tickCount - Math.max(resetTick, worker == null ? 0 : worker.reportTick()) >= LOST_TICK_COUNT;
    }
}
