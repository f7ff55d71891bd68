package io.nyala.storage.local;

import static io.nyala.storage.local.BlockChecksums.BLOCK_BYTES;

import io.nyala.common.NyalaException;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.ParquetInput;
import java.io.IOException;
import java.util.function.Function;

/** Reads whole blocks, and checks each against its checksum on every read. */
record VerifiedInput(ChannelInput file, BlockChecksums checksums, Function<IOException, NyalaException> failureHandler)
        implements ParquetInput {
    @Override
    public long getSizeBytes() {
        return checksums.sizeBytes();
    }

    @Override
    public void loadWindow(ByteWindow window, long position, int length) {
        long start = position / BLOCK_BYTES * BLOCK_BYTES;
        long end = Math.min(getSizeBytes(), Math.ceilDiv(position + length, BLOCK_BYTES) * BLOCK_BYTES);
        int alignedLength = (int) (end - start);
        byte[] bytes = window.prepareRange(start, alignedLength);
        try {
            file.readBytes(start, bytes, alignedLength);
            checksums.verifyBlocks(start, bytes, alignedLength);
        } catch (IOException e) {
            window.clearRange();
            throw failureHandler.apply(e);
        }
    }

    @Override
    public void close() {
        file.close();
    }
}
