package io.nyala.catalog.context;

import io.nyala.rpc.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * @param replicaAddresses the transport addresses of all replicas, this one included, in the same order on each
 * @param deletionGracePeriod how long removed files stay on the workers; longer than any query may run
 * @param writeTimeout how long a write may stay open before the catalog aborts it
 * @param snapshotEntryCount the number of log entries after which a snapshot is taken and the log compacted
 * @param snapshotApplyTime the time spent applying entries after which a replica writes a snapshot
 * @param firstStartWorkerCount the number of workers that must report before a state without witnesses is served
 */
public record CatalogConfig(
        Path dataDirectory,
        List<NodeAddress> replicaAddresses,
        Duration deletionGracePeriod,
        Duration writeTimeout,
        int snapshotEntryCount,
        Duration snapshotApplyTime,
        int firstStartWorkerCount) {
    public CatalogConfig(Path dataDirectory, List<NodeAddress> replicaAddresses) {
        this(
                dataDirectory,
                replicaAddresses,
                Duration.ofHours(2),
                Duration.ofHours(24),
                16_384,
                Duration.ofSeconds(2),
                1);
    }
}
