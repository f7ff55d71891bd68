package io.nyala.metadata.worker;

import io.nyala.rpc.NodeAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * @param dataDirectory the directory of this worker's metadata replica; created if missing
 * @param catalogAddresses all replicas of the catalog service
 * @param maxStoredWriteId returns the highest write id of this worker's data files, without blocking
 */
public record MetadataConfig(Path dataDirectory, List<NodeAddress> catalogAddresses, LongSupplier maxStoredWriteId) {
    /** For a node without data files. */
    public MetadataConfig(Path dataDirectory, List<NodeAddress> catalogAddresses) {
        this(dataDirectory, catalogAddresses, () -> 0);
    }
}
