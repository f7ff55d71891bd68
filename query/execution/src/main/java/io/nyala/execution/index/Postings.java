package io.nyala.execution.index;

import com.google.protobuf.ByteString;
import io.nyala.common.Futures;
import io.nyala.execution.cache.CachedRows;
import io.nyala.execution.derived.EntryBuilder;
import io.nyala.storage.derived.DerivedEntry;
import io.nyala.storage.derived.DerivedFile;
import io.nyala.storage.derived.DerivedSet;
import io.nyala.storage.read.ReadAccount;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.codec.BatchCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Collects and encodes postings on one thread. Each has the hash of a key, the ordinal of a source and a block of that source's rows.
 *
 * <p>Their stored form is divided into buckets of equal hash ranges. It starts with the offset and the checksum of each bucket and
 * the end offset, so a lookup takes two reads and no memory. A bucket is a batch with a column per field.
 */
public final class Postings {
    public static final int HASH_BITS = 39;
    private static final int BLOCK_BITS = 10;
    static final int MAX_BLOCK_COUNT = 1 << BLOCK_BITS;

    /** A posting is sorted as one long, so its hash and its ordinal share these bits. */
    public static final int HASH_AND_ORDINAL_BITS = Long.SIZE - 1 - BLOCK_BITS;

    private static final int MIN_POSTINGS_PER_BUCKET = 256;
    private static final int SLOT_BYTES = 2 * Integer.BYTES;

    private final int hashBits;
    private final int ordinalBits;
    private final LongArrayList postings;

    public interface Receiver {
        void addPosting(long hash, int ordinal, int block);
    }

    public Postings(int hashBits, int expectedCount) {
        this.hashBits = hashBits;
        ordinalBits = HASH_AND_ORDINAL_BITS - hashBits;
        postings = new LongArrayList(expectedCount);
    }

    /** Keeps the lowest hashBits bits of hash. */
    public void addPosting(long hash, int ordinal, int block) {
        postings.add(((((hash & ((1L << hashBits) - 1)) << ordinalBits) + ordinal) << BLOCK_BITS) + block);
    }

    public int getCount() {
        return postings.size();
    }

    /** Encodes all postings as the argument of decodeBucket. */
    public ByteString encodeBucket() {
        return encodeRange(postings.elements(), 0, postings.size());
    }

    /** Sorts the postings, and encodes the distinct ones. */
    public EntryBuilder.Content encodeEntry() {
        long[] values = postings.elements();
        Arrays.sort(values, 0, postings.size());
        int count = 0;
        for (int index = 0; index < postings.size(); index++) {
            if (count == 0 || values[index] != values[count - 1]) {
                values[count++] = values[index];
            }
        }
        int shift = getBucketShift(count, hashBits);
        int bucketCount = 1 << (hashBits - shift);
        ByteBuffer slots = ByteBuffer.allocate(SLOT_BYTES * bucketCount + Integer.BYTES);
        List<ByteString> buckets = new ArrayList<>();
        int offset = slots.capacity();
        for (int bucket = 0, end = 0; bucket < bucketCount; bucket++) {
            int start = end;
            while (end < count && getHash(values[end]) >> shift == bucket) {
                end++;
            }
            buckets.add(encodeRange(values, start, end));
            slots.putInt(offset)
                    .putInt(DerivedFile.computeChecksum(buckets.getLast().asReadOnlyByteBuffer()) + bucket + 1);
            offset += buckets.getLast().size();
        }
        return new EntryBuilder.Content(
                count, ByteString.copyFrom(slots.putInt(offset).flip()).concat(ByteString.copyFrom(buckets)));
    }

    /** Blocks. Passes the postings of entry with a hash from firstHash to lastHash to receiver. Returns false if they cannot be read. */
    public static boolean readPostings(
            DerivedSet set,
            DerivedEntry entry,
            int hashBits,
            long firstHash,
            long lastHash,
            ReadAccount account,
            Receiver receiver) {
        int shift = getBucketShift(entry.rowCount(), hashBits);
        int firstBucket = (int) (firstHash >> shift);
        int bucketCount = (int) (lastHash >> shift) - firstBucket + 1;
        int slotBytes = SLOT_BYTES * bucketCount;
        ByteBuffer slots = Futures.awaitResult(set.readPart(
                        entry,
                        SLOT_BYTES * firstBucket,
                        slotBytes + Integer.BYTES,
                        bytes -> hasValidOffsets(bytes, entry.length()),
                        account))
                .orElse(null);
        if (slots == null) {
            return false;
        }
        Predicate<ByteBuffer> verifier = bytes -> IntStream.range(0, bucketCount)
                .allMatch(
                        index -> DerivedFile.computeChecksum(sliceBucket(bytes, slots, index)) + firstBucket + index + 1
                                == slots.getInt(SLOT_BYTES * index + Integer.BYTES));
        ByteBuffer buckets = Futures.awaitResult(set.readPart(
                        entry, slots.getInt(0), slots.getInt(slotBytes) - slots.getInt(0), verifier, account))
                .orElse(null);
        if (buckets == null) {
            return false;
        }
        for (int index = 0; index < bucketCount; index++) {
            decodeBucket(sliceBucket(buckets, slots, index), firstHash, lastHash, receiver);
        }
        return true;
    }

    private long getHash(long posting) {
        return posting >> (ordinalBits + BLOCK_BITS);
    }

    private ByteString encodeRange(long[] values, int start, int end) {
        long[][] fields = new long[3][end - start];
        for (int row = 0; row < end - start; row++) {
            fields[0][row] = getHash(values[start + row]);
            fields[1][row] = (values[start + row] >> BLOCK_BITS) & ((1L << ordinalBits) - 1);
            fields[2][row] = values[start + row] % MAX_BLOCK_COUNT;
        }
        return CachedRows.encodeBatch(new Batch(
                Arrays.stream(fields)
                        .map(field -> new LongVector(field, null, field.length))
                        .toArray(Vector[]::new),
                end - start));
    }

    /** Passes the postings with a hash from firstHash to lastHash to receiver. */
    public static void decodeBucket(ByteBuffer bytes, long firstHash, long lastHash, Receiver receiver) {
        Batch batch = BatchCodec.decodeBatch(bytes);
        long[] hashes = ((LongVector) batch.getColumn(0)).values();
        long[] ordinals = ((LongVector) batch.getColumn(1)).values();
        long[] blocks = ((LongVector) batch.getColumn(2)).values();
        for (int row = 0; row < batch.rowCount(); row++) {
            if (hashes[row] >= firstHash && hashes[row] <= lastHash) {
                receiver.addPosting(hashes[row], (int) ordinals[row], (int) blocks[row]);
            }
        }
    }

    private static int getBucketShift(long postingCount, int hashBits) {
        return hashBits
                - Long.numberOfTrailingZeros(Long.highestOneBit(Math.max(1, postingCount / MIN_POSTINGS_PER_BUCKET)));
    }

    private static boolean hasValidOffsets(ByteBuffer slots, int length) {
        for (int position = 0, previous = 0; position < slots.limit(); position += SLOT_BYTES) {
            if (slots.getInt(position) <= previous || slots.getInt(position) > length) {
                return false;
            }
            previous = slots.getInt(position);
        }
        return true;
    }

    private static ByteBuffer sliceBucket(ByteBuffer buckets, ByteBuffer slots, int index) {
        int offset = slots.getInt(SLOT_BYTES * index);
        return buckets.slice(offset - slots.getInt(0), slots.getInt(SLOT_BYTES * (index + 1)) - offset);
    }
}
