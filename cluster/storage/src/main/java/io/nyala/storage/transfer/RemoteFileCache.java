package io.nyala.storage.transfer;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.ErrorKind;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.MemoryInput;
import io.nyala.parquet.ParquetInput;
import io.nyala.storage.local.ChecksumFiles;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.FileOpener;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.local.ReplicaFailureException;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies on disk of other workers' files, evicted least recently used first. An entry is pinned from its request until it
 * has been opened; after that the open descriptor outlives an eviction. A file that the disk does not take is read from memory.
 */
public final class RemoteFileCache {
    private static final Logger LOG = LoggerFactory.getLogger(RemoteFileCache.class);
    private static final int MAX_CONCURRENT_DOWNLOADS = 8;

    /** The files that are open in memory may take this many bytes together. */
    private static final int MAX_MEMORY_BYTES = Math.toIntExact(HeapBudget.REMOTE_FILES.getLimitBytes());

    /** Returns its bytes to memoryPermits at the first close. */
    private final class ChargedInput implements ParquetInput {
        private final MemoryInput input;
        private final AtomicBoolean isClosed = new AtomicBoolean();

        ChargedInput(byte[] content) {
            input = new MemoryInput(content);
        }

        @Override
        public long getSizeBytes() {
            return input.getSizeBytes();
        }

        @Override
        public void loadWindow(ByteWindow window, long position, int length) {
            input.loadWindow(window, position, length);
        }

        @Override
        public void close() {
            if (!isClosed.getAndSet(true)) {
                memoryPermits.release(input.content().length);
            }
        }
    }

    private interface CopyOpener {
        CompletableFuture<OpenFile> openCopy(Path path, Function<IOException, NyalaException> failureHandler);
    }

    private static final class Entry {
        final CompletableFuture<Path> path;
        int pinCount;

        Entry(CompletableFuture<Path> path) {
            this.path = path;
        }
    }

    private final FileDownloader downloader;
    private final FileOpener opener;
    private final DiskSet disks;
    private final Executor executor;
    private final String localName;
    private final long capacityBytes;
    private final Semaphore downloadPermits = new Semaphore(MAX_CONCURRENT_DOWNLOADS, true);
    private final Semaphore memoryPermits = new Semaphore(MAX_MEMORY_BYTES);

    @GuardedBy("this")
    private final Map<FileIdentity, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    @GuardedBy("this")
    private long usedBytes;

    public RemoteFileCache(
            FileDownloader downloader,
            FileOpener opener,
            DiskSet disks,
            Executor executor,
            String localName,
            long capacityBytes) {
        this.downloader = downloader;
        this.opener = opener;
        this.disks = disks;
        this.executor = executor;
        this.localName = localName;
        this.capacityBytes = capacityBytes;
    }

    /** Reads of the result wait for the disk. */
    public CompletableFuture<OpenFile> openFile(FileIdentity file, List<String> sourceNames) {
        return openCopy(
                file,
                sourceNames,
                (path, failureHandler) ->
                        CompletableFuture.completedFuture(opener.openFile(path, file, failureHandler)));
    }

    /** See FileOpener.openNonblocking. */
    public CompletableFuture<OpenFile> openNonblocking(
            FileIdentity file, List<String> sourceNames, ReadAccount account) {
        return openCopy(
                file,
                sourceNames,
                (path, failureHandler) -> opener.openNonblocking(
                        path, file, disks.getDisk(path).getReadQueue(), account, failureHandler));
    }

    private CompletableFuture<OpenFile> openCopy(FileIdentity file, List<String> sourceNames, CopyOpener copyOpener) {
        Entry entry = pinEntry(file, sourceNames);
        return entry.path
                .thenCompose(path -> copyOpener.openCopy(path, error -> {
                    removeEntry(file, entry);
                    return new ReplicaFailureException(localName, file.fileId(), error);
                }))
                .whenComplete((_, error) -> releaseEntry(file, entry, error != null))
                .exceptionallyCompose(error -> CompletableFuture.supplyAsync(
                        () -> openInMemory(file, sourceNames, NyalaException.from(error)), executor));
    }

