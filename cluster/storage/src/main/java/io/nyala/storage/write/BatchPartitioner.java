package io.nyala.storage.write;

import io.nyala.metadata.column.Column;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Groups the rows of a batch by their partition values. Thread-safe. */
final class BatchPartitioner {
    private final int[] keyIndexes;
    private final List<DataType> keyTypes;

    BatchPartitioner(WriteLayout layout) {
        keyIndexes = layout.partitionKey().stream()
                .mapToInt(layout.columns()::indexOf)
                .toArray();
        keyTypes = layout.partitionKey().stream().map(Column::type).toList();
    }

    /** Returns the ascending row indexes of each partition. */
    Map<List<Object>, IntArrayList> groupRows(Batch batch) {
        Batch keys = new Batch(
                Arrays.stream(keyIndexes).mapToObj(batch::getColumn).toArray(Vector[]::new), batch.rowCount());
        if (Arrays.stream(keys.columns()).allMatch(ConstantVector.class::isInstance)) {
            return Map.of(
                    keys.getRow(keyTypes, 0),
                    IntArrayList.wrap(RowRanges.getSequence(batch.rowCount()), batch.rowCount()));
        }
        Map<List<Object>, IntArrayList> rowsByPartition = new LinkedHashMap<>();
        for (int row = 0; row < batch.rowCount(); row++) {
            rowsByPartition
                    .computeIfAbsent(keys.getRow(keyTypes, row), _ -> new IntArrayList())
                    .add(row);
        }
        return rowsByPartition;
    }
}
