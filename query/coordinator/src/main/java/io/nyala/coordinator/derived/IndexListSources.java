package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
import io.nyala.coordinator.index.IndexServer;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.relation.TableMetadata;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The local files whose lists this worker keeps for an index: those of which it is the first supplier, and recently requested ones. */
final class IndexListSources implements SourceList {
    private final SourceList localSources;
    private final IndexServer server;
    private final ByteString indexDigest;
    private Set<ByteString> requestedKeys = Set.of();
    private Map<ByteString, List<ScanSplit>> splitsBySourceKey = Map.of();

    IndexListSources(SourceList localSources, IndexServer server, ByteString indexDigest) {
        this.localSources = localSources;
        this.server = server;
        this.indexDigest = indexDigest;
    }

    @Override
    public boolean updateSources(MetadataSnapshot snapshot, TableMetadata table, BitSet localSetIds) {
        Set<ByteString> previousKeys = requestedKeys;
        requestedKeys = server.listRequestedKeys(indexDigest);
        if (!localSources.updateSources(snapshot, table, localSetIds) && requestedKeys.equals(previousKeys)) {
            return false;
        }
        splitsBySourceKey = localSources.getSplitsBySourceKey().entrySet().stream()
                .filter(source -> requestedKeys.contains(source.getKey())
                        || server.isFirstSupplier(
                                snapshot, source.getValue().getFirst().file().getDataFile()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        return true;
    }

    @Override
    public Map<ByteString, List<ScanSplit>> getSplitsBySourceKey() {
        return splitsBySourceKey;
    }
}
