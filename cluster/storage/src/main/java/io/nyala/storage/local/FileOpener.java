package io.nyala.storage.local;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nyala.common.NyalaException;
import io.nyala.common.ThreadPools;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.MemoryInput;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.PendingReadException;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Opens data files for verified reading, and caches their footers and block checksums. Thread-safe. */
public final class FileOpener {
    /** These threads only wait for the disk, so their number is its queue depth. */
    private static final Executor DISK_EXECUTOR = ThreadPools.createOnDemandPool("storage-read", 16);

    /** Links the system calls when a node starts, since that takes a file descriptor and is never repeated. */
    private static final boolean CAN_READ_NONBLOCKING = LinuxFiles.IS_AVAILABLE;

    private record CachedMetadata(ParquetFooter footer, BlockChecksums checksums) {
        int getRetainedBytes() {
            return (int) Math.min(
                    Integer.MAX_VALUE, 176 + footer.getRetainedBytes() + 4L * checksums.blockChecksums().length);
        }
    }

    private final Cache<FileIdentity, CachedMetadata> cache = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 24)
            .weigher((FileIdentity _, CachedMetadata metadata) -> metadata.getRetainedBytes())
            .executor(Runnable::run)
            .build();

    private final LongPredicate hasVerifiedBloomFilters;

    public FileOpener() {
        this(_ -> true);
    }

    /** @param hasVerifiedBloomFilters tests a file id; the Bloom filters of a file that fails are ignored */
    public FileOpener(LongPredicate hasVerifiedBloomFilters) {
        this.hasVerifiedBloomFilters = hasVerifiedBloomFilters;
    }

    public long getCachedBytes() {
        return cache.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }

    /** @param failureHandler receives each sign of a bad copy, now or in a later read, and returns what to throw */
    public OpenFile openFile(Path path, FileIdentity file, Function<IOException, NyalaException> failureHandler) {
        try {
            return openFile(
                    new BlockingReader(new ChannelInput(path)), path, file, cache.getIfPresent(file), failureHandler);
        } catch (IOException e) {
            throw failureHandler.apply(e instanceof NoSuchFileException ? new IOException("it is missing", e) : e);
        }
    }

    /**
     * Like openFile, but on Linux neither this nor a read of the result waits for the disk: reads throw
     * PendingReadException instead. The future is already complete if everything needed is in memory.
     */
    public CompletableFuture<OpenFile> openNonblocking(
            Path path, FileIdentity file, Function<IOException, NyalaException> failureHandler) {
        if (!CAN_READ_NONBLOCKING) {
            return CompletableFuture.completedFuture(openFile(path, file, failureHandler));
        }
        CachedMetadata cached = cache.getIfPresent(file);
        RangeReader reader =
                cached != null || isSmall(file) ? NonblockingReader.tryOpen(path, false, DISK_EXECUTOR) : null;
        try {
            if (reader != null) {
                return CompletableFuture.completedFuture(openFile(reader, path, file, cached, failureHandler));
            }
        } catch (PendingReadException e) {
            return e.getFuture().thenApplyAsync(_ -> openFromDisk(path, file, failureHandler), DISK_EXECUTOR);
        }
        return CompletableFuture.supplyAsync(() -> openFromDisk(path, file, failureHandler), DISK_EXECUTOR);
    }

    /** @param input returns only bytes that match the checksum of file */
    public OpenFile openVerifiedInput(FileIdentity file, ParquetInput input) {
        return new OpenFile(input, FooterParser.readFooter(input, hasVerifiedBloomFilters.test(file.fileId())));
    }

    private OpenFile openFromDisk(Path path, FileIdentity file, Function<IOException, NyalaException> failureHandler) {
        OpenFile blockingFile = openFile(path, file, failureHandler);
        if (blockingFile.input() instanceof VerifiedInput input) {
            RangeReader reader = NonblockingReader.tryOpen(path, true, DISK_EXECUTOR);
            if (reader != null) {
                input.close();
                return new OpenFile(
                        new VerifiedInput(reader, input.checksums(), failureHandler), blockingFile.footer());
            }
        }
        return blockingFile;
    }

    /** Takes over reader. */
    private OpenFile openFile(
            RangeReader reader,
            Path path,
            FileIdentity file,
            @Nullable CachedMetadata cached,
            Function<IOException, NyalaException> failureHandler) {
        boolean isReaderInUse = false;
        try {
            if (reader.getSizeBytes() != file.sizeBytes()) {
                throw new IOException(
                        "it has %d bytes instead of %d".formatted(reader.getSizeBytes(), file.sizeBytes()));
            } else if (cached == null && isSmall(file)) {
                byte[] content = new byte[(int) file.sizeBytes()];
                reader.readBytes(0, content, content.length);
                return readFooter(
                        file, new MemoryInput(content), checkMatch(BlockChecksums.computeChecksums(content), file));
            }
            BlockChecksums checksums = cached == null ? loadChecksums(path, file) : cached.checksums;
            ParquetInput input = new VerifiedInput(reader, checksums, failureHandler);
            OpenFile result = cached == null ? readFooter(file, input, checksums) : new OpenFile(input, cached.footer);
            isReaderInUse = true;
            return result;
        } catch (IOException e) {
            throw failureHandler.apply(e);
        } finally {
            if (!isReaderInUse) {
                reader.close();
            }
        }
    }

    private OpenFile readFooter(FileIdentity file, ParquetInput input, BlockChecksums checksums) {
        ParquetFooter footer = FooterParser.readFooter(input, hasVerifiedBloomFilters.test(file.fileId()));
        cache.put(file, new CachedMetadata(footer, checksums));
        return new OpenFile(input, footer);
    }

    private static boolean isSmall(FileIdentity file) {
        return file.sizeBytes() <= BlockChecksums.MAX_SMALL_FILE_BYTES;
    }

    private static BlockChecksums loadChecksums(Path path, FileIdentity file) throws IOException {
        BlockChecksums checksums = ChecksumFiles.readChecksums(path, file);
        if (checksums == null) {
            checksums = checkMatch(ChecksumFiles.computeChecksums(path), file);
            ChecksumFiles.saveChecksums(path, checksums);
        }
        return checksums;
    }

    private static BlockChecksums checkMatch(BlockChecksums checksums, FileIdentity file) throws IOException {
        if (!checksums.matchesFile(file)) {
            throw new IOException("its content does not match its checksum");
        }
        return checksums;
    }
}
