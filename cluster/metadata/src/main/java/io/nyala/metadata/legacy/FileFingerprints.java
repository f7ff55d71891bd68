package io.nyala.metadata.legacy;

import static io.nyala.metadata.file.FileIds.SEQUENCE_BITS;
import static io.nyala.metadata.file.FileIds.SEQUENCE_LIMIT;
import static io.nyala.metadata.file.FileIds.getWriteId;

import io.nyala.metadata.file.DataFile;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/** The hashes by which log entries of FeatureLevel.INITIAL detect conflicts. A replay must decide them as they were decided. */
public final class FileFingerprints {
    private static final int HALF_BITS = SEQUENCE_BITS / 2;
    private static final int HALF_MASK = (1 << HALF_BITS) - 1;

    private FileFingerprints() {}

    /** Accepts the hash of the row count and lineage of files, and the older hash of their ids. */
    public static boolean matchesFingerprint(List<DataFile> files, long fingerprint) {
        long rowCount = files.stream().mapToLong(DataFile::rowCount).sum();
        return fingerprint == HashCommon.murmurHash3(rowCount) + sumLineages(files)
                || fingerprint
                        == files.stream()
                                .mapToLong(file -> HashCommon.murmurHash3(~file.fileId()))
                                .sum();
    }

    /** The lineage of a file is a hash of its id with SEQUENCE_BITS bits. The sum wraps around. */
    private static int sumLineages(List<DataFile> files) {
        return Math.floorMod(
                files.stream()
                        .mapToLong(file -> permuteSequence(
                                getWriteId(file.fileId()), Math.floorMod(file.fileId(), SEQUENCE_LIMIT)))
                        .sum(),
                SEQUENCE_LIMIT);
    }

    /** A Feistel network keyed by writeId. Its first and last rounds are equal, which makes it its own inverse. */
    private static int permuteSequence(long writeId, int sequence) {
        int high = sequence >> HALF_BITS;
        int low = (sequence & HALF_MASK) ^ hashHalf(2 * writeId, high);
        high ^= hashHalf(2 * writeId + 1, low);
        return high << HALF_BITS | (low ^ hashHalf(2 * writeId, high));
    }

    private static int hashHalf(long key, int half) {
        return (int) HashCommon.murmurHash3(~(key << HALF_BITS | half)) & HALF_MASK;
    }
}
