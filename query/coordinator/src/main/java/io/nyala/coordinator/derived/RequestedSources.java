package io.nyala.coordinator.derived;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.nyala.common.HeapBudget;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.ScanFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.derived.DerivedSet;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The files that scans of a rollup have read repeatedly and recently on this worker. Only recordRequest is thread-safe. */
final class RequestedSources implements SourceList, DerivedSet.RequestListener {
    /** Longer than a week, for weekly reports. */
    static final Duration IDLE_TIMEOUT = Duration.ofDays(8);

    private static final int BYTES_PER_REQUEST = 600;

    private final Cache<ByteString, Request> requestsBySourceKey;
    private final @Nullable PairLister pairs;
    private final AtomicBoolean hasChanged = new AtomicBoolean(true);
    private Map<ByteString, List<ScanSplit>> splitsBySourceKey = Map.of();
    /** The entries of earlier processes, until the first updateSources. */
    private List<ByteString> storedKeys;
    /** Null after the first updateSources, since it holds all local files. */
    private @Nullable SourceList localSources;

    /** @param split null until the second request */
    private record Request(@Nullable ScanSplit split) {}

    /**
     * @param pairs for a rollup of two tables
     * @param localSources decides once which entries of earlier processes still have a file
     */
    RequestedSources(DerivedSet set, @Nullable PairLister pairs, SourceList localSources) {
        this.pairs = pairs;
        this.localSources = localSources;
        storedKeys = set.listSourceKeys();
        requestsBySourceKey = Caffeine.newBuilder()
                .expireAfterAccess(IDLE_TIMEOUT)
                .maximumSize(HeapBudget.REQUESTED_ROLLUP_FILES.getLimitBytes() / BYTES_PER_REQUEST)
                .evictionListener((_, _, _) -> hasChanged.set(true))
                .executor(Runnable::run)
                .build();
        storedKeys.forEach(sourceKey -> requestsBySourceKey.put(sourceKey, new Request(null)));
    }

    @Override
    public void recordRequest(ByteString sourceKey, ScanFile file, ColumnMapping mapping) {
        Request previous = requestsBySourceKey.getIfPresent(sourceKey);
        if (previous == null) {
            requestsBySourceKey.put(sourceKey, new Request(null));
        } else if (previous.split == null) {
            requestsBySourceKey.put(sourceKey, new Request(new ScanSplit(file, mapping, List.of())));
            hasChanged.set(true);
        }
    }

    /** Forgets the files that table lacks: removed ones, and those of open transactions. */
    @Override
    public boolean updateSources(MetadataSnapshot snapshot, TableMetadata table, BitSet localSetIds) {
        if (localSources != null && !storedKeys.isEmpty() && !table.isExternal()) {
            localSources.updateSources(snapshot, table, localSetIds);
            Set<ByteString> localKeys = localSources.getRetainedKeys();
            storedKeys.stream().filter(key -> !localKeys.contains(key)).forEach(requestsBySourceKey::invalidate);
        }
        localSources = null;
        storedKeys = List.of();
        requestsBySourceKey.cleanUp();
        if (!hasChanged.getAndSet(false)) {
            return false;
        }
        Map<ByteString, ScanSplit> splits = new HashMap<>();
        requestsBySourceKey.asMap().forEach((sourceKey, request) -> splits.compute(sourceKey, (_, _) -> request.split));
        Set<Long> fileIds =
                table
                        .findFilesById(splits.values().stream()
                                .map(split -> split.file().fileId())
                                .toList())
                        .stream()
                        .map(DataFile::fileId)
                        .collect(Collectors.toSet());
        Set<ByteString> removedKeys = new HashSet<>(splits.keySet());
        splits.values().removeIf(split -> !fileIds.contains(split.file().fileId()));
        splitsBySourceKey = pairs == null
                ? splits.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, entry -> List.of(entry.getValue())))
                : pairs.resolvePairs(snapshot, splits);
        removedKeys.removeAll(splitsBySourceKey.keySet());
        requestsBySourceKey.invalidateAll(removedKeys);
        return true;
    }

    @Override
    public Map<ByteString, List<ScanSplit>> getSplitsBySourceKey() {
        return splitsBySourceKey;
    }

    @Override
    public Set<ByteString> getRetainedKeys() {
        return requestsBySourceKey.asMap().keySet();
    }
}
