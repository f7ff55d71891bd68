package io.nyala.external.cache;

import io.nyala.metadata.blob.BlobId;
import io.nyala.parquet.ByteRange;
import io.nyala.storage.local.BlockChecksums;
import io.nyala.storage.local.Disk;
import io.nyala.storage.read.ReadAccount;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A cached range of one version of an object. The file holds the bytes, and then a big-endian checksum of each block. It is
 * never fsynced, since a block that fails its checksum is downloaded again.
 *
 * @param objectId a hash of the object's URL, size and version
 * @param range starts at a multiple of BLOCK_BYTES, and ends at one or with the object
 * @param nonce distinguishes the downloads of one range
 */
record ExtentFile(Disk disk, BlobId objectId, ByteRange range, int nonce) {
    static final int BLOCK_BYTES = 8 << 10;

    /** The suffix is the version of the format. */
    private static final Pattern NAME_PATTERN =
            Pattern.compile("(\\p{XDigit}{16})(\\p{XDigit}{16})-(\\d{1,18})-(\\d{1,18})-(\\d{1,9})\\.1");

    static Path getCacheDirectory(Disk disk) {
        return disk.getPath().resolve("external-cache");
    }

    /** Returns null for a name that this release does not write. */
    static @Nullable ExtentFile parseName(Disk disk, String name) {
        Matcher matcher = NAME_PATTERN.matcher(name);
        return !matcher.matches()
                ? null
                : new ExtentFile(
                        disk,
                        new BlobId(
                                HexFormat.fromHexDigitsToLong(matcher.group(1)),
                                HexFormat.fromHexDigitsToLong(matcher.group(2))),
                        new ByteRange(Long.parseLong(matcher.group(3)), Long.parseLong(matcher.group(4))),
                        Integer.parseInt(matcher.group(5)));
    }

    Path getPath() {
        String id = HexFormat.of().toHexDigits(objectId.high()) + HexFormat.of().toHexDigits(objectId.low());
        return getCacheDirectory(disk)
                .resolve(id.substring(0, 2) + "/" + id + "-" + range.start() + "-" + range.end() + "-" + nonce + ".1");
    }

    int getTrailerBytes() {
        return Integer.BYTES * (int) Math.ceilDiv(range.getLength(), BLOCK_BYTES);
    }

    /** Mixes in the object and the block's position in it, so that an intact block in the wrong file fails too. */
    int computeChecksum(long position, byte[] bytes, int offset, int length) {
        return BlockChecksums.computeChecksum(bytes, offset, length) ^ (int) HashCommon.mix(objectId.low() + position);
    }

    /** Does not block. A file that remains is found again at the next start. */
    void deleteLater() {
        disk.getReadQueue().submitRead(ReadAccount.MAINTENANCE, 0, () -> Files.deleteIfExists(getPath()));
    }
}
