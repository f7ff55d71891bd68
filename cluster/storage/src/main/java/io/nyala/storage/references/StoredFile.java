package io.nyala.storage.references;

import io.nyala.storage.local.FileIdentity;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A file that Nyala owns and replicates, whatever its content. */
public record StoredFile(FileIdentity identity, int replicaSetId, FileState state) {
    public long getFileId() {
        return identity.fileId();
    }

    /** Returns the identities of those files that have state. */
    public static List<FileIdentity> selectFiles(List<StoredFile> files, FileState state) {
        return files.stream()
                .filter(file -> file.state == state)
                .map(StoredFile::identity)
                .toList();
    }

    public static long sumBytes(List<StoredFile> files) {
        return files.stream().mapToLong(file -> file.identity.sizeBytes()).sum();
    }

    public static Map<Integer, List<StoredFile>> groupBySetId(List<StoredFile> files) {
        return files.stream().collect(Collectors.groupingBy(StoredFile::replicaSetId));
    }
}
