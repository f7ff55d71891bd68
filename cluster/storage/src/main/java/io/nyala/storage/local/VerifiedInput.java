package io.nyala.storage.local;

import io.nyala.common.NyalaException;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.UncachedRangeException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads whole blocks, and checks each against its checksum on every read. */
record VerifiedInput(RangeReader file, BlockChecksums checksums, Function<IOException, NyalaException> failureHandler)
        implements ParquetInput {
    @Override
    public long getSizeBytes() {
        return checksums.sizeBytes();
    }

    @Override
    public void loadWindow(ByteWindow window, long position, int length) {
        window.clearRange();
        advanceWindow(window, position, length);
    }

    @Override
    public void advanceWindow(ByteWindow window, long position, int length) {
        long start = checksums.getBlockStart(position);
        long end = checksums.getBlockEnd(position + length);
        int alignedLength = (int) (end - start);
        int keptLength = (int) (checksums.getBlockStart(start + window.advanceRange(start, alignedLength)) - start);
        try {
            file.readBytes(start + keptLength, window.getBytes(), keptLength, alignedLength - keptLength);
            checksums.verifyBlocks(start, window.getBytes(), keptLength, alignedLength);
        } catch (IOException e) {
            window.clearRange();
            throw failureHandler.apply(e);
        } catch (UncachedRangeException e) {
            window.clearRange();
            throw e;
        }
    }

    @Override
    public CompletableFuture<?> readRanges(List<ByteRange> ranges) {
        return file.readRanges(ranges.stream()
                .map(range -> new ByteRange(checksums.getBlockStart(range.start()), checksums.getBlockEnd(range.end())))
                .toList());
    }

    @Override
    public void retainRanges(List<ByteRange> ranges) {
        file.retainRanges(ranges);
    }

    @Override
    public void close() {
        file.close();
    }
}
