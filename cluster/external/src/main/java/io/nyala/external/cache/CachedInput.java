package io.nyala.external.cache;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.external.store.ObjectInfo;
import io.nyala.metadata.blob.BlobId;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.UncachedRangeException;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A nonblocking input of one version of an object. Every read goes through the ExtentCache. Confined to one thread at a time. */
final class CachedInput implements ParquetInput {
    private static final Logger LOG = LoggerFactory.getLogger(CachedInput.class);

    /** A store transfers this in a small part of the time of a further request. */
    private static final int MIN_GAP_BYTES = 128 << 10;

    /** One connection transfers this in about the time of a further request. */
    private static final int MAX_GAP_BYTES = 1 << 20;

    /** Between those limits, this bounds the share of the cache that gaps take. */
    private static final int REQUESTED_BYTES_PER_GAP_BYTE = 4;

    private static final int MAX_REPAIR_COUNT = 2;

    private final ExtentCache cache;
    private final ObjectInfo object;
    private final BlobId objectId;
    private final ReadAccount account;
    private final NavigableMap<Long, ExtentReader> readersByEnd = new TreeMap<>();
    private final Map<Long, Integer> repairCountsByPosition = new HashMap<>(0);

    CachedInput(ExtentCache cache, ObjectInfo object, BlobId objectId, ReadAccount account) {
        this.cache = cache;
        this.object = object;
        this.objectId = objectId;
        this.account = account;
    }

    @Override
    public long getSizeBytes() {
        return object.sizeBytes();
    }

    @Override
    public int getRequestCostBytes() {
        return MAX_GAP_BYTES;
    }

    @Override
    public void loadWindow(ByteWindow window, long position, int length) {
        ByteRange range = alignRange(ByteRange.ofLength(position, length));
        boolean isLoaded = false;
        try {
            isLoaded = readBlocks(range, window.prepareRange(range.start(), (int) range.getLength()));
        } finally {
            if (!isLoaded) {
                window.clearRange();
            }
        }
        if (!isLoaded) {
            throw new UncachedRangeException(range);
        }
    }

    @Override
    public CompletableFuture<?> readRanges(List<ByteRange> ranges) {
        List<CompletableFuture<?>> futures = new ArrayList<>();
        List<ByteRange> requested =
                ByteRange.mergeRanges(ranges.stream().map(this::alignRange).toList(), MIN_GAP_BYTES);
        Iterator<ByteRange> spans = bridgeGaps(requested).iterator();
        long spanEnd = 0;
        for (ByteRange range : requested) {
            // A download starts at a requested byte, so a gap after a cached range is skipped.
            spanEnd = range.end() > spanEnd ? spans.next().end() : spanEnd;
            for (long position = range.start(); position < range.end(); ) {
                ExtentReader reader = findReader(position);
                reader = reader != null
                        ? reader
                        : addReader(cache.pinExtent(object, objectId, new ByteRange(position, spanEnd), account));
                futures.add(reader.prefetchFile());
                position = reader.extent.range.end();
            }
        }
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> null);
    }

    @Override
    public void retainRanges(List<ByteRange> ranges) {
        removeReaders(range -> ranges.stream().noneMatch(range::overlapsRange));
    }

    @Override
    public void close() {
        removeReaders(_ -> true);
    }

    private static List<ByteRange> bridgeGaps(List<ByteRange> ranges) {
        long allowedBytes = ranges.stream().mapToLong(ByteRange::getLength).sum() / REQUESTED_BYTES_PER_GAP_BYTE;
        return ByteRange.mergeRanges(ranges, Math.min(MAX_GAP_BYTES, allowedBytes / Math.max(1, ranges.size() - 1)));
    }

    private boolean readBlocks(ByteRange range, byte[] target) {
        for (long position = range.start(); position < range.end(); ) {
            ExtentReader reader = findReader(position);
            if (reader == null) {
                ExtentCache.Extent extent = cache.tryPinExtent(objectId, position, account);
                if (extent == null) {
                    return false;
                }
                reader = addReader(extent);
            }
            int length = (int) (Math.min(range.end(), reader.extent.range.end()) - position);
            try {
                if (!reader.readBlocks(position, target, (int) (position - range.start()), length)) {
                    return false;
                }
            } catch (IOException e) {
                discardExtent(reader.extent, position, e);
                return false;
            }
            position += length;
        }
        return true;
    }

    /** Throws if the disk keeps damaging the bytes at position. */
    private void discardExtent(ExtentCache.Extent extent, long position, IOException error) {
        cache.removeExtent(extent);
        removeReaders(extent.range::overlapsRange);
        String problem = "the cached copy of external file \"" + object.url() + "\" is damaged: " + error;
        if (repairCountsByPosition.merge(position, 1, Integer::sum) > MAX_REPAIR_COUNT) {
            throw new NyalaException(SqlState.IO_ERROR, problem, error);
        }
        LOG.info("Downloading a range again, since {}", problem);
    }

    private @Nullable ExtentReader findReader(long position) {
        Map.Entry<Long, ExtentReader> entry = readersByEnd.higherEntry(position);
        return entry == null || entry.getValue().extent.range.start() > position ? null : entry.getValue();
    }

    /** A reader that overlaps extent has one that the cache has removed. */
    private ExtentReader addReader(ExtentCache.Extent extent) {
        removeReaders(extent.range::overlapsRange);
        ExtentReader reader = new ExtentReader(extent, account);
        readersByEnd.put(extent.range.end(), reader);
        return reader;
    }

    private void removeReaders(Predicate<ByteRange> filter) {
        for (Iterator<ExtentReader> readers = readersByEnd.values().iterator(); readers.hasNext(); ) {
            ExtentReader reader = readers.next();
            if (filter.test(reader.extent.range)) {
                readers.remove();
                reader.closeFile();
                cache.unpinExtent(reader.extent);
            }
        }
    }

    private ByteRange alignRange(ByteRange range) {
        long end = Math.ceilDiv(range.end(), ExtentFile.BLOCK_BYTES) * ExtentFile.BLOCK_BYTES;
        return new ByteRange(range.start() & -ExtentFile.BLOCK_BYTES, Math.min(object.sizeBytes(), end));
    }
}
