package io.nyala.function.aggregate;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.roaringbitmap.RoaringBitmap;

/**
 * A set of longs, encoded in the portable 64-bit format of RoaringBitmap. The library's 64-bit classes decode that only from a
 * DataInput, with one call per value, which takes longer than the scan that a rollup replaces. Not thread-safe.
 */
final class IntegerSet {
    private static final int BITMAP_OVERHEAD_BYTES = 100;

    private final Int2ObjectSortedMap<RoaringBitmap> bitmapsByHighBits =
            new Int2ObjectAVLTreeMap<>(Integer::compareUnsigned);

    void addValue(long value) {
        prepareBitmap((int) (value >>> Integer.SIZE)).add((int) value);
    }

    /** Adds the values of a result of encodeSet, and returns their size in the heap. */
    long addEncodedSet(ByteBuffer encoded) {
        encoded.order(ByteOrder.LITTLE_ENDIAN);
        long addedBytes = 0;
        for (long remainingCount = encoded.getLong(); remainingCount > 0; remainingCount--) {
            int highBits = encoded.getInt();
            RoaringBitmap bitmap = new RoaringBitmap();
            try {
                bitmap.deserialize(encoded.slice());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            encoded.position(encoded.position() + bitmap.serializedSizeInBytes());
            prepareBitmap(highBits).or(bitmap);
            addedBytes += getSizeBytes(bitmap);
        }
        return addedBytes;
    }

    ByteString encodeSet() {
        long sizeBytes = Long.BYTES
                + bitmapsByHighBits.values().stream()
                        .mapToLong(bitmap -> Integer.BYTES + (long) bitmap.serializedSizeInBytes())
                        .sum();
        ByteBuffer encoded = ByteBuffer.allocate(Math.toIntExact(sizeBytes)).order(ByteOrder.LITTLE_ENDIAN);
        encoded.putLong(bitmapsByHighBits.size());
        bitmapsByHighBits.forEach((highBits, bitmap) -> bitmap.serialize(encoded.putInt(highBits)));
        return UnsafeByteOperations.unsafeWrap(encoded.array());
    }

    long getValueCount() {
        return bitmapsByHighBits.values().stream()
                .mapToLong(RoaringBitmap::getLongCardinality)
                .sum();
    }

    long getSizeBytes() {
        return bitmapsByHighBits.values().stream()
                .mapToLong(IntegerSet::getSizeBytes)
                .sum();
    }

    private static long getSizeBytes(RoaringBitmap bitmap) {
        return BITMAP_OVERHEAD_BYTES + bitmap.getLongSizeInBytes();
    }

    private RoaringBitmap prepareBitmap(int highBits) {
        return bitmapsByHighBits.computeIfAbsent(highBits, _ -> new RoaringBitmap());
    }
}
