package io.nyala.storage.local;

import io.nyala.parquet.ChannelInput;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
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
    private static final int COPY_BYTES = 1 << 20;

    private ChecksumFiles() {}

    public static BlockChecksums computeChecksums(Path dataPath) throws IOException {
        return computeChecksums(dataPath, ReadListener.NONE);
    }

    static BlockChecksums computeChecksums(Path dataPath, ReadListener readListener) throws IOException {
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

    /** Copies source to the new file target in one pass, without fsync, and also passes its bytes to contentListener. */
    static BlockChecksums copySource(Path source, Path target, Consumer<ByteBuffer> contentListener)
            throws IOException {
        try (FileChannel input = FileChannel.open(source, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS)) {
            return copyStream(
                    Channels.newInputStream(input),
                    input.size(),
                    target,
                    contentListener,
                    StandardOpenOption.CREATE_NEW);
        }
    }

    /** As copySource, for up to maxBytes of source. Opens target with options. */
    public static BlockChecksums copyStream(
            InputStream source, long maxBytes, Path target, Consumer<ByteBuffer> contentListener, OpenOption... options)
            throws IOException {
        try (OutputStream output = Files.newOutputStream(target, options)) {
            return BlockChecksums.computeChecksums(source, maxBytes, (_, bytes) -> {
                output.write(bytes.array(), bytes.arrayOffset(), bytes.remaining());
                contentListener.accept(bytes);
            });
        }
    }

    /** Copies source to the new file target, without fsync. Returns null if the copy does not match file. */
    public static @Nullable BlockChecksums copyVerified(Path source, Path target, FileIdentity file)
            throws IOException {
        return copyVerified(source, target, file, ReadListener.NONE);
    }

    static @Nullable BlockChecksums copyVerified(Path source, Path target, FileIdentity file, ReadListener readListener)
            throws IOException {
        try (FileChannel input = FileChannel.open(source, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS);
                FileChannel output =
                        FileChannel.open(target, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (long position = 0, length = 1; length > 0; position += length) {
                readListener.prepareRead(position, COPY_BYTES);
                length = input.transferTo(position, COPY_BYTES - position % COPY_BYTES, output);
            }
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
