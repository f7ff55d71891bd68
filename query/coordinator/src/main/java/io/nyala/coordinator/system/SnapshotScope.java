package io.nyala.coordinator.system;

import io.nyala.analyzer.Analyzer;
import io.nyala.function.EvaluationContext;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.plan.ColumnAllocator;

/**
 * What one statement sees of one snapshot.
 *
 * @param committedSnapshot the snapshot of catalog, without the changes of the session's transaction
 */
public record SnapshotScope(
        MetadataSnapshot committedSnapshot,
        CatalogView catalog,
        EvaluationContext evaluationContext,
        ColumnAllocator columnAllocator,
        Analyzer analyzer) {
    public MetadataSnapshot getSnapshot() {
        return catalog.getSnapshot();
    }
}
