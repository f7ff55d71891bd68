package io.nyala.metadata.store;

import io.nyala.common.DurableFiles;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobFile;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.blob.CorruptBlobException;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of blobs. It holds a magic number, the format version, the
 * blob count, an index entry (id, length, CRC32C of id and content) per blob, and the contents in the same order.
 */
public final class PackFile {
    private static final int MAGIC = 0x4E59504B;

    /** No checksum covers it, so a value that differs in one bit counts as corruption. Later versions must skip such values. */
    private static final int FORMAT_VERSION = 1;

    private static final int HEADER_BYTES = 12;
    private static final int INDEX_ENTRY_BYTES = 24;

    private final BlobFile file;

    /** The file was read, and is not what was written. Other IOExceptions say nothing about its content. */
    public static final class CorruptPackException extends IOException {
        private static final long serialVersionUID = 1L;

        CorruptPackException(Path path, @Nullable Throwable cause) {
            super(path + " is truncated, corrupt or not a metadata file", cause);
        }
    }

    private PackFile(Path path) throws IOException {
        file = new BlobFile(path);
    }

    /** Opens a pack and verifies every checksum. */
    public static PackFile open(Path path) throws IOException {
        PackFile pack = new PackFile(path);
        try {
            ByteBuffer header = ByteBuffer.wrap(pack.file.copyBytes(0, HEADER_BYTES));
            int magic = header.getInt();
            int formatVersion = header.getInt();
            if (magic != MAGIC || Integer.bitCount(formatVersion ^ FORMAT_VERSION) == 1) {
                throw new CorruptPackException(path, null);
            }
            if (formatVersion != FORMAT_VERSION) {
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        path + " has format version " + formatVersion + ", but this release reads version "
                                + FORMAT_VERSION);
            }
            pack.readBlobs().forEach(Blob::getContent);
        } catch (CorruptBlobException e) {
            throw new CorruptPackException(path, e);
        }
        return pack;
    }

    /** Writes blobs atomically and durably, and moves each of them from the heap to the new file. */
    public static PackFile write(Path path, List<Blob> blobs) throws IOException {
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
        try (FileChannel channel = FileChannel.open(
                temporaryPath,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.WRITE)) {
            DataOutputStream output =
                    new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel), 64 << 10));
            output.writeInt(MAGIC);
            output.writeInt(FORMAT_VERSION);
            output.writeInt(blobs.size());
            for (Blob blob : blobs) {
                output.writeLong(blob.getId().high());
                output.writeLong(blob.getId().low());
                output.writeInt(blob.getSizeBytes());
                output.writeInt(blob.getChecksum());
            }
            for (Blob blob : blobs) {
                blob.getBytes().writeTo(output);
            }
            output.flush();
            channel.force(true);
            Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryPath);
        }
        DurableFiles.syncPath(Objects.requireNonNull(path.toAbsolutePath().getParent()));
        PackFile pack = new PackFile(path);
        Iterator<Blob> storedBlobs = pack.readBlobs().iterator();
        blobs.forEach(blob -> blob.moveTo(storedBlobs.next()));
        return pack;
    }

    public Path getPath() {
        return file.getPath();
    }

    public long getSizeBytes() {
        return file.getSizeBytes();
    }

    /**
     * Returns new Blob objects in the order in which they were written. The pack keeps no index on the heap. A corrupt id
     * or checksum shows when its blob is read.
     */
    public List<Blob> readBlobs() {
        long blobCount = ByteBuffer.wrap(file.copyBytes(HEADER_BYTES - Integer.BYTES, Integer.BYTES))
                .getInt();
        ByteBuffer index = ByteBuffer.wrap(file.copyBytes(HEADER_BYTES, blobCount * INDEX_ENTRY_BYTES));
        List<Blob> blobs = new ArrayList<>();
        long offset = (long) HEADER_BYTES + index.remaining();
        while (index.hasRemaining()) {
            BlobId blobId = new BlobId(index.getLong(), index.getLong());
            int length = index.getInt();
            blobs.add(new Blob(blobId, file, offset, length, index.getInt()));
            offset += length;
        }
        if (offset != file.getSizeBytes()) {
            throw file.markCorrupt(HEADER_BYTES);
        }
        return blobs;
    }

    /** Returns no blobs if a read of this pack has failed. */
    List<Blob> readReusableBlobs() {
        try {
            return file.isCorrupt() ? List.of() : readBlobs();
        } catch (CorruptBlobException _) {
            return List.of();
        }
    }

    /** Returns the bytes that blob takes in a pack. */
    static long getStoredSize(Blob blob) {
        return blob.getSizeBytes() + (long) INDEX_ENTRY_BYTES;
    }
}
