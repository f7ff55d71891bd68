package io.nyala.execution.join;

import io.nyala.execution.filter.BitmapFilter;
import io.nyala.execution.filter.FilterProvider;
import io.nyala.execution.filter.KeyBitmap;
import io.nyala.execution.filter.RuntimeFilter;
import io.nyala.execution.filter.WordBloomFilter;
import io.nyala.execution.hash.LongRange;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The runtime filter of one join key. It is computed only if a scan subscribes before the build starts. */
public final class KeyFilter implements FilterProvider {
    /** A larger Bloom filter misses the cache as often as the hash table does. */
    private static final int MAX_BLOOM_ROW_COUNT = 8 << 20;

    private final CompletableFuture<Void> readyFuture;
    private boolean isSubscribed;
    private LongRange range = LongRange.EMPTY;
    private @Nullable KeyBitmap bitmap;
    private long @Nullable [] bloomWords;

    KeyFilter(CompletableFuture<Void> readyFuture) {
        this.readyFuture = readyFuture;
    }

    @Override
    public CompletableFuture<Void> subscribe() {
        isSubscribed = true;
        return readyFuture;
    }

    @Override
    public boolean rejectsNull() {
        return true;
    }

    @Override
    public @Nullable RuntimeFilter getFilter() {

        if (bitmap != null) {
            return new BitmapFilter(bitmap, range);
        }
        return bloomWords == null ? null : new WordBloomFilter(bloomWords, range);
    }

    void adoptBitmap(KeyBitmap keyBitmap, LongRange keyRange) {
        range = keyRange;
        bitmap = keyBitmap;
    }

    CompletableFuture<Void> computeFilter(Vector key, BuildScope scope) {
        if (!isSubscribed || bitmap != null) {
            return Pipeline.READY;
        }
        int rowCount = scope.rowCount();
        if (key instanceof LongVector longs) {
            range = LongRange.of(longs, rowCount);
            KeyBitmap newBitmap =
                    scope.allocateBitmap(List.of(new LongVector(longs.values(), longs.nulls(), rowCount)), range);
            if (newBitmap != null) {
                bitmap = newBitmap;
                return scope.processRows(
                        (firstRow, endRow) -> newBitmap.addValues(longs, firstRow, endRow, scope.isConcurrent()));
            }
        }
        if (rowCount > MAX_BLOOM_ROW_COUNT) {
            return Pipeline.READY;
        }
        long[] words = WordBloomFilter.allocateWords(rowCount, scope.reservation());
        bloomWords = words;
        return scope.processRows((firstRow, endRow) -> {
            int[] rows = RowRanges.getRange(firstRow, endRow - firstRow);
            WordBloomFilter.addValues(words, key.gatherRows(rows, endRow - firstRow), scope.isConcurrent());
        });
    }
}
