package io.nyala.metadata.blob;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Immutable bytes that are addressed by their hash: a manifest, a table definition, a column mapping or a key chunk. A new
 * blob is on the heap, and moves to a memory-mapped file at the next checkpoint without its holders noticing.
 */
public final class Blob {
    /** A mapped ByteBuffer would retain this segment too, and more than double the heap of a blob. */
    private volatile MemorySegment content;

    private volatile @Nullable BlobId id;

    public Blob(ByteString content) {
        this.content = MemorySegment.ofArray(content.toByteArray());
    }

    public Blob(BlobId id, MemorySegment mappedContent) {
        this.id = id;
        this.content = mappedContent;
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

    /** Returns a little-endian buffer with its own position. The caller must not write to it. */
    public ByteBuffer getContent() {
        return content.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the content without copying it. */
    public ByteString getBytes() {
        return UnsafeByteOperations.unsafeWrap(getContent());
    }

    public int getSizeBytes() {
        return (int) content.byteSize();
    }

    /** Reads from the storage of copy from now on, whose content must be equal. */
    public void moveTo(Blob copy) {
        content = copy.content;
    }
}
