package io.nyala.storage.write;

import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Copies of the rows of one partition that wait to become a row group. Not thread-safe. */
final class RowBuffer {
    private static final int BUILDER_OVERHEAD_BYTES = 96;

    private final List<DataType> types;
    private final List<Batch> fullBatches = new ArrayList<>();
    private final VectorBuilder[] builders;
    private long fullBatchBytes;
    private int rowCount;

    RowBuffer(List<DataType> types) {
        this.types = types;
        builders = types.stream().map(type -> VectorBuilder.create(type, 0)).toArray(VectorBuilder[]::new);
    }

    void appendRows(Vector[] columns, int[] rows, int selectedCount) {
        for (int index = 0; index < builders.length; index++) {
            builders[index].appendRows(columns[index], rows, selectedCount);
        }
        rowCount += selectedCount;
        if (builders[0].size() >= Batch.TARGET_ROW_COUNT) {
            sealBatch();
        }
    }

    int getRowCount() {
        return rowCount;
    }

    long getRetainedBytes() {
        long byteCount = fullBatchBytes;
        for (VectorBuilder builder : builders) {
            byteCount += BUILDER_OVERHEAD_BYTES + builder.getRetainedBytes();
        }
        return byteCount;
    }

    List<Batch> buildBatches() {
        if (builders[0].size() > 0) {
            sealBatch();
        }
        return fullBatches;
    }

    private void sealBatch() {
        Batch batch =
                new Batch(Arrays.stream(builders).map(VectorBuilder::build).toArray(Vector[]::new), builders[0].size());
        fullBatches.add(batch);
        fullBatchBytes += batch.getRetainedBytes();
        Arrays.setAll(builders, index -> VectorBuilder.create(types.get(index), 0));
    }
}
