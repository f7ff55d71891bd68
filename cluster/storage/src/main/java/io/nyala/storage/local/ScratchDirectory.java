package io.nyala.storage.local;

import io.nyala.common.FileTrees;
import io.nyala.storage.disk.DiskCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A directory for the temporary files of queries. Their file calls must go through runCall. */
public record ScratchDirectory(Path path, @Nullable Disk disk) {
    /** For a directory outside the storage directories. */
    public ScratchDirectory(Path path) {
        this(path, null);
    }

    /** See Disk.runCall. */
    public <T> T runCall(DiskCall<T> call) throws IOException {
        return disk == null ? call.runCall() : disk.runCall(call);
    }

    /** Never creates a missing storage directory, which would then count as a replaced disk. */
    void createDirectory() throws IOException {
        if (disk == null) {
            Files.createDirectories(path);
        } else {
            FileTrees.createDirectoriesBelow(disk.getPath(), path);
        }
    }
}
