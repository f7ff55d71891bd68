package io.nyala.storage.references;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.local.FileIdentity;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Enumerates the stored files that the metadata references. A pass creates objects only for the files that it returns. Immutable. */
public final class FileReferences {
    /** Receives a file once for each reference to it. */
    @FunctionalInterface
    public interface FileVisitor {
        void visitFile(long fileId, int replicaSetId);
    }

    /** The live manifests come first. */
    private final List<ManifestFiles> manifests;

    private FileReferences(Stream<TableMetadata> tables, List<Manifest> retiredManifests) {
        manifests = Stream.concat(
                        tables.flatMap(table -> table.getManifests().stream())
                                .map(manifest -> new ManifestFiles(manifest, FileState.LIVE)),
                        retiredManifests.stream().map(manifest -> new ManifestFiles(manifest, FileState.RETIRED)))
                .toList();
    }

    /** Returns the references to live and retired files. */
    public static FileReferences ofSnapshot(MetadataSnapshot snapshot) {
        return new FileReferences(snapshot.getTables(), snapshot.getRetiredManifests());
    }

    public static FileReferences ofLiveFiles(MetadataSnapshot snapshot) {
        return new FileReferences(snapshot.getTables(), List.of());
    }

    public static FileReferences ofTable(TableMetadata table) {
        return new FileReferences(Stream.of(table), List.of());
    }

    /** Returns the files that deletion frees. */
    public static LongStream streamFreedFileIds(FileDeletion.RemovedFiles deletion) {
        return deletion.manifests().stream()
                .flatMapToLong(manifest -> new ManifestFiles(manifest, FileState.RETIRED).streamFreedFileIds());
    }

    public static IntSet findSetIds(MetadataSnapshot snapshot, String workerName) {
        IntSet setIds = new IntOpenHashSet();
        for (ReplicaSet set : snapshot.getReplicaSets()) {
            if (set.workerNames().contains(workerName)) {
                setIds.add(set.id());
            }
        }
        return setIds;
    }

    /** Returns each file once. A file with a live reference is live. */
    public List<StoredFile> findFiles(IntSet setIds, LongPredicate fileIdFilter) {
        LongSet foundIds = new LongOpenHashSet();
        return streamFiles(manifests, setIds::contains, fileIdFilter.and(foundIds::add))
                .toList();
    }

    /** Decodes one manifest at a time, and returns a file once for each reference to it. */
    public Stream<StoredFile> streamFiles() {
        return streamFiles(manifests, _ -> true, _ -> true);
    }

    public Stream<FileIdentity> streamIdentities() {
        return streamFiles().map(StoredFile::identity);
    }

    /** As streamFiles, for setIds. The order of the manifests is random, so that passes which never end reach every file. */
    public Stream<StoredFile> streamShuffledFiles(IntSet setIds) {
        List<ManifestFiles> shuffledManifests = new ArrayList<>(manifests);
        Collections.shuffle(shuffledManifests);
        return streamFiles(shuffledManifests, setIds::contains, _ -> true);
    }

    public void forEachFile(FileVisitor visitor) {
        for (ManifestFiles manifest : manifests) {
            for (int index = 0; index < manifest.getFileCount(); index++) {
                visitor.visitFile(manifest.getFileId(index), manifest.getReplicaSetId(index));
            }
            yieldCarrier();
        }
    }

    public LongSet findUnreferencedIds(LongStream fileIds) {
        LongSet unreferencedIds = LongOpenHashSet.toSet(fileIds);
        forEachFile((fileId, _) -> unreferencedIds.remove(fileId));
        return unreferencedIds;
    }

    public Int2LongMap sumBytesBySetId() {
        Int2LongOpenHashMap bytesBySetId = new Int2LongOpenHashMap();
        for (ManifestFiles manifest : manifests) {
            for (int index = 0; index < manifest.getFileCount(); index++) {
                bytesBySetId.addTo(manifest.getReplicaSetId(index), manifest.getSizeBytes(index));
            }
            yieldCarrier();
        }
        return bytesBySetId;
    }

    /** Virtual threads are not preempted, and client sessions share their carriers. */
    @SuppressWarnings("ThreadPriorityCheck")
    public static void yieldCarrier() {
        Thread.yield();
    }

    private static Stream<StoredFile> streamFiles(
            List<ManifestFiles> manifests, IntPredicate setIdFilter, LongPredicate fileIdFilter) {
        return manifests.stream().flatMap(manifest -> {
            List<StoredFile> files = new ArrayList<>();
            for (int index = 0; index < manifest.getFileCount(); index++) {
                if (setIdFilter.test(manifest.getReplicaSetId(index)) && fileIdFilter.test(manifest.getFileId(index))) {
                    files.add(manifest.getFile(index));
                }
            }
            yieldCarrier();
            return files.stream();
        });
    }
}
