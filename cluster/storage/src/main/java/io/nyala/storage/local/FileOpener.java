package io.nyala.storage.local;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.MemoryInput;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.UncachedRangeException;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.storage.read.DiskQueue;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Opens data files for verified reading, and caches their footers and block checksums. Thread-safe. */
public final class FileOpener {
    /** The end of a file is read together with its checksums. This usually covers the footer and the page indexes. */
    private static final int MIN_TAIL_BYTES = 64 << 10;

    private static final int MAX_TAIL_BYTES = 512 << 10;
    private static final int FILE_BYTES_PER_TAIL_BYTE = 4096;

    /** Links the system calls when a node starts, since that takes a file descriptor and is never repeated. */
    private static final boolean CAN_READ_NONBLOCKING = LinuxFiles.IS_AVAILABLE;

    private record CachedMetadata(ParquetFooter footer, BlockChecksums checksums) {
        int getRetainedBytes() {
            return (int) Math.min(
                    Integer.MAX_VALUE, 176 + footer.getRetainedBytes() + 4L * checksums.blockChecksums().length);
        }
    }

    private record LoadKey(Path path, FileIdentity file) {}

    private final Cache<FileIdentity, CachedMetadata> cache = Caffeine.newBuilder()
            .maximumWeight(HeapBudget.FOOTER_CACHE.getLimitBytes())
            .weigher((FileIdentity _, CachedMetadata metadata) -> metadata.getRetainedBytes())
            .executor(Runnable::run)
            .build();

