package io.nyala.metadata.worker;

import io.nyala.rpc.NodeAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * @param dataDirectory the directory of this worker's metadata replica; created if missing
 * @param catalogAddresses all replicas of the catalog service
 */
public record MetadataConfig(Path dataDirectory, List<NodeAddress> catalogAddresses) {}
