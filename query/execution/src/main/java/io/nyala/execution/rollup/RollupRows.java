package io.nyala.execution.rollup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.codec.BatchCodec;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One batch of the content of a rollup's entry: its row count, and then each column as its length and a batch of its own. */
final class RollupRows {
    private final int rowCount;
    private final ByteBuffer[] encodedColumns;
    private final @Nullable Vector[] decodedColumns;

    /** Moves content past its next batch. */
    RollupRows(ByteBuffer content, int columnCount) {
        rowCount = content.getInt();
        encodedColumns = new ByteBuffer[columnCount];
        decodedColumns = new Vector[columnCount];
        for (int index = 0; index < columnCount; index++) {
            int length = content.getInt();
            encodedColumns[index] = content.slice(content.position(), length);
            content.position(content.position() + length);
        }
    }

    /** @param keyTypes those of the first columns */
    static ByteString encodeBatch(Batch batch, List<DataType> keyTypes) {
        List<ByteString> columns = new ArrayList<>();
        for (Vector column : batch.columns()) {
            Vector values = columns.size() < keyTypes.size()
                    ? compressKey(column, keyTypes.get(columns.size()), batch.rowCount())
                    : column.toFlat();
            columns.add(BatchCodec.encodeBatch(new Batch(new Vector[] {values}, batch.rowCount())));
        }
        ByteBuffer output = ByteBuffer.allocate(Integer.BYTES * (1 + columns.size())
                + columns.stream().mapToInt(ByteString::size).sum());
        output.putInt(batch.rowCount());
        columns.forEach(column -> column.copyTo(output.putInt(column.size())));
        return UnsafeByteOperations.unsafeWrap(output.array());
    }

    Batch decodeColumns(int[] columnIndexes) {
        Vector[] columns = new Vector[columnIndexes.length];
        for (int index = 0; index < columns.length; index++) {
            Vector decoded = decodedColumns[columnIndexes[index]];
            columns[index] = decoded != null
                    ? decoded
                    : BatchCodec.decodeBatch(encodedColumns[columnIndexes[index]])
                            .getColumn(0);
            decodedColumns[columnIndexes[index]] = columns[index];
        }
        return new Batch(columns, rowCount);
    }

    /** Filters, joins and aggregates process each distinct value of a dictionary once. */
    private static Vector compressKey(Vector column, DataType type, int rowCount) {
        FlatVector values = column.toFlat();
        Map<@Nullable Object, Integer> idsByValue = new HashMap<>();
        int[] ids = new int[rowCount];
        int[] rowsById = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            ids[row] = idsByValue.computeIfAbsent(values.getValue(type, row), _ -> idsByValue.size());
            rowsById[ids[row]] = row;
            if (ids[row] > 0 && type.getPhysicalType() != PhysicalType.BYTES) {
                return values;
            }
        }
        FlatVector dictionary = values.gatherRows(rowsById, idsByValue.size());
        return idsByValue.size() == 1
                ? new ConstantVector(dictionary, rowCount)
                : new DictionaryVector(dictionary, ids, rowCount);
    }
}
