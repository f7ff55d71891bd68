package io.nyala.metadata.store;

import io.nyala.common.DurableFiles;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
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
import java.util.zip.CRC32C;

/**
 * An immutable file of blobs that is read through a memory mapping. It holds a magic number, the format version, the
 * blob count, an index entry (id, length, CRC32C of id and content) per blob, and the contents in the same order.
 */
public final class PackFile {
    private static final int MAGIC = 0x4E59504B;
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 12;
    private static final int INDEX_ENTRY_BYTES = 24;

    private final Path path;
    private final MemorySegment mapping;

    private PackFile(Path path) throws IOException {
        this.path = path;
        try (FileChannel channel = FileChannel.open(path)) {
            mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
        }
    }

    /** Opens a pack and verifies every checksum. The mapping lasts as long as any of its blobs, even after deletion. */
    public static PackFile open(Path path) throws IOException {
        PackFile pack = new PackFile(path);
        try {
            ByteBuffer header = pack.mapping.asSlice(0, HEADER_BYTES).asByteBuffer();
            if (header.getInt() != MAGIC) {
                throw new IOException(path + " is not a metadata file");
            }
            int formatVersion = header.getInt();
            if (formatVersion != FORMAT_VERSION) {
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        path + " has format version " + formatVersion + ", but this release reads version "
                                + FORMAT_VERSION);
            }
            ByteBuffer index = pack.getIndex();
            List<Blob> blobs = pack.readBlobs();
            for (int blobIndex = 0; blobIndex < blobs.size(); blobIndex++) {
                if (computeChecksum(blobs.get(blobIndex))
                        != index.getInt((blobIndex + 1) * INDEX_ENTRY_BYTES - Integer.BYTES)) {
                    throw new IOException(path + " is corrupt: blob " + blobIndex + " does not match its checksum");
                }
            }
        } catch (IndexOutOfBoundsException e) {
            throw new IOException(path + " is truncated or corrupt", e);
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
                output.writeInt(computeChecksum(blob));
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
        return path;
    }

    public long getSizeBytes() {
        return mapping.byteSize();
    }

    /** Returns new Blob objects in the order in which they were written. The pack keeps no index on the heap. */
    public List<Blob> readBlobs() {
        ByteBuffer index = getIndex();
        List<Blob> blobs = new ArrayList<>();
        long offset = (long) HEADER_BYTES + index.remaining();
        while (index.hasRemaining()) {
            BlobId blobId = new BlobId(index.getLong(), index.getLong());
            int length = index.getInt();
            index.position(index.position() + Integer.BYTES);
            blobs.add(new Blob(blobId, mapping.asSlice(offset, length)));
            offset += length;
        }
        return blobs;
    }

    /** Returns the bytes that blob takes in a pack. */
    static long getStoredSize(Blob blob) {
        return blob.getSizeBytes() + (long) INDEX_ENTRY_BYTES;
    }

    private ByteBuffer getIndex() {
        long blobCount = mapping.asSlice(0, HEADER_BYTES).asByteBuffer().getInt(HEADER_BYTES - Integer.BYTES);
        return mapping.asSlice(HEADER_BYTES, blobCount * INDEX_ENTRY_BYTES).asByteBuffer();
    }

    private static int computeChecksum(Blob blob) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(blob.getId().high())
                .putLong(blob.getId().low())
                .array());
        checksum.update(blob.getContent());
        return (int) checksum.getValue();
    }
}
