package io.nyala.parquet.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowGroupMemoryTest {
    private static final int BATCH_COUNT = 3;

    /** Three batches fill no page, and together take more than a tenth of the heap. */
    @Test
    void aRowGroupOfManyColumnsEndsBeforeItsOpenPagesFillTheHeap() throws IOException {
        long columnBytes = (long) BATCH_COUNT * Batch.TARGET_ROW_COUNT * Long.BYTES;
        int columnCount = Math.toIntExact(Runtime.getRuntime().maxMemory() / 10 / columnBytes + 1);
        Vector[] columns = new Vector[columnCount];
        Arrays.fill(columns, ConstantVector.of(DataType.BIGINT, 1L, Batch.TARGET_ROW_COUNT));
        try (BatchFileWriter writer = new BatchFileWriter(
                OutputStream.nullOutputStream(),
                IntStream.range(0, columnCount).mapToObj(index -> "c" + index).toList(),
                Collections.nCopies(columnCount, DataType.BIGINT),
                PageCompression.LZ4)) {
            long headerBytes = writer.getWrittenBytes();
            for (int index = 0; index < BATCH_COUNT; index++) {
                writer.writeBatch(new Batch(columns, Batch.TARGET_ROW_COUNT));
            }

            assertThat(writer.getWrittenBytes()).isGreaterThan(headerBytes);
        }
    }
}
