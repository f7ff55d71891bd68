package io.nyala.storage.local;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.file.DeletionVector;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/** A vector file is MAGIC, FORMAT_VERSION, and then bitmaps in the portable format of RoaringBitmap. */
public final class VectorFileFormat {
    /** The letters NYDV. */
    private static final int MAGIC = 0x4e594456;

    private static final int FORMAT_VERSION = 1;

    private VectorFileFormat() {}

    public static byte[] encodeHeader() {
        return ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(MAGIC)
                .putInt(FORMAT_VERSION)
                .array();
    }

    public static byte[] encodeBitmap(RoaringBitmap bitmap) {
        ByteBuffer buffer = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
        bitmap.serialize(buffer);
        return buffer.array();
    }

    /** @param content the whole file of vector, with a verified checksum */
    public static RoaringBitmap decodeBitmap(byte[] content, DeletionVector vector) {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        int version = buffer.getInt() == MAGIC ? buffer.getInt() : 0;
        if (version != FORMAT_VERSION) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "vector file %016x has format version %d, but this release reads version %d"
                            .formatted(vector.file().fileId(), version, FORMAT_VERSION));
        }
        RoaringBitmap bitmap = new ImmutableRoaringBitmap(buffer.position(vector.offset())).toRoaringBitmap();
        if (bitmap.getLongCardinality() != vector.deletedRowCount()) {
            throw new IllegalStateException(
                    "the bitmap of " + vector + " has " + bitmap.getLongCardinality() + " rows");
        }
        return bitmap;
    }
}
