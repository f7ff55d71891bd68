package io.nyala.execution.topgroup;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.hash.KeyHasher;
import io.nyala.function.column.Vectors;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.List;

/**
 * Hashes the keys of partial states, in each pass over them. Integers cost less to hash again than their hash does to
 * retain. For other keys, the retained rows have it as their last column. Confined to one thread at a time.
 */
final class StateHasher {
    /** Independent of the hashes that choose receivers and slots, so that the rows of a few buckets still spread. */
    private static final long BUCKET_SEED = 0x452821E638D01377L;

    private final int[] keyIndexes;
    private final boolean retainsHashes;
    private long[] keyHashes = new long[0];
    private int[] selectedRows = new int[0];

    StateHasher(List<Column> columns, List<Column> keys) {
        keyIndexes = Columns.getIndexes(columns, keys);
        retainsHashes = keys.stream().anyMatch(key -> key.type().getPhysicalType() != PhysicalType.LONG);
    }

    /** Returns the types of the rows of convertToRetained. */
    List<DataType> getRetainedTypes(List<Column> columns) {
        List<DataType> types = Columns.getTypes(columns);
        if (retainsHashes) {
            types.add(DataType.BIGINT);
        }
        return types;
    }

    Batch convertToRetained(Batch states) {
        if (!retainsHashes) {
            return states;
        }
        long[] hashes = hashKeys(states, new long[states.rowCount()]);
        Vector[] hashColumn = {new LongVector(hashes, null, hashes.length)};
        return new Batch(Batches.joinColumns(states.columns(), hashColumn), hashes.length);
    }

    /** Returns the hash of each retained row. The array is valid until the next call. */
    long[] getKeyHashes(Batch rows) {
        if (retainsHashes) {
            return Vectors.getLongs(rows.getColumn(rows.columns().length - 1).toFlat());
        }
        keyHashes = keyHashes.length < rows.rowCount() ? new long[rows.rowCount()] : keyHashes;
        return hashKeys(rows, keyHashes);
    }

    /** Returns those retained rows whose keys belong to buckets. */
    Batch filterRows(Batch rows, BucketSet buckets) {
        selectedRows = selectedRows.length < rows.rowCount() ? new int[rows.rowCount()] : selectedRows;
        return rows.gatherRows(selectedRows, buckets.selectRows(getKeyHashes(rows), rows.rowCount(), selectedRows));
    }

    private long[] hashKeys(Batch rows, long[] hashes) {
        KeyHasher.hashRows(Batches.selectColumns(rows, keyIndexes), rows.rowCount(), BUCKET_SEED, hashes);
        return hashes;
    }
}