    private final Map<LoadKey, CompletableFuture<CachedMetadata>> pendingLoads = new ConcurrentHashMap<>();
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
        return openBlocking(path, file, () -> {}, failureHandler);
    }

    /** Like openFile, but each read first yields to the reads that wait in queue. */
    public OpenFile openForMaintenance(
            Path path, FileIdentity file, DiskQueue queue, Function<IOException, NyalaException> failureHandler) {
        return openBlocking(path, file, queue::awaitMaintenanceSlot, failureHandler);
    }

    /**
     * Like openFile, but on Linux neither this nor a read of the result waits for the disk: reads throw
     * UncachedRangeException instead. The future is already complete if everything needed is in memory.
     *
     * @param queue that of the disk of path
     */
    public CompletableFuture<OpenFile> openNonblocking(
            Path path,
            FileIdentity file,
            DiskQueue queue,
            ReadAccount account,
            Function<IOException, NyalaException> failureHandler) {
        if (!CAN_READ_NONBLOCKING) {
            return CompletableFuture.completedFuture(openFile(path, file, failureHandler));
        }
        CachedMetadata cached = cache.getIfPresent(file);
        RangeReader reader =
                cached != null || isSmall(file) ? NonblockingReader.tryOpen(path, false, queue, account) : null;
        try {
            if (reader != null) {
                return CompletableFuture.completedFuture(openReader(reader, path, file, cached, failureHandler));
            }
        } catch (UncachedRangeException _) {
            // The load below reads the small file.
        }
        return (cached == null
                        ? loadMetadata(path, file, queue, account, failureHandler)
                        : CompletableFuture.completedFuture(cached))
                .thenCompose(metadata -> openDescriptor(path, queue, account)
                        .thenApply(opened -> openReader(opened, path, file, metadata, failureHandler)))
                .exceptionally(error -> {
                    throw error.getCause() instanceof IOException cause
                            ? failureHandler.apply(cause)
                            : NyalaException.from(error);
                });
    }

    /** @param input returns only bytes that match the checksum of file */
    public OpenFile openVerifiedInput(FileIdentity file, ParquetInput input) {
        return new OpenFile(input, FooterParser.readFooter(input, hasVerifiedBloomFilters.test(file.fileId())));
    }

    private OpenFile openBlocking(
            Path path, FileIdentity file, Runnable beforeRead, Function<IOException, NyalaException> failureHandler) {
        try {
            return openReader(openChannel(path, beforeRead), path, file, cache.getIfPresent(file), failureHandler);
        } catch (IOException e) {
            throw failureHandler.apply(e);
        }
    }

    private static RangeReader openChannel(Path path, Runnable beforeRead) throws IOException {
        try {
            return new BlockingReader(new ChannelInput(path), beforeRead);
        } catch (NoSuchFileException e) {
            throw new IOException("it is missing", e);
        }
    }

    /** Uses queue only if a directory entry is not cached. */
    private static CompletableFuture<RangeReader> openDescriptor(Path path, DiskQueue queue, ReadAccount account) {
        RangeReader cachedReader = NonblockingReader.tryOpen(path, false, queue, account);
        if (cachedReader != null) {
            return CompletableFuture.completedFuture(cachedReader);
        }
        CompletableFuture<RangeReader> result = new CompletableFuture<>();
        queue.submitRead(account, 0, () -> {
                    RangeReader reader = NonblockingReader.tryOpen(path, true, queue, account);
                    // The JDK's exception names the cause of a failure.
                    reader = reader == null ? openChannel(path, () -> {}) : reader;
                    if (!result.complete(reader)) {
                        reader.close();
                    }
                    return true;
                })
                .exceptionally(result::completeExceptionally);
        return result;
    }

    /** Concurrent callers share one load, which reads the whole file if its block checksums are not stored. */
    private CompletableFuture<CachedMetadata> loadMetadata(
            Path path,
            FileIdentity file,
            DiskQueue queue,
            ReadAccount account,
            Function<IOException, NyalaException> failureHandler) {
        LoadKey key = new LoadKey(path, file);
        CompletableFuture<CachedMetadata> load = pendingLoads.computeIfAbsent(key, _ -> {
            int tailBytes = Math.clamp(file.sizeBytes() / FILE_BYTES_PER_TAIL_BYTE, MIN_TAIL_BYTES, MAX_TAIL_BYTES);
            if (file.sizeBytes() > 2L * tailBytes) {
                queue.submitRead(
                        account,
                        tailBytes,
                        () -> LinuxFiles.prefetchRange(path, file.sizeBytes() - tailBytes, tailBytes));
            }
            return queue.submitRead(account, tailBytes, () -> {
                try (RangeReader reader = openChannel(path, () -> {})) {
                    checkSize(reader, file);
                    return readMetadata(reader, path, file, failureHandler);
                }
            });
        });
        load.whenComplete((_, _) -> pendingLoads.remove(key, load));
        return load;
    }

    /** Takes over reader. */
    private OpenFile openReader(
            RangeReader reader,
            Path path,
            FileIdentity file,
            @Nullable CachedMetadata cached,
            Function<IOException, NyalaException> failureHandler) {
        boolean isReaderInUse = false;
        try {
            checkSize(reader, file);
            if (cached == null && isSmall(file)) {
                byte[] content = new byte[(int) file.sizeBytes()];
                reader.readBytes(0, content, content.length);
                ParquetInput input = new MemoryInput(content);
                BlockChecksums checksums = checkMatch(BlockChecksums.computeChecksums(content), file);
                return new OpenFile(input, readFooter(file, input, checksums).footer);
            }
            CachedMetadata metadata = cached == null ? readMetadata(reader, path, file, failureHandler) : cached;
            isReaderInUse = true;
            return new OpenFile(new VerifiedInput(reader, metadata.checksums, failureHandler), metadata.footer);
        } catch (IOException e) {
            throw failureHandler.apply(e);
        } finally {
            if (!isReaderInUse) {
                reader.close();
            }
        }
    }

    private CachedMetadata readMetadata(
            RangeReader reader, Path path, FileIdentity file, Function<IOException, NyalaException> failureHandler)
            throws IOException {
        BlockChecksums checksums = loadChecksums(path, file);
        return readFooter(file, new VerifiedInput(reader, checksums, failureHandler), checksums);
    }

    private CachedMetadata readFooter(FileIdentity file, ParquetInput input, BlockChecksums checksums) {
        ParquetFooter footer = FooterParser.readFooter(input, hasVerifiedBloomFilters.test(file.fileId()));
        CachedMetadata metadata = new CachedMetadata(footer, checksums);
        cache.put(file, metadata);
        return metadata;
    }

    private static void checkSize(RangeReader reader, FileIdentity file) throws IOException {
        if (reader.getSizeBytes() != file.sizeBytes()) {
            throw new IOException("it has %d bytes instead of %d".formatted(reader.getSizeBytes(), file.sizeBytes()));
        }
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
