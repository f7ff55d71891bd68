package io.nyala.storage.references;

import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The files of this worker's open writes, with their current holders. The metadata does not list them. Thread-safe. */
public final class AnnouncedFiles {
    private final Map<Long, Map<Long, NewFile>> filesByWriteId = new ConcurrentHashMap<>();

    /** The writes of temporary tables, which get no further files. */
    private final Set<Long> retainedWriteIds = ConcurrentHashMap.newKeySet();

    public void addFile(NewFile file) {
        filesByWriteId
                .computeIfAbsent(FileIds.getWriteId(file.fileId()), _ -> new ConcurrentHashMap<>())
                .putIfAbsent(file.fileId(), file);
    }

    public void retainWrite(long writeId) {
        retainedWriteIds.add(writeId);
    }

    public void releaseWrite(long writeId) {
        retainedWriteIds.remove(writeId);
    }

    public boolean isRetained(long writeId) {
        return retainedWriteIds.contains(writeId);
    }

    public void removeOtherWrites(Set<Long> openWriteIds) {
        filesByWriteId.keySet().retainAll(openWriteIds);
        retainedWriteIds.retainAll(openWriteIds);
    }

    public void forEachWrite(BiConsumer<Long, Collection<NewFile>> action) {
        filesByWriteId.forEach((writeId, files) -> action.accept(writeId, files.values()));
    }

    public Stream<NewFile> streamRetainedFiles() {
        return retainedWriteIds.stream().flatMap(writeId -> getFiles(writeId).values().stream());
    }

    public Optional<List<String>> findHolders(long fileId) {
        return Optional.ofNullable(getFiles(FileIds.getWriteId(fileId)).get(fileId))
                .map(NewFile::workerNames);
    }

    public void setHolders(long fileId, List<String> workerNames) {
        filesByWriteId.computeIfPresent(FileIds.getWriteId(fileId), (_, files) -> {
            files.computeIfPresent(fileId, (_, file) -> file.withWorkerNames(workerNames));
            return files;
        });
    }

    private Map<Long, NewFile> getFiles(long writeId) {
        return filesByWriteId.getOrDefault(writeId, Map.of());
    }
}
