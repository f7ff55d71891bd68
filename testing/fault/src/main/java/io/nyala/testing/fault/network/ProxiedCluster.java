package io.nyala.testing.fault.network;

import io.nyala.cli.cluster.ClusterOptions;
import io.nyala.cli.cluster.ClusterSpec;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.cli.cluster.Ports;
import io.nyala.common.PortReservation;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.NodeRole;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** A local cluster whose nodes reach each other only through a LinkProxy. Clients connect directly. */
public record ProxiedCluster(LocalCluster nodes, LinkProxy proxy) implements AutoCloseable {
    public static ProxiedCluster start(
            Path root, int workerCount, int catalogReplicaCount, long heapBytes, Map<String, String> extraSettings)
            throws IOException {
        PortReservation ports = Ports.reserveNodePorts(workerCount + 1 + catalogReplicaCount);
        ClusterSpec spec = ClusterSpec.create(
                new ClusterOptions(workerCount, catalogReplicaCount, ports.getBasePort(), heapBytes, Map.of()));
        Map<String, String> settings = new HashMap<>(extraSettings);
        settings.put(DaemonSetting.ADVERTISED_HOST.key(), LinkProxy.PROXY_HOST);
        settings.put(DaemonSetting.HEALTH_ADDRESS.key(), formatAddresses(spec, NodeRole.HEALTH));
        settings.put(DaemonSetting.CATALOG_ADDRESSES.key(), formatAddresses(spec, NodeRole.CATALOG));
        LinkProxy proxy =
                new LinkProxy(spec.nodes().stream().collect(Collectors.toMap(NodeSpec::name, NodeSpec::getPeerPort)));
        return new ProxiedCluster(
                LocalCluster.start(root, ports, workerCount, catalogReplicaCount, heapBytes, settings), proxy);
    }

    /** The proxy closes before nodes releases the ports, since a reservation does not check the proxy's address. */
    @Override
    public void close() throws IOException {
        try (nodes;
                proxy) {
            nodes.killAllNodes();
        }
    }

    private static String formatAddresses(ClusterSpec spec, NodeRole role) {
        return spec.getNodes(role).stream()
                .map(node -> LinkProxy.PROXY_HOST + ":" + node.getPeerPort())
                .collect(Collectors.joining(","));
    }
}
