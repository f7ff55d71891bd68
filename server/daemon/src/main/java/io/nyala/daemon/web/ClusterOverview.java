package io.nyala.daemon.web;

import io.nyala.coordinator.security.HiddenRows;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import io.nyala.daemon.proto.LatencySlot;
import io.nyala.daemon.proto.NodeStatus;
import io.nyala.health.MembershipService;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.worker.WorkerMetadataService;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the status of every node for the web page. */
public final class ClusterOverview {
    private static final Duration STATUS_TIMEOUT = Duration.ofMillis(1500);

    private final RpcTransport transport;
    private final MembershipService membership;
    private final WorkerMetadataService metadata;
    private final LatencyHistory latencyHistory;
    private final boolean isHistoryEnabled;
    private final NodeAddress healthAddress;
    private final List<NodeAddress> catalogAddresses;

    /** The name with which each service last answered. */
    private final Map<NodeAddress, Object> serviceNames = new ConcurrentHashMap<>();

    public ClusterOverview(
            RpcTransport transport,
            MembershipService membership,
            WorkerMetadataService metadata,
            LatencyHistory latencyHistory,
            Settings settings) {
        this.transport = transport;
        this.membership = membership;
        this.metadata = metadata;
        this.latencyHistory = latencyHistory;
        this.isHistoryEnabled = settings.getValue(DaemonSetting.QUERY_HISTORY_DAYS) > 0;
        this.healthAddress = settings.getValue(DaemonSetting.HEALTH_ADDRESS);
        this.catalogAddresses = settings.getValue(DaemonSetting.CATALOG_ADDRESSES);
    }

    /** Makes this node answer the overviews of all workers with its status. */
    public static void serveStatus(RpcTransport transport, Supplier<NodeStatus> status) {
        transport.registerHandler(WebMessageTypes.NODE_STATUS, message -> message.respond(status.get()));
    }

