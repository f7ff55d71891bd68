package io.nyala.storage.references;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.Manifest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Protects the files that several entries name: content that has passed to an entry with a deletion vector, and vector files.
 * Entries are purged in the order of their retirement, so any that outlives another with the same file has a vector.
 */
public final class SharedFiles {
    private SharedFiles() {}

    /** Returns those of purgedIds, the files of purged entries, that no live or retired entry of snapshot names. */
    public static LongStream selectUnreferencedIds(LongStream purgedIds, MetadataSnapshot snapshot) {
        LongSet fileIds = LongOpenHashSet.toSet(purgedIds);
        if (!fileIds.isEmpty()) {
            Stream.concat(
                            snapshot.getTables().flatMap(table -> table.getManifests().stream()),
                            snapshot.getRetiredManifests().stream())
                    .filter(Manifest::hasDeletionVectors)
                    .forEach(manifest -> {
                        ManifestFiles files = new ManifestFiles(manifest, FileState.LIVE);
                        for (int index = 0; index < files.getFileCount(); index++) {
                            fileIds.remove(files.getFileId(index));
                        }
                        FileReferences.yieldCarrier();
                    });
        }
        return fileIds.longStream();
    }
}
