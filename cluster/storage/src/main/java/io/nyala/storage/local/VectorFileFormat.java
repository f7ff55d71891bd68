package io.nyala.storage.local;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/** A vector file is MAGIC, FORMAT_VERSION, and then bitmaps in the portable format of RoaringBitmap. */
public final class VectorFileFormat {
    /** The letters NYDV. */
    private static final int MAGIC = 0x4e594456;

    private static final int FORMAT_VERSION = 1;

    public static final int HEADER_BYTES = 2 * Integer.BYTES;

    private VectorFileFormat() {}

    public static byte[] encodeHeader() {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putInt(MAGIC)
                .putInt(FORMAT_VERSION)
                .array();
    }

    public static byte[] encodeBitmap(RoaringBitmap bitmap) {
        ByteBuffer buffer = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
        bitmap.serialize(buffer);
        return buffer.array();
    }

    /** @param content a whole vector file, with a verified checksum */
    public static RoaringBitmap decodeBitmap(long fileId, byte[] content, int offset) {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        int version = buffer.getInt() == MAGIC ? buffer.getInt() : 0;
        if (version != FORMAT_VERSION) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "vector file %016x has format version %d, but this release reads version %d"
                            .formatted(fileId, version, FORMAT_VERSION));
        }
        return new ImmutableRoaringBitmap(buffer.position(offset)).toRoaringBitmap();
    }
}
