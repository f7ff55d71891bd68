package io.nyala.storage.repair;

import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.references.StoredFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Divides files into the requests of a maintenance task. Progress is known, and a task can stop, only between requests. */
final class FileBatches {
    private static final long BATCH_SECONDS = 4;

    private FileBatches() {}

    /** Returns consecutive batches of up to maxFileCount files, each of which ends once it takes BATCH_SECONDS at bytesPerSecond. */
    static List<List<StoredFile>> divideFiles(List<StoredFile> files, int maxFileCount, long bytesPerSecond) {
        List<List<StoredFile>> batches = new ArrayList<>();
        for (int index = 0; index < files.size(); index += batches.getLast().size()) {
            batches.add(selectPrefix(
                    files.subList(index, Math.min(files.size(), index + maxFileCount)),
                    FileIdentity::sizeBytes,
                    bytesPerSecond,
                    BATCH_SECONDS));
        }
        return batches;
    }

    /** Returns the shortest prefix of files that takes durationSeconds at bytesPerSecond, or all files. */
    static List<StoredFile> selectPrefix(
            List<StoredFile> files, ToLongFunction<FileIdentity> costBytes, long bytesPerSecond, long durationSeconds) {
        int fileCount = 0;
        for (long byteCount = 0;
                fileCount < files.size() && byteCount / durationSeconds < Math.max(1, bytesPerSecond);
                fileCount++) {
            byteCount += costBytes.applyAsLong(files.get(fileCount).identity());
        }
        return files.subList(0, fileCount);
    }
}
