package io.nyala.metadata.index;

import com.google.protobuf.ByteString;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.pcollections.TreePMap;

/**
 * Maps the 64-bit keys of load labels to their values, and never removes one. A lookup reads one bucket, and an insertion
 * rewrites one. See journal/bugs/commit-17-forgotten-label.md.
 *
 * @param bucketsByMinKey each has 16-byte entries, sorted by key, with the keys from its map key up to the next one
 */
public record LabelIndex(TreePMap<Long, Blob> bucketsByMinKey) {
    public static final LabelIndex EMPTY = new LabelIndex(TreePMap.empty());

    private static final int ENTRY_BYTES = 2 * Long.BYTES;
    private static final int MAX_BUCKET_BYTES = 2048 * ENTRY_BYTES;

    public static LabelIndex decode(BinaryReader in, Map<BlobId, Blob> blobs) {
        return new LabelIndex(TreePMap.from(in.readMap(in::readLong, () -> Blob.requireBlob(blobs, in.readBlobId()))));
    }

    public ByteString encode() {
        Map<Long, BlobId> idsByMinKey = new TreeMap<>();
        bucketsByMinKey.forEach((minKey, bucket) -> idsByMinKey.put(minKey, bucket.getId()));
        return new BinaryWriter().writeFields(idsByMinKey).toBytes();
    }

    public OptionalLong findValue(long key) {
        Map.Entry<Long, Blob> bucket = bucketsByMinKey.floorEntry(key);
        if (bucket == null) {
            return OptionalLong.empty();
        }
        ByteBuffer entries = bucket.getValue().getContent();
        int offset = findOffset(entries, key);
        return hasKey(entries, offset, key)
                ? OptionalLong.of(entries.getLong(offset + Long.BYTES))
                : OptionalLong.empty();
    }

    /** Adds key, or replaces its value. */
    public LabelIndex putValue(long key, long value) {
        Map.Entry<Long, Blob> bucket = bucketsByMinKey.floorEntry(key);
        long minKey = bucket == null ? Long.MIN_VALUE : bucket.getKey();
        ByteBuffer entries =
                bucket == null ? ByteBuffer.allocate(0) : bucket.getValue().getContent();
        int offset = findOffset(entries, key);
        int tailOffset = hasKey(entries, offset, key) ? offset + ENTRY_BYTES : offset;
        int tailBytes = entries.limit() - tailOffset;
        ByteBuffer newEntries = ByteBuffer.allocate(offset + ENTRY_BYTES + tailBytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(entries.slice(0, offset))
                .putLong(key)
                .putLong(value)
                .put(entries.slice(tailOffset, tailBytes));
        if (newEntries.limit() <= MAX_BUCKET_BYTES) {
            return withBucket(minKey, newEntries.flip());
        }
        int splitOffset = MAX_BUCKET_BYTES / 2;
        return withBucket(minKey, newEntries.slice(0, splitOffset))
                .withBucket(
                        newEntries.getLong(splitOffset),
                        newEntries.slice(splitOffset, newEntries.limit() - splitOffset));
    }

    private LabelIndex withBucket(long minKey, ByteBuffer entries) {
        return new LabelIndex(bucketsByMinKey.plus(minKey, new Blob(ByteString.copyFrom(entries))));
    }

    /** Returns the offset of the first entry whose key is at least key, or the limit of entries. */
    private static int findOffset(ByteBuffer entries, long key) {
        int offset = 0;
        while (offset < entries.limit() && entries.getLong(offset) < key) {
            offset += ENTRY_BYTES;
        }
        return offset;
    }

    private static boolean hasKey(ByteBuffer entries, int offset, long key) {
        return offset < entries.limit() && entries.getLong(offset) == key;
    }
}
