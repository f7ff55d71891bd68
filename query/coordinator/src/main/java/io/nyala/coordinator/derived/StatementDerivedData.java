package io.nyala.coordinator.derived;

import io.nyala.coordinator.index.IndexClient;
import io.nyala.execution.index.IndexLayout;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.optimizer.DerivedData;
import io.nyala.optimizer.Rollup;
import io.nyala.optimizer.TableIndex;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rollups and indexes that one statement may use. Confined to the statement's thread. */
record StatementDerivedData(
        DerivedDataService service, MetadataSnapshot snapshot, SessionSettings settings, DerivedDataUsage usage)
        implements DerivedData {
    @Override
    public List<Rollup> listRollups(int tableId) {
        List<Rollup> rollups = settings.isEnabled(Setting.USE_ROLLUPS)
                ? service.getRollups()
                        .listRollups(
                                snapshot,
                                tableId,
                                rollup -> usage.triesMissedRollups || !service.isMissedRepeatedly(rollup))
                : List.of();
        return rollups.isEmpty() || settings.isEnabled(Setting.QUERY_CACHE)
                ? rollups
                : rollups.stream()
                        .filter(rollup -> !rollup.definition().isAutomatic())
                        .toList();
    }

    @Override
    public void recordMismatch(Rollup rollup, Supplier<String> reason) {
        if (!rollup.definition().isAutomatic()) {
            usage.notesByPrefix.putIfAbsent("Rollup " + rollup.name() + " does not match: ", reason);
        }
    }

    @Override
    public boolean acceptsProposals() {
        return service.findAdvisor() != null
                && settings.isEnabled(Setting.QUERY_CACHE)
                && settings.isEnabled(Setting.USE_ROLLUPS);
    }

    @Override
    public double getSamplingDraw() {
        return usage.samplingDraw;
    }

    @Override
    public void proposeRollup(Rollup rollup, double probability) {
        usage.probabilitiesByProposal.put(rollup, probability);
    }

    @Override
    public @Nullable TableIndex findIndex(int tableId, int columnId, DataType type) {
        for (CatalogObject object : snapshot.getObjects().listChildren(tableId)) {
            for (IndexLayout layout : object.columnIds().contains(columnId)
                    ? service.getIndexes().getCatalog().listLayouts(snapshot, object)
                    : List.<IndexLayout>of()) {
                if (layout.columnId() == columnId
                        && layout.type().equals(type)
                        && settings.isEnabled(Setting.USE_INDEXES)) {
                    return (table, manifests, keys) -> recordLookup(
                            object,
                            new IndexClient(service.getIndexes(), layout).findCandidates(table, manifests, keys));
                }
            }
        }
        return null;
    }

    private List<TableIndex.Candidates> recordLookup(CatalogObject index, List<TableIndex.Candidates> candidates) {
        service.recordUse(index);
        usage.notesByPrefix.put(
                "Index " + index.name() + ": ",
                () -> "files with a key: %d, files not covered: %d"
                        .formatted(
                                candidates.stream()
                                        .mapToInt(files -> files.blocksByFile().size())
                                        .sum(),
                                candidates.stream()
                                        .mapToInt(
                                                files -> files.uncoveredFiles().cardinality())
                                        .sum()));
        return candidates;
    }
}
