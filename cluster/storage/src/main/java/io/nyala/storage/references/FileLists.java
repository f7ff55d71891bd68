package io.nyala.storage.references;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.storage.local.FileIdentity;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Passes over all manifests of a snapshot. They create objects only for the files that they return. */
public final class FileLists {
    private FileLists() {}

    public static IntSet findSetIds(MetadataSnapshot snapshot, String workerName) {
        IntSet setIds = new IntOpenHashSet();
        for (ReplicaSet set : snapshot.getReplicaSets()) {
            if (set.workerNames().contains(workerName)) {
                setIds.add(set.id());
            }
        }
        return setIds;
    }

    public static List<Manifest> listManifests(MetadataSnapshot snapshot) {
        return snapshot.getTables()
                .flatMap(table -> table.getManifests().stream())
                .toList();
    }

    public static List<DataFile> findFiles(MetadataSnapshot snapshot, IntSet setIds, LongPredicate fileIdFilter) {
        List<DataFile> files = new ArrayList<>();
        for (Manifest manifest : listManifests(snapshot)) {
            files.addAll(findFiles(manifest, setIds, fileIdFilter));
        }
        return files;
    }

    /** Returns files that only earlier versions and dropped tables have. */
    public static List<DataFile> findRetiredFiles(
            MetadataSnapshot snapshot, IntSet setIds, LongPredicate fileIdFilter) {
        return snapshot.getRetiredManifests().stream()
                .flatMap(manifest -> findFiles(manifest, setIds, fileIdFilter).stream())
                .toList();
    }

    public static List<DataFile> findFiles(Manifest manifest, IntSet setIds, LongPredicate fileIdFilter) {
        List<DataFile> files = new ArrayList<>();
        for (int index = 0; index < manifest.getFileCount(); index++) {
            if (setIds.contains(manifest.getReplicaSetId(index)) && fileIdFilter.test(manifest.getFileId(index))) {
                files.add(manifest.getFile(index));
            }
        }
        yieldCarrier();
        return files;
    }

    public static Map<Integer, List<FileIdentity>> groupBySetId(List<DataFile> files) {
        return files.stream()
                .collect(Collectors.groupingBy(
                        DataFile::replicaSetId, Collectors.mapping(FileIdentity::of, Collectors.toList())));
    }

    public static Int2LongMap sumBytesBySetId(MetadataSnapshot snapshot) {
        Int2LongOpenHashMap bytesBySetId = new Int2LongOpenHashMap();
        for (Manifest manifest : listManifests(snapshot)) {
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
}
