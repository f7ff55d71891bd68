package io.nyala.storage.references;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.references.IndexedFiles.TableSummary;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's index of the stored files. It compares each snapshot with the previous one by the identity of their immutable
 * tables and manifests, and reads only the new manifests. So it needs no event, and also follows a snapshot that is older, or
 * of another history. See journal/file-index.md. Thread-safe.
 */
public final class FileIndex {
    private final String workerName;

    @GuardedBy("this")
    private @Nullable MetadataSnapshot indexedSnapshot;

    @GuardedBy("this")
    private IndexedFiles files = IndexedFiles.EMPTY;

    public FileIndex(String workerName) {
        this.workerName = workerName;
    }

    /** Blocks. The first call reads every manifest. */
    public synchronized IndexedFiles getFiles(MetadataSnapshot snapshot) {
        if (snapshot != indexedSnapshot) {
            files = indexSnapshot(snapshot, FileReferences.findSetIds(snapshot, workerName), files);
            indexedSnapshot = snapshot;
        }
        return files;
    }

    private static IndexedFiles indexSnapshot(MetadataSnapshot snapshot, IntSet localSetIds, IndexedFiles previous) {
        int[] changedSetIds = IntStream.concat(localSetIds.intStream(), previous.localSetIds.intStream())
                .filter(setId -> localSetIds.contains(setId) != previous.localSetIds.contains(setId))
                .toArray();
        IdentityHashMap<TableMetadata, TableSummary> unchangedTables = new IdentityHashMap<>(previous.tables.size());
        IdentityHashMap<Object, ManifestSummary> summariesByBlob = new IdentityHashMap<>();
        Consumer<ManifestSummary> addIfCurrent = summary -> {
            if (!summary.mayContainSet(changedSetIds)) {
                summariesByBlob.put(summary.getBlob(), summary);
            }
        };
        previous.retiredManifests.forEach(addIfCurrent);
        for (TableSummary summary : previous.tables) {
            if (changedSetIds.length == 0
                    && snapshot.findRelation(summary.table().getId()).orElse(null) == summary.table()) {
                unchangedTables.put(summary.table(), summary);
            } else {
                summary.manifests().forEach(addIfCurrent);
            }
        }
        Function<Manifest, ManifestSummary> summarizer = manifest -> summariesByBlob.computeIfAbsent(
                manifest.getIdentity(), blob -> new ManifestSummary((Blob) blob, localSetIds));
        return new IndexedFiles(
                localSetIds,
                snapshot.getTables()
                        .map(table -> Objects.requireNonNullElseGet(
                                unchangedTables.get(table),
                                () -> new TableSummary(
                                        table,
                                        table.getManifests().stream()
                                                .map(summarizer)
                                                .toList())))
                        .toList(),
                snapshot.getRetiredManifests().stream().map(summarizer).toList());
    }
}
