package io.nyala.coordinator.spool;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;

/** Creates the spools of one worker, and bounds the heap that they hold together. */
public final class SpoolDirectory {
    private final Path directory;
    private final AtomicLong availableMemoryBytes;

    /** Spool files are unlinked as soon as they are open, so directory holds nothing after a crash. */
    public SpoolDirectory(Path directory, long memoryLimitBytes) {
        this.directory = directory;
        this.availableMemoryBytes = new AtomicLong(memoryLimitBytes);
    }

    public ResultSpool createSpool() {
        return new ResultSpool(this);
    }

    boolean reserveMemory(long byteCount) {
        if (availableMemoryBytes.addAndGet(-byteCount) >= 0) {
            return true;
        }
        releaseMemory(byteCount);
        return false;
    }

    void releaseMemory(long byteCount) {
        availableMemoryBytes.addAndGet(byteCount);
    }

    FileChannel openFile() throws IOException {
        Path file = Files.createTempFile(Files.createDirectories(directory), "result", ".spool");
        return FileChannel.open(
                file, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
    }
}
