package io.nyala.storage.local;

import io.nyala.parquet.ChannelInput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the block checksums of a large data file beside it, so that its first read after a restart need not read all of
 * it. Such a file is only a cache: it is not fsynced, and is computed again if it is missing or invalid.
 */
public final class ChecksumFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ChecksumFiles.class);
    private static final long MIN_DATA_BYTES = 128 * 1024;

    private ChecksumFiles() {}

    public static BlockChecksums computeChecksums(Path dataPath) throws IOException {
        return computeChecksums(dataPath, _ -> {});
    }

    static BlockChecksums computeChecksums(Path dataPath, LongConsumer readListener) throws IOException {
        try (ChannelInput input = new ChannelInput(dataPath)) {
            return BlockChecksums.computeChecksums(input, readListener);
        }
    }

    /** Reads sourcePath once, and also passes its bytes to contentListener. */
    public static BlockChecksums computeSourceChecksums(Path sourcePath, Consumer<ByteBuffer> contentListener)
            throws IOException {
        try (SeekableByteChannel channel = Files.newByteChannel(sourcePath)) {
            return BlockChecksums.computeChecksums(
                    Channels.newInputStream(channel), channel.size(), (_, bytes) -> contentListener.accept(bytes));
        }
    }

    /** Copies source to the new file target, without fsync. Returns null if the copy does not match file. */
    public static @Nullable BlockChecksums copyVerified(Path source, Path target, FileIdentity file)
            throws IOException {
        try (InputStream input = Files.newInputStream(source, LinkOption.NOFOLLOW_LINKS)) {
            Files.copy(input, target);
        }
        BlockChecksums checksums = computeChecksums(target);
        return checksums.matchesFile(file) ? checksums : null;
    }

    public static void saveChecksums(Path dataPath, BlockChecksums checksums) {
        try {
            if (checksums.sizeBytes() >= MIN_DATA_BYTES) {
                Files.write(getChecksumPath(dataPath), checksums.encodeChecksums());
            }
        } catch (IOException e) {
            LOG.warn("Could not save the block checksums of {}: {}", dataPath, e.toString());
        }
    }

    /** Deletes a data file and its checksums. Either may be absent. */
    public static void deleteDataFile(Path dataPath) throws IOException {
        Files.deleteIfExists(getChecksumPath(dataPath));
        Files.deleteIfExists(dataPath);
    }

    static @Nullable BlockChecksums readChecksums(Path dataPath, FileIdentity file) throws IOException {
        Path path = getChecksumPath(dataPath);
        return file.sizeBytes() >= MIN_DATA_BYTES && Files.exists(path)
                ? BlockChecksums.decodeChecksums(Files.readAllBytes(path), file)
                : null;
    }

    private static Path getChecksumPath(Path dataPath) {
        return dataPath.resolveSibling(dataPath.getFileName() + ".crc");
    }
}
