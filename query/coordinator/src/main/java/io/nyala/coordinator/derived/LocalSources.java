package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
import io.nyala.execution.derived.EntryBuilder;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.plan.routing.KeyRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The files of one table that this worker holds, by their source keys. It decodes only the manifests that a change affects. */
final class LocalSources implements SourceList {
    private final EntryBuilder builder;
    private final @Nullable PairLister pairs;
    private Map<Object, ManifestSources> sourcesByManifest = Map.of();
    private BitSet localSetIds = new BitSet();
    private @Nullable TableMetadata table;
    private final Map<ByteString, List<ScanSplit>> splitsBySourceKey = new HashMap<>();

    /** @param keyRange that of the first join key, if there is one */
    private record ManifestSources(
            BitSet setIds, @Nullable KeyRange keyRange, Map<ByteString, List<ScanSplit>> splitsBySourceKey) {}

    /** @param pairs for a rollup of two tables */
    LocalSources(EntryBuilder builder, @Nullable PairLister pairs) {
        this.pairs = pairs;
        this.builder = builder;
    }

    @Override
    public Map<ByteString, List<ScanSplit>> getSplitsBySourceKey() {
        return splitsBySourceKey;
    }

    @Override
    public boolean updateSources(MetadataSnapshot snapshot, TableMetadata newTable, BitSet newSetIds) {
        BitSet changedSetIds = (BitSet) newSetIds.clone();
        changedSetIds.xor(localSetIds);
        List<KeyRange> changedRanges = pairs == null ? List.of() : pairs.updatePartners(snapshot);
        if (newTable == table && changedSetIds.isEmpty() && changedRanges.isEmpty()) {
            return false;
        }
        Map<Object, ManifestSources> newSources = new HashMap<>();
        List<ManifestSources> addedSources = new ArrayList<>();
        for (Manifest manifest : newTable.getManifests()) {
            ManifestSources sources = sourcesByManifest.get(manifest.getIdentity());
            if (sources == null
                    || sources.setIds.intersects(changedSetIds)
                    || (sources.keyRange != null && changedRanges.stream().anyMatch(sources.keyRange::overlapsRange))) {
                sources = listSources(newTable, manifest, newSetIds);
                addedSources.add(sources);
            }
            newSources.put(manifest.getIdentity(), sources);
        }
        Set<ByteString> removedKeys = new HashSet<>();
        sourcesByManifest.forEach((identity, sources) -> {
            if (newSources.get(identity) != sources) {
                removedKeys.addAll(sources.splitsBySourceKey.keySet());
            }
        });
        int previousCount = splitsBySourceKey.size();
        for (ManifestSources sources : addedSources) {
            sources.splitsBySourceKey.keySet().forEach(removedKeys::remove);
            splitsBySourceKey.putAll(sources.splitsBySourceKey);
        }
        boolean hasChanged = table == null || splitsBySourceKey.size() > previousCount || !removedKeys.isEmpty();
        removedKeys.forEach(splitsBySourceKey::remove);
        sourcesByManifest = newSources;
        localSetIds = newSetIds;
        table = newTable;
        return hasChanged;
    }

    private ManifestSources listSources(TableMetadata newTable, Manifest manifest, BitSet newSetIds) {
        PairLister.ManifestPairs manifestPairs = pairs == null ? null : pairs.openManifest(newTable, manifest);
        ManifestSources sources = new ManifestSources(
                new BitSet(), manifestPairs == null ? null : manifestPairs.keyRange, new HashMap<>());
        for (int index = 0; index < manifest.getFileCount() && !manifest.isExternal(); index++) {
            int setId = manifest.getReplicaSetId(index);
            sources.setIds.set(setId);
            if (newSetIds.get(setId)) {
                ScanSplit split = new ScanSplit(
                        manifest.getFile(index),
                        newTable.getColumnMapping(manifest.getColumnMappingId(index)),
                        List.of());
                if (manifestPairs == null) {
                    builder.listSourceKeys(split).forEach(key -> sources.splitsBySourceKey.put(key, List.of(split)));
                } else {
                    sources.splitsBySourceKey.putAll(manifestPairs.listSources(index, split));
                }
            }
        }
        return sources;
    }
}
