package io.nyala.external.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.store.ObjectStores;
import io.nyala.metadata.blob.BlobId;
import io.nyala.parquet.ByteRange;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.read.DiskQueue;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The downloaded ranges of external files, on this worker's disks. A range stays for as long as a reader has pinned it, and
 * afterwards if W-TinyLFU admits it, so a scan that reads its ranges once does not evict those that queries read repeatedly.
 * Thread-safe. See journal/external-cache.md.
 */
final class ExtentCache {
    private static final Logger LOG = LoggerFactory.getLogger(ExtentCache.class);
    private static final int MAX_EXTENT_BYTES = 4 << 20;
    private static final int TYPICAL_EXTENT_BYTES = 512 << 10;
    private static final int DOWNLOAD_COUNT = 64;
    private static final int ENTRY_HEAP_BYTES = 320;
    private static final long FULL_DISK_EVICTION_BYTES = 64 << 20;

    /** Orders the extents of an object by their end. */
    private record Position(long high, long low, long offset) implements Comparable<Position> {
        Position(BlobId objectId, long offset) {
            this(objectId.high(), objectId.low(), offset);
        }

        @Override
        public int compareTo(Position other) {
            return high != other.high
                    ? Long.compare(high, other.high)
                    : low != other.low ? Long.compare(low, other.low) : Long.compare(offset, other.offset);
        }
    }

    /** The cache's monitor guards the mutable fields. */
    static final class Extent {
        final ByteRange range;
        final CompletableFuture<ExtentFile> file = new CompletableFuture<>();
        private final Position end;
        private int pinCount;
        private boolean isRetained;
        private int lastAccountHash;

        private Extent(BlobId objectId, ByteRange range) {
            this.range = range;
            end = new Position(objectId, range.end());
        }
    }

    private final ObjectStores stores;
    private final DiskSet disks;
    /** A silent store must not hold the permits of the others. Directories have the empty name. */
    @GuardedBy("this")
    private final Map<String, DiskQueue> downloadsByBucket = new HashMap<>();

    /** Used only within the monitor, in which it also calls its listener. */
    private final Cache<Position, Extent> policy;

    /** The extents of one object are disjoint. */
    @GuardedBy("this")
    private final NavigableMap<Position, Extent> extentsByEnd = new TreeMap<>();

    ExtentCache(ObjectStores stores, DiskSet disks, long capacityBytes) {
        this.stores = stores;
        this.disks = disks;
        long minWeight = capacityBytes / (HeapBudget.EXTERNAL_CACHE_INDEX.getLimitBytes() / ENTRY_HEAP_BYTES);
        // Without an initial capacity, Caffeine ignores all hits until the cache is half full.
        policy = Caffeine.newBuilder()
                .initialCapacity(Math.clamp(capacityBytes / Math.max(minWeight, TYPICAL_EXTENT_BYTES), 64, 1 << 22))
                .maximumWeight(capacityBytes)
                .weigher((Position _, Extent extent) -> Math.clamp(
                        Math.max(minWeight, extent.range.getLength()), ExtentFile.BLOCK_BYTES, Integer.MAX_VALUE))
                .executor(Runnable::run)
                .removalListener((@Nullable Position _, @Nullable Extent extent, RemovalCause _) ->
                        releaseExtent(Objects.requireNonNull(extent)))
                .build();
    }

    /** Blocks. Indexes the files of earlier runs. Call it once, before any download. */
    void loadFiles() {
        for (Disk disk : disks.getDisks()) {
            if (disk.isOnline()) {
                try (Stream<Path> paths = Files.find(
                        ExtentFile.getCacheDirectory(disk), 2, (_, attributes) -> attributes.isRegularFile())) {
                    for (Path path : paths.toList()) {
                        ExtentFile file =
                                ExtentFile.parseName(disk, path.getFileName().toString());
                        if (file == null || !addFile(file)) {
                            Files.delete(path);
                        }
                    }
                } catch (NoSuchFileException _) {
                    // The disk has no cached file.
                } catch (IOException | UncheckedIOException e) {
                    LOG.warn("Could not list the cached external files in {}: {}", disk.getPath(), e.toString());
                }
            }
        }
    }

    synchronized long getCachedBytes() {
        return policy.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }

    /** Pins the extent that has the byte at position, or returns null. */
    synchronized @Nullable Extent tryPinExtent(BlobId objectId, long position, ReadAccount account) {
        Extent extent = findNextExtent(objectId, position);
        if (extent == null || extent.range.start() > position) {
            return null;
        }
        extent.pinCount++;
        recordUse(extent, account);
        return extent;
    }

    /** Counts a use of the object's extents that end after position. */
    synchronized void recordUse(BlobId objectId, long position, ReadAccount account) {
        for (Extent extent = findNextExtent(objectId, position);
                extent != null;
                extent = findNextExtent(objectId, extent.range.end())) {
            recordUse(extent, account);
        }
    }

    /** A query that returns to an extent counts as one use. */
    @GuardedBy("this")
    private void recordUse(Extent extent, ReadAccount account) {
        if (extent.lastAccountHash != account.hashCode()) {
            extent.lastAccountHash = account.hashCode();
            var _ = policy.getIfPresent(extent.end);
        }
    }

