package io.nyala.storage.local;

import io.nyala.common.FileTrees;
import io.nyala.storage.disk.DiskCall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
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

    /** Never creates its parent. A missing storage directory or data directory would then count as a replaced disk. */
    void createDirectory() throws IOException {
        Path directory = path.toAbsolutePath();
        FileTrees.createDirectoriesBelow(Objects.requireNonNullElse(directory.getParent(), directory), directory);
    }
}
