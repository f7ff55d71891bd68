package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
import io.nyala.coordinator.index.IndexCatalog;
import io.nyala.coordinator.index.IndexServer;
import io.nyala.coordinator.index.LocalShards;
import io.nyala.execution.index.IndexLayout;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.partition.IndexPruner;
import io.nyala.runtime.proto.DerivedStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Maintains the shards of indexes that this worker owns. */
final class ShardBuilder implements BuildLoop.PartBuilder {
    private final IndexCatalog indexes;
    private final SharedStore store;
    private final LocalShards shards;
    private final Map<ByteString, TableMetadata> tablesByIndexDigest = new HashMap<>();
    private volatile List<TableMetadata> indexedTables = List.of();

    ShardBuilder(IndexServer server, SharedStore store) {
        this.indexes = server.getCatalog();
        this.store = store;
        shards = new LocalShards(server, digest -> store.openSet(this, digest));
    }

    /** Whether an indexed table has changed since the last pass. Thread-safe. */
    boolean isBehind(MetadataSnapshot snapshot) {
        return indexedTables.stream()
                .anyMatch(table -> snapshot.findTable(table.getId()).orElse(null) != table);
    }

    @Override
    public List<DerivedStatus> updateObject(MetadataSnapshot snapshot, CatalogObject object) throws IOException {
        List<DerivedStatus> statuses = new ArrayList<>();
        for (IndexLayout layout : indexes.listLayouts(snapshot, object)) {
            tablesByIndexDigest.put(
                    layout.digest(), snapshot.findTable(layout.tableId()).orElseThrow());
            statuses.addAll(shards.updateShards(snapshot, layout));
        }
        return statuses;
    }

    @Override
    public boolean finishPass() throws IOException {
        // Lookups in a smaller table ignore its indexes.
        indexedTables = tablesByIndexDigest.values().stream()
                .filter(table -> table.getStatistics().rowCount() >= IndexPruner.MIN_ROW_COUNT)
                .toList();
        List<ByteString> digests = shards.retainShards(tablesByIndexDigest.keySet());
        tablesByIndexDigest.clear();
        store.retainSets(this, digests);
        return shards.takeBacklog();
    }
}
