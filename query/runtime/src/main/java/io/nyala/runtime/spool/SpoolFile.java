package io.nyala.runtime.spool;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file within the disk limit of a SpoolDirectory, created at the first write. Unlike a FileChannel, it stays
 * open when one of its users is interrupted. Thread-safe.
 */
public final class SpoolFile implements AutoCloseable {
    private final SpoolDirectory directory;
    /** Held during I/O. The monitor of this object is not, so that reserveLength never waits for the disk. */
    private final Object fileLock = new Object();

    private @Nullable RandomAccessFile file;

    @GuardedBy("this")
    private long reservedLength;

    private volatile boolean isClosed;

    SpoolFile(SpoolDirectory directory) {
        this.directory = directory;
    }

    /** Throws if the file cannot grow to length within the directory's limit. Does no I/O. */
    synchronized void reserveLength(long length) {
        if (length > reservedLength && !isClosed) {
            directory.reserveDisk(length - reservedLength);
            reservedLength = length;
        }
    }

    public void writeBytes(long position, byte[] bytes, int offset, int length) {
        reserveLength(position + length);
        synchronized (fileLock) {
            try {
                seekFile(position).write(bytes, offset, length);
            } catch (IOException e) {
                throw new NyalaException(
                        SqlState.DISK_FULL, "cannot write to the spool directory: " + e.getMessage(), e);
            }
        }
    }

    public static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    /** @param expectedChecksum the result of computeChecksum for the range before it was written */
    public void readBytes(long position, byte[] bytes, int length, int expectedChecksum) {
        synchronized (fileLock) {
            try {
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

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            directory.releaseDisk(reservedLength);
            reservedLength = 0;
        }
        synchronized (fileLock) {
            try {
                if (file != null) {
                    file.close();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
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
