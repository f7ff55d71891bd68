package io.nyala.external.cache;

import io.nyala.common.Futures;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.UncachedRangeException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Waits for the downloads of a CachedInput, and reads ahead. Confined to one thread at a time. */
final class BlockingInput implements ParquetInput {
    private static final int READ_AHEAD_BYTES = 512 << 10;

    /** Bounds the pinned extents, each of which has an open file. */
    private static final int MISSES_PER_RELEASE = 64;

    private final CachedInput input;
    private int missCount;
    private long minPosition = Long.MAX_VALUE;

    BlockingInput(CachedInput input) {
        this.input = input;
    }

    @Override
    public long getSizeBytes() {
        return input.getSizeBytes();
    }

    /** Returns the lowest position that has been loaded. */
    long getMinPosition() {
        return minPosition;
    }

    @Override
    public void loadWindow(ByteWindow window, long position, int length) {
        minPosition = Math.min(minPosition, position);
        while (true) {
            try {
                input.loadWindow(window, position, length);
                return;
            } catch (UncachedRangeException _) {
                if (++missCount % MISSES_PER_RELEASE == 0) {
                    input.retainRanges(List.of());
                }
                Futures.awaitResult(
                        readRanges(List.of(ByteRange.ofLength(position, Math.max(length, READ_AHEAD_BYTES)))));
            }
        }
    }

    @Override
    public CompletableFuture<?> readRanges(List<ByteRange> ranges) {
        return input.readRanges(ranges);
    }

    @Override
    public void close() {
        input.close();
    }
}
