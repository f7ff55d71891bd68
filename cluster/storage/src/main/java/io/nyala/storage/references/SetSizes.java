package io.nyala.storage.references;

import io.nyala.metadata.blob.Blob;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/** The bytes of the live files of every replica set. An update reads only the manifests that have come or gone. Not thread-safe. */
public final class SetSizes {
    private Map<Blob, ManifestSummary> countedManifests = Map.of();
    private Int2LongOpenHashMap bytesBySetId = new Int2LongOpenHashMap();

    /** The next call changes the returned map. */
    public Int2LongMap sumBytesBySetId(IndexedFiles files) {
        Map<Blob, ManifestSummary> oldManifests = countedManifests;
        Int2LongOpenHashMap sums = bytesBySetId;
        // If a manifest cannot be read, the next call starts over.
        countedManifests = Map.of();
        bytesBySetId = new Int2LongOpenHashMap();
        Map<Blob, ManifestSummary> newManifests = new HashMap<>();
        files.tables.forEach(
                table -> table.manifests().forEach(summary -> newManifests.put(summary.getBlob(), summary)));
        addDifference(newManifests, oldManifests, 1, sums);
        addDifference(oldManifests, newManifests, -1, sums);
        countedManifests = newManifests;
        bytesBySetId = sums;
        return sums;
    }

    private static void addDifference(
            Map<Blob, ManifestSummary> manifests,
            Map<Blob, ManifestSummary> omittedManifests,
            int sign,
            Int2LongOpenHashMap sums) {
        manifests.forEach((blob, summary) -> {
            if (!omittedManifests.containsKey(blob)) {
                ManifestFiles files = summary.readFiles(FileState.LIVE);
                for (int index = 0; index < files.getFileCount(); index++) {
                    sums.addTo(files.getReplicaSetId(index), sign * files.getSizeBytes(index));
                }
                FileReferences.yieldCarrier();
            }
        });
    }
}
