package io.nyala.external.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.nyala.common.Futures;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.store.ObjectStores;
import io.nyala.external.store.ObjectUrl;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.manifest.ExternalSource;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.ForeignFooters;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.storage.ExternalFileAccess;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.read.ReadAccount;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Opens external Parquet files, and caches their footers. It does nothing before the first file is opened. Thread-safe. */
public final class ExternalFiles implements ExternalFileAccess {
    /** The end of a file is one request, which usually covers the footer and the page indexes. */
    private static final int MIN_TAIL_BYTES = 128 << 10;

    private static final int MAX_TAIL_BYTES = 1 << 20;
    private static final int FILE_BYTES_PER_TAIL_BYTE = 1024;

    private record CachedFooter(ObjectInfo object, BlobId objectId, ParquetFooter footer, long footerPosition) {
        int getRetainedBytes() {
            return (int)
                    Math.min(Integer.MAX_VALUE, 400 + 2L * object.url().key().length() + footer.getRetainedBytes());
        }
    }

    private record FooterKey(ByteString source, long sizeBytes) {}

    private record Caches(ExtentCache extents, Cache<FooterKey, CachedFooter> footers) {}

    private final ObjectStores stores;
    private final DiskSet disks;
    private final long cacheBytes;
    private final Map<FooterKey, CompletableFuture<CachedFooter>> pendingLoads = new ConcurrentHashMap<>();
    /** The footers that scans still refer to. The cache may have evicted them, and each piece of a scan would load a copy. */
    private final Cache<FooterKey, ParquetFooter> openFooters =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    private volatile @Nullable Caches caches;

    public ExternalFiles(ObjectStores stores, DiskSet disks, long cacheBytes) {
        this.stores = stores;
        this.disks = disks;
        this.cacheBytes = cacheBytes;
    }

    public static ObjectInfo describeObject(ByteString externalSource, long sizeBytes) {
        ExternalSource source = ExternalSource.decodeSource(externalSource);
        return new ObjectInfo(ObjectUrl.parseUrl(source.url()), sizeBytes, source.version());
    }

    public ObjectStores getStores() {
        return stores;
    }

    public long getCachedBytes() {
        Caches current = caches;
        return current == null ? 0 : current.extents.getCachedBytes();
    }

    @Override
    public OpenFile openBlocking(DataFile file) {
        return openObject(describeObject(file.externalSource(), file.sizeBytes()));
    }

    /** Like openBlocking. Its downloads yield to those of queries. */
    public OpenFile openObject(ObjectInfo object) {
        return readFooter(object, createInput(object, ReadAccount.MAINTENANCE));
    }

    @Override
    public CompletableFuture<OpenFile> openNonblocking(DataFile file, ReadAccount account) {
        FooterKey key = new FooterKey(file.externalSource(), file.sizeBytes());
        Caches current = caches;
        CachedFooter cached = current == null ? null : current.footers.getIfPresent(key);
        if (cached != null) {
            // Otherwise the footer's ranges would be evicted as unused, and be missing after a restart.
            getCaches().extents.recordUse(cached.objectId, cached.footerPosition, account);
        }
        return (cached == null ? loadFooter(key, account) : CompletableFuture.completedFuture(cached))
                .thenApply(loaded -> checkRowCount(loaded, file))
                .thenApply(loaded -> new OpenFile(
                        new CachedInput(getCaches().extents, loaded.object, loaded.objectId, account), loaded.footer));
    }

    /** The row count of an Iceberg file comes from its manifest. A scan would omit any further rows. */
    private static CachedFooter checkRowCount(CachedFooter loaded, DataFile file) {
        if (loaded.footer.getRowCount() != file.rowCount()) {
            throw new NyalaException(
                    SqlState.DATA_EXCEPTION,
                    "external file \"%s\" has %d rows, but its manifest says %d"
                            .formatted(loaded.object.url(), loaded.footer.getRowCount(), file.rowCount()));
        }
        return loaded;
    }

    /** Concurrent callers share one load. */
    private CompletableFuture<CachedFooter> loadFooter(FooterKey key, ReadAccount account) {
        CompletableFuture<CachedFooter> load = pendingLoads.computeIfAbsent(
                key,
                _ -> CompletableFuture.supplyAsync(
                        () -> {
                            ObjectInfo object = describeObject(key.source, key.sizeBytes);
                            ParquetFooter openFooter = openFooters.getIfPresent(key);
                            if (openFooter != null) {
                                return new CachedFooter(object, computeObjectId(object), openFooter, 0);
                            }
                            BlockingInput input = createInput(object, account);
                            try (OpenFile file = readFooter(object, input)) {
                                CachedFooter footer = new CachedFooter(
                                        object, computeObjectId(object), file.footer(), input.getMinPosition());
                                getCaches().footers.put(key, footer);
                                openFooters.put(key, file.footer());
                                return footer;
                            }
                        },
                        task -> Thread.ofVirtual().start(task)));
        load.whenComplete((_, _) -> pendingLoads.remove(key, load));
        return load;
    }

    private BlockingInput createInput(ObjectInfo object, ReadAccount account) {
        stores.checkAllowed(object.url());
        return new BlockingInput(new CachedInput(getCaches().extents, object, computeObjectId(object), account));
    }

    private static OpenFile readFooter(ObjectInfo object, ParquetInput input) {
        long sizeBytes = object.sizeBytes();
        int tailBytes = Math.clamp(sizeBytes / FILE_BYTES_PER_TAIL_BYTE, MIN_TAIL_BYTES, MAX_TAIL_BYTES);
        try {
            Futures.awaitResult(input.readRanges(
                    List.of(new ByteRange(sizeBytes <= 2L * tailBytes ? 0 : sizeBytes - tailBytes, sizeBytes))));
            return new OpenFile(input, ForeignFooters.readFooter(input));
        } catch (RuntimeException e) {
            input.close();
            throw addFileName(object.url(), e);
        }
    }

    /** Returns error with url in its message. */
    public static NyalaException addFileName(ObjectUrl url, RuntimeException error) {
        return String.valueOf(error.getMessage()).contains(url.toString())
                ? NyalaException.from(error)
                : StorageErrors.addFileName(url.toString(), error);
    }

    private static BlobId computeObjectId(ObjectInfo object) {
        return BlobId.computeId(new BinaryWriter()
                .writeFields(object.url().toString(), object.sizeBytes(), object.version())
                .toBytes()
                .asReadOnlyByteBuffer());
    }

    /** Blocks in the first calls, while the disks are listed. */
    private Caches getCaches() {
        Caches current = caches;
        return current != null ? current : createCaches();
    }

    private synchronized Caches createCaches() {
        Caches current = caches;
        if (current == null) {
            current = new Caches(
                    new ExtentCache(stores, disks, cacheBytes),
                    Caffeine.newBuilder()
                            .maximumWeight(HeapBudget.EXTERNAL_FOOTER_CACHE.getLimitBytes())
                            .weigher((FooterKey _, CachedFooter footer) -> footer.getRetainedBytes())
                            .executor(Runnable::run)
                            .build());
            current.extents.loadFiles();
            caches = current;
        }
        return current;
    }
}
