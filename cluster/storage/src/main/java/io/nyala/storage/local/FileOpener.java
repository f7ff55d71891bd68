package io.nyala.storage.local;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nyala.common.NyalaException;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.MemoryInput;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens data files for verified reading, and caches their footers and block checksums. Thread-safe. */
public final class FileOpener {
    /** Up to this size one read of the whole file is cheaper than one read per column. */
    private static final int SINGLE_READ_BYTES = 48 * 1024;

    /** @param checksums null for a file that is always read and verified as a whole */
    private record CachedMetadata(
            ParquetFooter footer, @Nullable BlockChecksums checksums) {
        int getRetainedBytes() {
            long checksumBytes = checksums == null ? 0 : 48 + 4L * checksums.blockChecksums().length;
            return (int) Math.min(Integer.MAX_VALUE, 128 + footer.getRetainedBytes() + checksumBytes);
        }
    }

    private final Cache<FileIdentity, CachedMetadata> cache = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 24)
            .weigher((FileIdentity _, CachedMetadata metadata) -> metadata.getRetainedBytes())
            .executor(Runnable::run)
            .build();

    /** @param failureHandler receives each sign of a bad copy, now or in a later read, and returns what to throw */
    public OpenFile openFile(Path path, FileIdentity file, Function<IOException, NyalaException> failureHandler) {
        ChannelInput channel = null;
        try {
            channel = new ChannelInput(path);
            if (channel.getSizeBytes() != file.sizeBytes()) {
                throw new IOException(
                        "it has %d bytes instead of %d".formatted(channel.getSizeBytes(), file.sizeBytes()));
            }
            CachedMetadata cached = cache.getIfPresent(file);
            BlockChecksums checksums = cached == null ? null : cached.checksums;
            ParquetInput input;
            if (file.sizeBytes() <= SINGLE_READ_BYTES) {
                input = readWholeFile(channel, file);
            } else {
                checksums = checksums == null ? loadChecksums(path, channel, file) : checksums;
                input = new VerifiedInput(channel, checksums, failureHandler);
            }
            if (cached == null) {
                cached = new CachedMetadata(FooterParser.readFooter(input), checksums);
                cache.put(file, cached);
            }
            channel = input instanceof VerifiedInput ? null : channel;
            return new OpenFile(input, cached.footer);
        } catch (IOException e) {
            throw failureHandler.apply(e instanceof NoSuchFileException ? new IOException("it is missing", e) : e);
        } finally {
            if (channel != null) {
                channel.close();
            }
        }
    }

    private static MemoryInput readWholeFile(ChannelInput channel, FileIdentity file) throws IOException {
        byte[] content = new byte[(int) file.sizeBytes()];
        channel.readBytes(0, content, content.length);
        if (BlockChecksums.computeChecksum(content, 0, content.length) != file.checksum()) {
            throw new IOException("its content does not match its checksum");
        }
        return new MemoryInput(content);
    }

    private static BlockChecksums loadChecksums(Path path, ChannelInput channel, FileIdentity file) throws IOException {
        BlockChecksums saved = ChecksumFiles.readChecksums(path, file);
        if (saved != null) {
            return saved;
        }
        BlockChecksums computed = BlockChecksums.computeChecksums(channel, _ -> {});
        if (!computed.matchesFile(file)) {
            throw new IOException("its content does not match its checksum");
        }
        ChecksumFiles.saveChecksums(path, computed);
        return computed;
    }
}
