package io.nyala.coordinator.derived;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.optimizer.DerivedData;
import io.nyala.optimizer.Rollup;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The rollups that one statement may use, and the reasons for which it has not. Confined to the statement's thread. */
public record StatementDerivedData(
        RollupCatalog catalog, MetadataSnapshot snapshot, Map<String, Supplier<String>> mismatchesByName)
        implements DerivedData {
    @Override
    public List<Rollup> listRollups(int tableId) {
        return catalog.listRollups(snapshot, tableId);
    }

    @Override
    public void recordMismatch(Rollup rollup, Supplier<String> reason) {
        mismatchesByName.putIfAbsent(rollup.name(), reason);
    }
}
