package io.nyala.storage.local;

import io.nyala.common.DurableFiles;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Calls fsync on files that may have been fsynced before. Linux reports a failed write-back once and then treats the
 * pages as clean, so a second fsync would succeed for data that is only in the page cache. Thread-safe.
 */
public final class FileSyncer {
    @FunctionalInterface
    interface SyncCall {
        void syncPath(Path path) throws IOException;
    }

    private final SyncCall syncCall;
    private final Set<Inode> failedInodes = ConcurrentHashMap.newKeySet();

    public FileSyncer() {
        this(DurableFiles::syncPath);
    }

    FileSyncer(SyncCall syncCall) {
        this.syncCall = syncCall;
    }

    /** After one failure, fails for every link to the file until the file has been written again. */
    public void syncFile(Path path) throws IOException {
        Inode inode = Inode.readFrom(path);
        if (failedInodes.contains(inode)) {
            throw new IOException("an earlier fsync of the file failed, so it must be written again");
        }
        try {
            syncCall.syncPath(path);
        } catch (FileSystemException | ClosedChannelException e) {
            // The file could not be opened, or the thread was interrupted.
            throw e;
        } catch (IOException e) {
            failedInodes.add(inode);
            throw e;
        }
    }
}
