package io.nyala.storage.local;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.ParquetInput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Keeps an uploaded file on disk while it is decoded. The client cannot send it again, so it is on two disks if there are several. */
public final class UploadFiles implements RangeReader {
    private static final long RESERVED_BYTES = 256 << 20;
    private static final long SPACE_CHECK_BYTES = 16 << 20;

    /** Runs the file operations of one disk. */
    @FunctionalInterface
    private interface DiskRunner {
        void runAction(Disk.Action action) throws IOException;
    }

    @FunctionalInterface
    private interface CopyAction {
        void runAction(Copy copy) throws IOException;
    }

    /** A file that has no name once it is open. */
    private static final class Copy {
        final Path path;
        final DiskRunner runner;
        final CompletableFuture<FileChannel> channel = new CompletableFuture<>();

        Copy(Path path, DiskRunner runner) {
            this.path = path;
            this.runner = runner;
        }

        void openFile() throws IOException {
            channel.complete(FileChannel.open(
                    path,
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE));
        }

        void appendBytes(long position, ByteBuffer bytes) throws IOException {
            if (position % SPACE_CHECK_BYTES == 0
                    && path.resolveSibling(".").toFile().getUsableSpace() < RESERVED_BYTES) {
                throw new NyalaException(SqlState.DISK_FULL, "the disk of the receiving worker is full");
            }
            while (bytes.hasRemaining()) {
                channel.resultNow().write(bytes);
            }
        }

        /** Closing waits for a blocked call, so it gets a thread of its own. */
        void closeFile() {
            channel.thenAcceptAsync(
                    opened -> {
                        try {
                            opened.close();
                        } catch (IOException _) {
                            // The descriptor is released anyway, and the content is no longer needed.
                        }
                    },
                    Thread.ofPlatform().daemon().name("storage-upload-close")::start);
        }
    }

    /** The copies that have had no error. */
    private final List<Copy> copies;

    private BlockChecksums checksums = BlockChecksums.computeChecksums(new byte[0]);

    private UploadFiles(List<Copy> copies) {
        this.copies = new CopyOnWriteArrayList<>(copies);
    }

    /**
     * Copies source, up to maxBytes, to a new file at path, which is deleted when the result is closed. Each read of the
     * result is verified against the bytes that source gave.
     */
    public static ParquetInput spoolFile(InputStream source, long maxBytes, Path path) throws IOException {
        return new UploadFiles(List.of(new Copy(path, Disk.Action::runAction))).receiveBytes(source, maxBytes);
    }

    /** As for a path, with a copy on each of up to two of disks. */
    public static ParquetInput spoolFile(InputStream source, long maxBytes, DiskSet disks) throws IOException {
        return new UploadFiles(disks.chooseDiskPair().stream()
                        .map(disk -> new Copy(disk.getDirectory().createTemporaryPath(), disk::runAction))
                        .toList())
                .receiveBytes(source, maxBytes);
    }

    @Override
    public long getSizeBytes() {
        return checksums.sizeBytes();
    }

    @Override
    public void readBytes(long position, byte[] target, int targetStart, int length) throws IOException {
        for (Copy copy : copies) {
            // A blocked read may complete after target has been reused.
            byte[] buffer = copies.size() == 1 && targetStart == 0 ? target : new byte[length];
            if (tryAction(copy, _ -> {
                new ChannelInput(copy.channel.resultNow()).readBytes(position, buffer, length);
                checksums.verifyBlocks(position, buffer, 0, length);
            })) {
                if (buffer != target) {
                    System.arraycopy(buffer, 0, target, targetStart, length);
                }
                return;
            }
        }
        throw new IOException("no disk has a readable copy");
    }

    @Override
    public void close() {
        copies.forEach(Copy::closeFile);
    }

    private ParquetInput receiveBytes(InputStream source, long maxBytes) throws IOException {
        try {
            runOnAllCopies(Copy::openFile);
            checksums = BlockChecksums.computeChecksums(
                    source,
                    maxBytes,
                    (position, bytes) -> runOnAllCopies(copy -> copy.appendBytes(position, bytes.duplicate())));

            return new VerifiedInput(
                    this,
                    checksums,
                    error -> new NyalaException(
                            SqlState.IO_ERROR,
                            "could not read the upload back from disk: " + error.getMessage(),
                            error));
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    private void runOnAllCopies(CopyAction action) throws IOException {
        for (Copy copy : copies) {
            tryAction(copy, action);
        }
    }

    /** After an error it gives up copy and returns false, or throws if copy is the last. */
    private boolean tryAction(Copy copy, CopyAction action) throws IOException {
        try {
            copy.runner.runAction(() -> action.runAction(copy));
            return true;
        } catch (IOException | NyalaException e) {
            if (copies.equals(List.of(copy))) {
                throw e;
            }
            copies.remove(copy);
            copy.closeFile();
            return false;
        }
    }
}
