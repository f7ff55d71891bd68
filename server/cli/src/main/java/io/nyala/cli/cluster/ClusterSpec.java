package io.nyala.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.daemon.config.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a local cluster, as stored in its cluster.json.
 *
 * @param heapBytes the heap of each worker, or 0 to size it from the machine
 * @param bootstrapped whether the first start has completed, after which the catalog is never formatted again
 * @param diskNames each worker's storage directories, relative to its data directory; null for that directory alone
 */
public record ClusterSpec(
        int formatVersion,
        List<NodeSpec> nodes,
        long heapBytes,
        Map<String, String> settings,
        boolean bootstrapped,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> diskNames) {
    static final int FORMAT_VERSION = 1;
    private static final int DEFAULT_WORKER_COUNT = 4;
    private static final int DEFAULT_CATALOG_REPLICA_COUNT = 3;
    private static final int MAX_WORKER_COUNT = 1000;
    private static final int FIRST_DEFAULT_PORT = 5440;
    private static final int RACK_COUNT = 10;

    private static final int MAX_DISK_COUNT = 64;

    public ClusterSpec(
            int formatVersion,
            List<NodeSpec> nodes,
            long heapBytes,
            Map<String, String> settings,
            boolean bootstrapped) {
        this(formatVersion, nodes, heapBytes, settings, bootstrapped, null);
    }

    public static ClusterSpec create(ClusterOptions options) {
        int workerCount = checkWorkerCount(Objects.requireNonNullElse(options.workerCount(), DEFAULT_WORKER_COUNT));
        int replicaCount = Objects.requireNonNullElse(options.catalogReplicaCount(), DEFAULT_CATALOG_REPLICA_COUNT);
        if (replicaCount != 1 && replicaCount != 3) {
            throw createError("--catalog-replicas must be 1 or 3, not " + replicaCount);
        }
        int portCount = NodeSpec.PORT_COUNT * (workerCount + 1 + replicaCount);
        int basePort = Objects.requireNonNullElseGet(
                options.basePort(), () -> Ports.findFreeRange(FIRST_DEFAULT_PORT, portCount));
        Ports.requireFreeRange(basePort, portCount);
        List<NodeSpec> nodes = new ArrayList<>();
        for (int index = 0; index < workerCount; index++) {
            nodes.add(createWorker(index, basePort + NodeSpec.PORT_COUNT * nodes.size()));
        }
        nodes.add(new NodeSpec("health", NodeRole.HEALTH, basePort + NodeSpec.PORT_COUNT * nodes.size(), ""));
        for (int index = 0; index < replicaCount; index++) {
            nodes.add(new NodeSpec(
                    "catalog-" + (index + 1), NodeRole.CATALOG, basePort + NodeSpec.PORT_COUNT * nodes.size(), ""));
        }
        return new ClusterSpec(
                FORMAT_VERSION,
                nodes,
                Objects.requireNonNullElse(options.heapBytes(), 0L),
                options.settings(),
                false,
                options.diskCount() == null ? null : addDisks(List.of(), options.diskCount()));
    }

    /** Returns this cluster with more workers, another heap size or more settings. Refuses any other change. */
    ClusterSpec applyOptions(ClusterOptions options) {
        int workerCount = getNodes(NodeRole.WORKER).size();
        int newWorkerCount = checkWorkerCount(Objects.requireNonNullElse(options.workerCount(), workerCount));
        if (newWorkerCount < workerCount) {
            throw createError("the cluster has " + workerCount + " workers, so --workers cannot be " + newWorkerCount)
                    .withHint("Retire a worker with \"nyala node remove\".");
        }
        requireUnchanged("--catalog-replicas", getNodes(NodeRole.CATALOG).size(), options.catalogReplicaCount());
        requireUnchanged("--base-port", nodes.getFirst().firstPort(), options.basePort());
        List<NodeSpec> newNodes = new ArrayList<>(nodes);
        for (int index = workerCount; index < newWorkerCount; index++) {
            int nextPort = newNodes.getLast().firstPort() + NodeSpec.PORT_COUNT;
            newNodes.add(createWorker(index, Ports.findFreeRange(nextPort, NodeSpec.PORT_COUNT)));
        }
        Map<String, String> newSettings = new TreeMap<>(settings);
        newSettings.putAll(options.settings());
        return new ClusterSpec(
                formatVersion,
                newNodes,
                Objects.requireNonNullElse(options.heapBytes(), heapBytes),
                newSettings,
                bootstrapped,
                options.diskCount() == null ? diskNames : addDisks(listDiskNames(), options.diskCount()));
    }

    ClusterSpec markBootstrapped() {
        return new ClusterSpec(formatVersion, nodes, heapBytes, settings, true, diskNames);
    }

    List<String> listDiskNames() {
        return diskNames == null ? List.of("") : diskNames;
    }

    private static List<String> addDisks(List<String> existingNames, int diskCount) {
        if (diskCount < 1 || diskCount > MAX_DISK_COUNT) {
            throw createError("--disks must be from 1 to " + MAX_DISK_COUNT + ", not " + diskCount);
        } else if (diskCount < existingNames.size()) {
            throw createError("each worker has " + existingNames.size() + " disks, so --disks cannot be " + diskCount);
        }
        return IntStream.range(0, diskCount)
                .mapToObj(index -> index < existingNames.size() ? existingNames.get(index) : "disk-" + (index + 1))
                .toList();
    }

    public List<NodeSpec> getNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    public NodeSpec getNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> createError("the cluster has no node named " + name)
                        .withHint("\"nyala cluster status\" lists the nodes."));
    }

    static NyalaException createError(String message) {
        return new NyalaException(SqlState.INVALID_PARAMETER_VALUE, message);
    }

    private static NodeSpec createWorker(int index, int firstPort) {
        return new NodeSpec("worker-" + (index + 1), NodeRole.WORKER, firstPort, "rack-" + (index % RACK_COUNT + 1));
    }

    private static int checkWorkerCount(int workerCount) {
        if (workerCount < 1 || workerCount > MAX_WORKER_COUNT) {
            throw createError("--workers must be from 1 to " + MAX_WORKER_COUNT + ", not " + workerCount);
        }
        return workerCount;
    }

    private static void requireUnchanged(String flag, int existingValue, @Nullable Integer requestedValue) {
        if (requestedValue != null && requestedValue != existingValue) {
            throw createError("the cluster was created with " + flag + " " + existingValue + ", which cannot change to "
                    + requestedValue);
        }
    }
}
