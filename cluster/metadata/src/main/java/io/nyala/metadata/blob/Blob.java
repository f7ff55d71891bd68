package io.nyala.metadata.blob;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Immutable bytes that are addressed by their hash: a manifest, a table definition, a column mapping or a key chunk. A new
 * blob is on the heap, and moves to a file at the next checkpoint without its holders noticing. The kernel may
 * read a cached page from the disk again at any time, so readers of a stored blob get a verified copy.
 */
public final class Blob {
    private static final LongAdder CREATED_BYTES = new LongAdder();
    private static final ThreadLocal<long[]> THREAD_CREATED_BYTES = ThreadLocal.withInitial(() -> new long[1]);

    private volatile Content content;

    private volatile @Nullable BlobId id;
    private volatile byte @Nullable [] header;

    private sealed interface Content {}

    private record HeapContent(byte[] bytes) implements Content {}

    private static final class StoredContent implements Content {
        final BlobFile file;
        final long offset;
        final int length;
        final int checksum;
        volatile @Nullable WeakReference<byte[]> verifiedCopy;

        StoredContent(BlobFile file, long offset, int length, int checksum) {
            this.file = file;
            this.offset = offset;
            this.length = length;
            this.checksum = checksum;
        }
    }

    public Blob(ByteString content) {
        this.content = new HeapContent(content.toByteArray());
        CREATED_BYTES.add(content.size());
        THREAD_CREATED_BYTES.get()[0] += content.size();
    }

    /** @param checksum the value of getChecksum when the blob was written */
    public Blob(BlobId id, BlobFile file, long offset, int length, int checksum) {
        this.id = id;
        this.content = new StoredContent(file, offset, length, checksum);
    }

    /** Returns the size of all blobs that this process has created on the heap, which bounds the growth of any state. */
    public static long getCreatedBytes() {
        return CREATED_BYTES.sum();
    }

    /** Returns the part of getCreatedBytes that the calling thread has created. */
    public static long getThreadCreatedBytes() {
        return THREAD_CREATED_BYTES.get()[0];
    }

    /** @param blobs passes each blob to its argument. It is not called in a process that has seen no corrupt file. */
    public static boolean hasBlobInCorruptFile(Consumer<Consumer<Blob>> blobs) {
        AtomicBoolean isFound = new AtomicBoolean();
        if (BlobFile.isAnyCorrupt()) {
            blobs.accept(blob -> isFound.compareAndSet(false, blob.isInCorruptFile()));
        }
        return isFound.get();
    }

    public static Map<BlobId, Blob> indexBlobs(Collection<Blob> blobs) {
        Map<BlobId, Blob> blobsById = new LinkedHashMap<>();
        blobs.forEach(blob -> blobsById.put(blob.getId(), blob));
        return blobsById;
    }

    /** Returns the blob with blobId, which blobsById must contain. */
    public static Blob requireBlob(Map<BlobId, Blob> blobsById, BlobId blobId) {
        Blob blob = blobsById.get(blobId);
        if (blob == null) {
            throw new NyalaException(SqlState.DATA_CORRUPTED, "metadata blob " + blobId + " is missing");
        }
        return blob;
    }

    /** Hashes the content on first use, since most blobs are replaced before they are ever stored. */
    public BlobId getId() {
        BlobId knownId = id;
        if (knownId == null) {
            knownId = BlobId.computeId(getContent());
            id = knownId;
        }
        return knownId;
    }

    /** Returns a little-endian buffer with its own position. The caller must not write to it.
     *
     * @throws CorruptBlobException if the stored content does not match its checksum
     */
    public ByteBuffer getContent() {
        byte[] bytes = switch (content) {
            case HeapContent heap -> heap.bytes;
            case StoredContent stored -> readVerifiedCopy(stored);
        };
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /**
     * Returns the start of getContent, which stays on the heap, so that later calls read no file.
     *
     * @param lengthReader finds the length of the header in the content. It must be the same for all calls
     */
    public ByteBuffer getHeader(ToIntFunction<ByteBuffer> lengthReader) {
        byte[] bytes = header;
        if (bytes == null) {
            ByteBuffer buffer = getContent();
            bytes = new byte[lengthReader.applyAsInt(buffer)];
            buffer.get(0, bytes);
            header = bytes;
        }
        return ByteBuffer.wrap(bytes);
    }

    /** Like getContent. */
    public ByteString getBytes() {
        return UnsafeByteOperations.unsafeWrap(getContent());
    }

    public int getSizeBytes() {
        return switch (content) {
            case HeapContent heap -> heap.bytes.length;
            case StoredContent stored -> stored.length;
        };
    }

    /** Returns the CRC32C of the id and the content. That of a stored blob is never computed again. */
    public int getChecksum() {
        return switch (content) {
            case HeapContent heap -> computeChecksum(heap.bytes);
            case StoredContent stored -> stored.checksum;
        };
    }

    public boolean isOnHeap() {
        return content instanceof HeapContent;
    }

    /** Whether a read of this or another blob in the same file has failed. */
    public boolean isInCorruptFile() {
        return content instanceof StoredContent stored && stored.file.isCorrupt();
    }

    /** Reads from the storage of copy from now on, whose content must be equal. */
    public void moveTo(Blob copy) {
        content = copy.content;
    }

    private byte[] readVerifiedCopy(StoredContent stored) {
        WeakReference<byte[]> reference = stored.verifiedCopy;
        byte[] bytes = reference == null ? null : reference.get();
        if (bytes == null) {
            bytes = stored.file.copyBytes(stored.offset, stored.length);
            if (computeChecksum(bytes) != stored.checksum) {
                throw stored.file.markCorrupt(stored.offset);
            }
            stored.verifiedCopy = new WeakReference<>(bytes);
        }
        return bytes;
    }

    private int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(getId().high())
                .putLong(getId().low())
                .array());
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