    /** Blocks until all nodes have answered or timed out. */
    Map<String, Object> collectOverview(boolean isSuperuser) {
        MetadataSnapshot snapshot = metadata.getSnapshot();
        CompletableFuture<String> readProblem = metadata.getFencedSnapshot(0, false)
                .orTimeout(STATUS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((_, error) -> error == null ? "" : describeReadProblem());
        List<WorkerInfo> workers = listWorkers();
        Map<NodeAddress, CompletableFuture<Optional<NodeStatus>>> responses = new HashMap<>();
        List<NodeAddress> serviceAddresses = Stream.concat(Stream.of(healthAddress), catalogAddresses.stream())
                .toList();
        Stream.concat(
                        serviceAddresses.stream(),
                        workers.stream()
                                .filter(worker -> worker.state() != WorkerState.DEAD)
                                .map(WorkerInfo::address))
                .forEach(address -> responses.put(address, requestStatus(address)));
        Map<NodeAddress, NodeStatus> statuses = new HashMap<>();
        responses.forEach((address, response) -> response.join().ifPresent(status -> statuses.put(address, status)));
        List<Map<String, Object>> serviceRows = new ArrayList<>();
        for (NodeAddress address : serviceAddresses) {
            Map<String, Object> row = describeNode(address, statuses.get(address));
            row.put("role", (address.equals(healthAddress) ? NodeRole.HEALTH : NodeRole.CATALOG).getLabel());
            Object name = serviceNames.compute(address, (_, lastName) -> row.getOrDefault("name", lastName));
            if (name != null) {
                row.put("name", name);
            }
            serviceRows.add(row);
        }
        List<Map<String, Object>> workerRows = new ArrayList<>();
        for (WorkerInfo worker : workers) {
            Map<String, Object> row = describeNode(
                    worker.address(), worker.state() == WorkerState.DEAD ? null : statuses.get(worker.address()));
            row.putAll(Map.of(
                    "name", worker.name(),
                    "rack", worker.rack(),
                    "state", worker.state().name().toLowerCase(Locale.ROOT),
                    "slow", worker.slow(),
                    "draining", worker.draining()));
            if (statuses.containsKey(healthAddress)) {
                row.put("load", worker.load());
            }
            workerRows.add(row);
        }
        if (!isSuperuser && HiddenRows.existIn(snapshot)) {
            workerRows.forEach(row -> row.remove("query_memory_bytes"));
        }
        List<LatencySlot> slots = statuses.values().stream()
                .flatMap(status -> status.getLatencySlotsList().stream())
                .toList();
        return Map.of(
                "services",
                serviceRows,
                "workers",
                workerRows,
                "latency",
                latencyHistory.summarizeSlots(slots),
                "write_problem",
                describeWriteProblem(snapshot.getWitnessNames(), statuses.values()),
                "read_problem",
                readProblem.join());
    }

    /** Blocks, and returns the name and the state of each worker that is not alive or does not answer. */
    List<String> describeSilentWorkers() {
        List<CompletableFuture<String>> descriptions = listWorkers().stream()
                .map(worker -> worker.state() == WorkerState.ALIVE
                        ? requestStatus(worker.address())
                                .thenApply(status -> status.isPresent() ? "" : worker.name() + " (no answer)")
                        : CompletableFuture.completedFuture("%s (%s)"
                                .formatted(worker.name(), worker.state().name().toLowerCase(Locale.ROOT))))
                .toList();
        return descriptions.stream()
                .map(CompletableFuture::join)
                .filter(description -> !description.isEmpty())
                .toList();
    }

    /** Blocks, and returns why the history is not being loaded, or an empty string. */
    String describeRecordingProblem() {
        if (!isHistoryEnabled) {
            return "This worker records no statements, because query-history-days is 0.";
        }
        List<String> witnessNames = metadata.getSnapshot().getWitnessNames();
        List<CompletableFuture<Optional<NodeStatus>>> responses = listWorkers().stream()
                .filter(worker -> witnessNames.contains(worker.name()) && worker.state() != WorkerState.DEAD)
                .map(worker -> requestStatus(worker.address()))
                .toList();
        String problem = metadata.isCatalogReachable()
                ? describeWriteProblem(
                        witnessNames,
                        responses.stream()
                                .flatMap(response -> response.join().stream())
                                .toList())
                : "the catalog service does not answer";
        return problem.isEmpty()
                ? ""
                : "Recording is paused while writes are refused: " + problem
                        + ". The missing statements appear afterwards.";
    }

    private List<WorkerInfo> listWorkers() {
        MetadataSnapshot snapshot = metadata.getSnapshot();
        return membership.getView().getWorkers().stream()
                .filter(worker -> snapshot.getWorkerLifecycle(worker.name()) != WorkerLifecycle.REMOVED)
                .toList();
    }

    /** Returns an empty string if a majority of the witnesses is among statuses. */
    private static String describeWriteProblem(List<String> witnessNames, Collection<NodeStatus> statuses) {
        long answerCount = statuses.stream()
                .filter(status -> witnessNames.contains(status.getName()))
                .count();
        return witnessNames.isEmpty() || answerCount >= WitnessSet.getMajority(witnessNames)
                ? ""
                : "they need %d of the witnesses %s, and only %d can be reached"
                        .formatted(WitnessSet.getMajority(witnessNames), String.join(", ", witnessNames), answerCount);
    }

    private String describeReadProblem() {
        String reason = metadata.getRecoveryStatus().getReason();
        return reason.isEmpty() ? "neither enough witnesses nor the catalog service answer" : reason;
    }

    private CompletableFuture<Optional<NodeStatus>> requestStatus(NodeAddress address) {
        return transport
                .getConnection(address, Lane.CONTROL)
                .request(
                        WebMessageTypes.NODE_STATUS,
                        NodeStatus.getDefaultInstance(),
                        NodeStatus.parser(),
                        STATUS_TIMEOUT)
                .handle((status, _) -> Optional.ofNullable(status));
    }

    private static Map<String, Object> describeNode(NodeAddress address, @Nullable NodeStatus status) {
        Map<String, Object> row = new HashMap<>(Map.of("address", address, "answered", status != null));
        if (status != null) {
            row.putAll(Map.of(
                    "name", status.getName(),
                    "metadata_version", status.getMetadataVersion(),
                    "leader", status.getLeader(),
                    "running_query_count", status.getRunningQueryCount(),
                    "connection_count", status.getConnectionCount(),
                    "query_memory_bytes", status.getQueryMemoryBytes()));
        }
        return row;
    }
}
