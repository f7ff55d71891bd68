package io.nyala.storage.references;

import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The stored files of one snapshot, as a FileIndex has summarized them. A search in the local replica sets reads no manifest,
 * and any other reads only those that may have a result. Immutable.
 */
public final class IndexedFiles {
    static final IndexedFiles EMPTY = new IndexedFiles(IntSet.of(), List.of(), List.of());

    record TableSummary(TableMetadata table, List<ManifestSummary> manifests) {}

    /** Receives a file once for each reference to it. */
    @FunctionalInterface
    public interface ReferenceVisitor {
        void visitReference(long fileId, int replicaSetId);
    }

    final IntSet localSetIds;

    /** In id order. */
    final List<TableSummary> tables;

    final List<ManifestSummary> retiredManifests;

    IndexedFiles(IntSet localSetIds, List<TableSummary> tables, List<ManifestSummary> retiredManifests) {
        this.localSetIds = localSetIds;
        this.tables = tables;
        this.retiredManifests = retiredManifests;
    }

    /** As findFiles, for the replica sets of this worker. */
    public List<StoredFile> findLocalFiles(LongPredicate fileIdFilter) {
        return findFiles(localSetIds, fileIdFilter);
    }

    /** Returns each file once. A file with a live reference in one of setIds is live. */
    public List<StoredFile> findFiles(IntSet setIds, LongPredicate fileIdFilter) {
        LongSet foundIds = new LongOpenHashSet();
        LongPredicate filter = fileIdFilter.and(foundIds::add);
        boolean areAllLocal = localSetIds.containsAll(setIds);
        int[] setIdArray = setIds.toIntArray();
        List<StoredFile> result = new ArrayList<>();
        forEachManifest((summary, state) -> {
            if (areAllLocal) {
                summary.collectLocalFiles(setIds, filter, state, result);
            } else if (summary.mayContainSet(setIdArray)) {
                ManifestFiles files = summary.readFiles(state);
                for (int index = 0; index < files.getFileCount(); index++) {
                    if (setIds.contains(files.getReplicaSetId(index)) && filter.test(files.getFileId(index))) {
                        result.add(files.getFile(index));
                    }
                }
                FileReferences.yieldCarrier();
            }
        });
        return result;
    }

    /** Passes the live and retired references to fileIds, in any replica set, to visitor. */
    public void forEachReference(LongSet fileIds, ReferenceVisitor visitor) {
        forEachReference(fileIds, _ -> true, visitor);
    }

    private void forEachReference(
            LongSet fileIds, Predicate<ManifestSummary> manifestFilter, ReferenceVisitor visitor) {
        long[] sortedIds = fileIds.longStream().sorted().toArray();
        forEachManifest((summary, state) -> {
            if (manifestFilter.test(summary) && summary.mayContainFile(sortedIds)) {
                ManifestFiles files = summary.readFiles(state);
                for (int index = 0; index < files.getFileCount(); index++) {
                    if (fileIds.contains(files.getFileId(index))) {
                        visitor.visitReference(files.getFileId(index), files.getReplicaSetId(index));
                    }
                }
                FileReferences.yieldCarrier();
            }
        });
    }

    public LongSet findUnreferencedIds(LongStream fileIds) {
        LongSet unreferencedIds = LongOpenHashSet.toSet(fileIds);
        removeReferencedIds(unreferencedIds, _ -> true);
        return unreferencedIds;
    }

    /**
     * Removes from purgedIds, the files of purged entries, those that another entry names: content that has passed to an entry with
     * a deletion vector, and vector files. Entries are purged in the order of their retirement, so that entry has a vector.
     */
    public void removeSharedIds(LongSet purgedIds) {
        removeReferencedIds(purgedIds, ManifestSummary::hasDeletionVectors);
    }

    /** @param manifestFilter selects the manifests to search for the files that are in no local set */
    private void removeReferencedIds(LongSet fileIds, Predicate<ManifestSummary> manifestFilter) {
        long[] sortedIds = fileIds.longStream().sorted().toArray();
        List<StoredFile> localFiles = new ArrayList<>();
        forEachManifest((summary, state) -> {
            if (summary.mayContainFile(sortedIds)) {
                summary.collectLocalFiles(localSetIds, fileIds::contains, state, localFiles);
            }
        });
        localFiles.forEach(file -> fileIds.remove(file.getFileId()));
        forEachReference(new LongOpenHashSet(fileIds), manifestFilter, (fileId, _) -> fileIds.remove(fileId));
    }

    /** Passes each live manifest that may have a file of setId to action, with the id of its table. */
    public void forEachLiveManifest(int setId, ObjIntConsumer<Manifest> action) {
        int[] setIds = {setId};
        for (TableSummary table : tables) {
            for (ManifestSummary summary : table.manifests) {
                if (summary.mayContainSet(setIds)) {
                    action.accept(summary.readManifest(), table.table.getId());
                    FileReferences.yieldCarrier();
                }
            }
        }
    }

    /** The live manifests come first. */
    private void forEachManifest(BiConsumer<ManifestSummary, FileState> action) {
        tables.forEach(table -> table.manifests.forEach(summary -> action.accept(summary, FileState.LIVE)));
        retiredManifests.forEach(summary -> action.accept(summary, FileState.RETIRED));
    }
}
