package io.nyala.storage.references;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.local.FileIdentity;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Enumerates all live stored files, as a backup needs. A worker's maintenance uses its FileIndex instead. Immutable. */
public final class FileReferences {
    private final List<Manifest> manifests;

    private FileReferences(Stream<TableMetadata> tables) {
        manifests = tables.flatMap(table -> table.getManifests().stream()).toList();
    }

    public static FileReferences ofLiveFiles(MetadataSnapshot snapshot) {
        return new FileReferences(snapshot.getTables());
    }

    public static FileReferences ofTable(TableMetadata table) {
        return new FileReferences(Stream.of(table));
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

    /** Decodes one manifest at a time, and returns a file once for each reference to it. */
    public Stream<StoredFile> streamFiles() {
        return manifests.stream().flatMap(manifest -> {
            ManifestFiles files = new ManifestFiles(manifest, FileState.LIVE);
            yieldCarrier();
            return IntStream.range(0, files.getFileCount()).mapToObj(files::getFile);
        });
    }

    public Stream<FileIdentity> streamIdentities() {
        return streamFiles().map(StoredFile::identity);
    }

    /** Virtual threads are not preempted, and client sessions share their carriers. */
    @SuppressWarnings("ThreadPriorityCheck")
    public static void yieldCarrier() {
        Thread.yield();
    }
}