    public void prefetchFile(FileIdentity file, List<String> sourceNames) {
        Entry entry = pinEntry(file, sourceNames);
        entry.path.whenComplete((_, error) -> releaseEntry(file, entry, error != null));
    }

    private synchronized Entry pinEntry(FileIdentity file, List<String> sourceNames) {
        Entry entry = entries.get(file);
        if (entry != null
                && entry.path.state() == Future.State.SUCCESS
                && !disks.getDisk(entry.path.resultNow()).isOnline()) {
            removeEntry(file, entry);
            entry = null;
        }
        if (entry == null) {
            entry = new Entry(startDownload(file, sourceNames));
            entries.put(file, entry);
            usedBytes += getCost(file);
        }
        entry.pinCount++;
        return entry;
    }

    /** The result fails while the disk is blocked. A copy that is completed after that is deleted. */
    private CompletableFuture<Path> startDownload(FileIdentity file, List<String> sourceNames) {
        CompletableFuture<Path> result = disks.watchBufferedWrites(new CompletableFuture<>());
        if (!result.isDone()) {
            CompletableFuture.supplyAsync(() -> downloadFile(file, sourceNames), executor)
                    .whenComplete((path, error) -> {
                        if (error != null) {
                            result.completeExceptionally(error);
                        } else if (!result.complete(path)) {
                            deleteCopy(path);
                        }
                    });
        }
        return result;
    }

    private Path downloadFile(FileIdentity file, List<String> sourceNames) {
        long requestNanos = System.nanoTime();
        downloadPermits.acquireUninterruptibly();
        try {
            return downloader.downloadForReading(file, sourceNames, requestNanos);
        } finally {
            downloadPermits.release();
        }
    }

    /** Throws cacheError unless it comes from the local disk, and file fits in memory. */
    private OpenFile openInMemory(FileIdentity file, List<String> sourceNames, NyalaException cacheError) {
        int sizeBytes = Math.clamp(file.sizeBytes(), 0, Integer.MAX_VALUE);
        if (!cacheError.hasKind(ErrorKind.DISK_FAILURE) || !memoryPermits.tryAcquire(sizeBytes)) {
            throw cacheError;
        }
        try {
            ChargedInput input = new ChargedInput(downloader.downloadContent(file, sourceNames, System.nanoTime()));
            return opener.openVerifiedInput(file, input);
        } catch (RuntimeException | Error e) {
            memoryPermits.release(sizeBytes);
            throw e;
        }
    }

    private synchronized void releaseEntry(FileIdentity file, Entry entry, boolean hasFailed) {
        if (hasFailed) {
            removeEntry(file, entry);
        }
        entry.pinCount--;
        long excessBytes = usedBytes - capacityBytes;
        List<Map.Entry<FileIdentity, Entry>> victims = new ArrayList<>();
        for (Map.Entry<FileIdentity, Entry> candidate : entries.entrySet()) {
            if (excessBytes <= 0) {
                break;
            } else if (candidate.getValue().pinCount == 0) {
                victims.add(candidate);
                excessBytes -= getCost(candidate.getKey());
            }
        }
        victims.forEach(victim -> removeEntry(victim.getKey(), victim.getValue()));
    }

    private synchronized void removeEntry(FileIdentity file, Entry entry) {
        if (entries.remove(file, entry)) {
            usedBytes -= getCost(file);
            entry.path.thenAcceptAsync(this::deleteCopy, executor);
        }
    }

    private static long getCost(FileIdentity file) {
        return file.sizeBytes() + Throttle.FILE_OVERHEAD_BYTES;
    }

    private void deleteCopy(Path path) {
        try {
            disks.getDisk(path).runAction(() -> ChecksumFiles.deleteDataFile(path));
        } catch (IOException e) {
            LOG.warn("Could not delete cached file {}: {}", path, e.toString());
        }
    }
}
