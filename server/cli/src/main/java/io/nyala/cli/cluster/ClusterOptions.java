package io.nyala.cli.cluster;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a start asks for. A null value means the existing cluster's value, or the default for a new cluster.
 *
 * @param settings daemon settings by key, which are added to the configuration file of every node
 */
public record ClusterOptions(
        @Nullable Integer workerCount,
        @Nullable Integer catalogReplicaCount,
        @Nullable Integer basePort,
        @Nullable Long heapBytes,
        Map<String, String> settings,
        @Nullable Integer diskCount) {
    public ClusterOptions(
            @Nullable Integer workerCount,
            @Nullable Integer catalogReplicaCount,
            @Nullable Integer basePort,
            @Nullable Long heapBytes,
            Map<String, String> settings) {
        this(workerCount, catalogReplicaCount, basePort, heapBytes, settings, null);
    }
}
