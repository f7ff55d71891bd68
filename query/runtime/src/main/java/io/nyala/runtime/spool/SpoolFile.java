package io.nyala.runtime.spool;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.Registration;
import io.nyala.storage.disk.StorageErrors;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A temporary file within the disk limit of a SpoolDirectory, created at the first write. Unlike a FileChannel, it stays
 * open when one of its users is interrupted. Thread-safe.
 */
public final class SpoolFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolFile.class);

    private final SpoolDirectory directory;
    /** Held during I/O. The monitor of this object is not, so that reserveLength never waits for the disk. */
    private final Object fileLock = new Object();

    private @Nullable RandomAccessFile file;

    @GuardedBy("this")
    private long reservedLength;

    /** Whether a write may have created the file. */
    @GuardedBy("this")
    private boolean isUsed;

    private volatile boolean isClosed;

    SpoolFile(SpoolDirectory directory) {
        this.directory = directory;
    }

    /** Throws if the file cannot grow to length within the directory's limit. Does no I/O. */
    synchronized void reserveLength(long length) {
        isUsed = true;
        if (length > reservedLength && !isClosed) {
            directory.reserveDisk(length - reservedLength);
            reservedLength = length;
        }
    }

    /** Waits for another thread's write, or until the disk counts as blocked. */
    public void writeAndWait(long position, byte[] bytes, int offset, int length) {
        Futures.awaitResult(directory
                .getWatchdog()
                .submitJob(
                        () -> {
                            writeBytes(position, bytes, offset, length);
                            return true;
                        },
                        directory.writeExecutor));
    }

    /** Waits for as long as the disk blocks. */
    public void writeBytes(long position, byte[] bytes, int offset, int length) {
        reserveLength(position + length);
        synchronized (fileLock) {
            try (Registration _ = directory.getWatchdog().beginCall()) {
                seekFile(position).write(bytes, offset, length);
            } catch (IOException e) {
                throw new NyalaException(StorageErrors.getSqlState(e), "cannot write to the spool directory: " + e, e);
            }
        }
    }

    public static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    /**
     * Waits for another thread's read, or until the disk counts as blocked.
     *
     * @param expectedChecksum the result of computeChecksum for the range before it was written
     */
    public void readAndWait(long position, byte[] bytes, int length, int expectedChecksum) {
        Futures.awaitResult(startRead(position, bytes, length, expectedChecksum));
    }

    /** Waits for as long as the disk blocks. */
    public void readBytes(long position, byte[] bytes, int length, int expectedChecksum) {
        synchronized (fileLock) {
            try (Registration _ = directory.getWatchdog().beginCall()) {
                seekFile(position).readFully(bytes, 0, length);
                if (computeChecksum(bytes, length) != expectedChecksum) {
                    throw new IOException("the data at byte " + position + " does not match its checksum");
                }
            } catch (IOException e) {
                throw new NyalaException(
                        SqlState.IO_ERROR, "cannot read from the spool directory: " + e.getMessage(), e);
            }
        }
    }

    /** Like readAndWait, without waiting. The result fails if the disk is blocked, and bytes may then still be written later. */
    CompletableFuture<byte[]> startRead(long position, byte[] bytes, int length, int expectedChecksum) {
        return directory
                .getWatchdog()
                .submitJob(
                        () -> {
                            readBytes(position, bytes, length, expectedChecksum);
                            return bytes;
                        },
                        directory.readExecutor);
    }

    /** Does not wait for a read or write that is in progress. */
    @Override
    public synchronized void close() {
        isClosed = true;
        directory.releaseDisk(reservedLength);
        reservedLength = 0;
        if (isUsed) {
            directory.writeExecutor.execute(this::closeFile);
        }
    }

    private void closeFile() {
        synchronized (fileLock) {
            try {
                if (file != null) {
                    file.close();
                }
            } catch (IOException e) {
                LOG.warn("Cannot close a spool file", e);
            }
        }
    }

    private RandomAccessFile seekFile(long position) throws IOException {
        if (isClosed) {
            throw new IOException("the file has been closed");
        }
        RandomAccessFile openFile = file == null ? directory.openFile() : file;
        file = openFile;
        openFile.seek(position);
        return openFile;
    }
}