    /** Pins the extent that has the first byte of range. If there is none, it downloads a prefix of range. */
    synchronized Extent pinExtent(ObjectInfo object, BlobId objectId, ByteRange range, ReadAccount account) {
        Extent existing = tryPinExtent(objectId, range.start(), account);
        if (existing != null) {
            return existing;
        }
        Extent next = findNextExtent(objectId, range.start());
        long gapBytes = Math.min(range.end(), next == null ? Long.MAX_VALUE : next.range.start()) - range.start();
        long blockCount = Math.ceilDiv(gapBytes, Math.ceilDiv(gapBytes, MAX_EXTENT_BYTES) * ExtentFile.BLOCK_BYTES);
        Extent extent = new Extent(
                objectId, ByteRange.ofLength(range.start(), Math.min(gapBytes, blockCount * ExtentFile.BLOCK_BYTES)));
        // The download holds the second pin.
        extent.pinCount = 2;
        extent.lastAccountHash = account.hashCode();
        extentsByEnd.put(extent.end, extent);
        downloadsByBucket
                .computeIfAbsent(
                        object.url().bucket(),
                        _ -> new DiskQueue(task -> Thread.ofVirtual().start(task), DOWNLOAD_COUNT))
                .submitRead(account, extent.range.getLength(), () -> downloadExtent(object, objectId, extent))
                .whenComplete((file, error) -> {
                    if (error == null) {
                        retainExtent(extent);
                        extent.file.complete(file);
                    } else {
                        removeExtent(extent);
                        extent.file.completeExceptionally(error);
                    }
                    unpinExtent(extent);
                });
        return extent;
    }

    synchronized void unpinExtent(Extent extent) {
        extent.pinCount--;
        deleteIfUnused(extent);
    }

    /** Makes later readers download the range of extent again. */
    synchronized void removeExtent(Extent extent) {
        extentsByEnd.remove(extent.end, extent);
        policy.asMap().remove(extent.end, extent);
    }

    private ExtentFile downloadExtent(ObjectInfo object, BlobId objectId, Extent extent) {
        synchronized (this) {
            if (extent.pinCount == 1) {
                removeExtent(extent);
                throw new CancellationException("the download has no reader");
            }
        }
        long byteCount = extent.range.getLength();
        if (!disks.hasFreeSpace(byteCount) && !evictColdest()) {
            throw new NyalaException(
                    SqlState.DISK_FULL, "no disk has space for a range of external file \"" + object.url() + "\"");
        }
        Set<Disk> failedDisks = ConcurrentHashMap.newKeySet();
        Supplier<ExtentWriter> writerFactory = () -> new ExtentWriter(new ExtentFile(
                chooseDisk(byteCount, failedDisks),
                objectId,
                extent.range,
                ThreadLocalRandom.current().nextInt(1_000_000_000)));
        while (true) {
            try {
                return stores.readRange(object, extent.range, writerFactory).file;
            } catch (ExtentWriter.DiskWriteException e) {
                if (!failedDisks.add(e.getDisk()) || findOtherDisk(failedDisks).isEmpty()) {
                    throw e;
                }
            }
        }
    }

    private Disk chooseDisk(long byteCount, Set<Disk> failedDisks) {
        Disk disk = disks.chooseDisk(byteCount);
        return failedDisks.contains(disk) ? findOtherDisk(failedDisks).orElse(disk) : disk;
    }

    private Optional<Disk> findOtherDisk(Set<Disk> failedDisks) {
        return disks.getDisks().stream()
                .filter(disk -> disk.isOnline() && !failedDisks.contains(disk))
                .findFirst();
    }

    /** Returns false if the cache is empty. */
    private synchronized boolean evictColdest() {
        Set<Position> keys = policy.policy()
                .eviction()
                .orElseThrow()
                .coldestWeighted(FULL_DISK_EVICTION_BYTES)
                .keySet();
        policy.invalidateAll(keys);
        return !keys.isEmpty();
    }

    /** Returns false if file overlaps another. */
    private synchronized boolean addFile(ExtentFile file) {
        Extent next = findNextExtent(file.objectId(), file.range().start());
        if (next != null && next.range.overlapsRange(file.range())) {
            return false;
        }
        Extent extent = new Extent(file.objectId(), file.range());
        extent.file.complete(file);
        extentsByEnd.put(extent.end, extent);
        retainExtent(extent);
        return true;
    }

    private synchronized void retainExtent(Extent extent) {
        extent.isRetained = true;
        policy.put(extent.end, extent);
    }

    private synchronized void releaseExtent(Extent extent) {
        extent.isRetained = false;
        deleteIfUnused(extent);
    }

    @GuardedBy("this")
    private void deleteIfUnused(Extent extent) {
        if (extent.pinCount == 0 && !extent.isRetained) {
            extentsByEnd.remove(extent.end, extent);
            extent.file.thenAccept(ExtentFile::deleteLater);
        }
    }

    /** Returns the object's first extent that ends after position. */
    @GuardedBy("this")
    private @Nullable Extent findNextExtent(BlobId objectId, long position) {
        Map.Entry<Position, Extent> entry = extentsByEnd.higherEntry(new Position(objectId, position));
        return entry != null && entry.getKey().high == objectId.high() && entry.getKey().low == objectId.low()
                ? entry.getValue()
                : null;
    }
}
