package io.nyala.metadata.statistics;

import com.google.protobuf.ByteString;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.column.Column;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.NestedValues;
import io.nyala.vector.NestedVector;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import io.nyala.vector.codec.ValueCodec;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.datasketches.hll.HllSketch;
import org.jspecify.annotations.Nullable;

/** Builds WriteStatistics from the vectors of a write. Confined to one thread. */
public final class StatisticsCollector {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_RECENT_COUNT = 4096;

    private final List<ColumnCollector> collectors;
    private long contentDigest;
    private long valueDigest;

    /** The catalog derives the statistics of partition key columns itself, so columns need not include them. */
    public StatisticsCollector(List<Column> columns) {
        collectors = columns.stream().map(ColumnCollector::new).toList();
    }

    /** Adds every row of vector to the column at columnIndex. */
    public void addVector(int columnIndex, Vector vector) {
        collectors.get(columnIndex).addVector(vector.toFlat(), new long[vector.size()]);
    }

    /** Adds every row of batch to the columns and to both digests. A NULL affects neither, nor does ADD COLUMN. */
    public void addRows(Batch batch, List<Object> partitionValues) {
        long[] rowHashes = new long[batch.rowCount()];
        long[] sketchHashes = new long[batch.rowCount()];
        long[] valueHashes = new long[batch.rowCount()];
        for (int index = 0; index < collectors.size(); index++) {
            ColumnCollector collector = collectors.get(index);
            FlatVector vector = batch.getColumn(index).toFlat();
            if (ValueHashes.isNeeded(collector.column.type())) {
                collector.addVector(vector, sketchHashes);
                collector.addValueHashes(vector, valueHashes);
            } else {
                collector.addVector(vector, rowHashes);
            }
        }
        long partitionHash = BlobId.computeId(
                        ValueCodec.encodeValue(partitionValues).asReadOnlyByteBuffer())
                .high();
        for (int row = 0; row < rowHashes.length; row++) {
            contentDigest += HashCommon.murmurHash3(rowHashes[row] + sketchHashes[row] + partitionHash);
            valueDigest += HashCommon.murmurHash3(rowHashes[row] + valueHashes[row] + partitionHash);
        }
    }

    public WriteStatistics build() {
        return new WriteStatistics(
                collectors.stream()
                        .filter(collector -> collector.rowCount > 0)
                        .collect(Collectors.toMap(collector -> collector.column.id(), ColumnCollector::buildSketch)),
                contentDigest,
                valueDigest);
    }

    private static final class ColumnCollector {
        private final Column column;
        private final long hashSeed;
        private final HllSketch sketch = new HllSketch(ColumnSketch.LOG_BUCKET_COUNT);
        private long[] recentHashes = new long[0];
        private long rowCount;
        private long nullCount;
        private @Nullable Object minimum;
        private @Nullable Object maximum;

        ColumnCollector(Column column) {
            this.column = column;
            hashSeed = HashCommon.murmurHash3((long) column.id());
        }

        /** Adds the hash of each value to its entry of rowHashes. */
        void addVector(FlatVector vector, long[] rowHashes) {
            rowCount += vector.size();
            if (recentHashes.length < Math.min(rowCount, MAX_RECENT_COUNT)) {
                recentHashes = new long[HashCommon.nextPowerOfTwo((int) Math.min(rowCount, MAX_RECENT_COUNT))];
            }
            if (vector instanceof LongVector longs) {
                addLongs(longs, rowHashes);
            } else {
                addValues(vector, rowHashes);
            }
        }

        void addValueHashes(FlatVector vector, long[] rowHashes) {
            for (int row = 0; row < vector.size(); row++) {
                if (!vector.isNull(row)) {
                    rowHashes[row] +=
                            HashCommon.murmurHash3(ValueHashes.hashRow(column.type(), vector, row) + hashSeed);
                }
            }
        }

        private void addLongs(LongVector vector, long[] rowHashes) {
            long[] values = vector.values();
            boolean[] nulls = vector.nulls();
            int minimumRow = -1;
            int maximumRow = -1;
            for (int row = 0; row < vector.size(); row++) {
                if (nulls != null && nulls[row]) {
                    nullCount++;
                    continue;
                }
                rowHashes[row] += HashCommon.murmurHash3(values[row] + hashSeed);
                if (!isRecentValue(values[row])) {
                    sketch.update(values[row]);
                    minimumRow = minimumRow < 0 || values[row] < values[minimumRow] ? row : minimumRow;
                    maximumRow = maximumRow < 0 || values[row] > values[maximumRow] ? row : maximumRow;
                }
            }
            extendRange(vector, minimumRow, maximumRow);
        }

        private void addValues(FlatVector vector, long[] rowHashes) {
            boolean[] nulls = vector.nulls();
            int size = vector.size();
            int minimumRow = -1;
            int maximumRow = -1;
            for (int row = 0; row < size; row++) {
                if (nulls != null && nulls[row]) {
                    nullCount++;
                    continue;
                }
                long hash = hashRow(vector, row);
                rowHashes[row] += HashCommon.murmurHash3(hash + hashSeed);
                if (isRecentValue(hash)) {
                    continue;
                }
                sketch.update(hash);
                if (vector instanceof NestedVector) {
                    continue;
                }
                if (minimumRow < 0 || Values.compareRows(vector, row, vector, minimumRow) < 0) {
                    minimumRow = row;
                }
                if (maximumRow < 0 || Values.compareRows(vector, row, vector, maximumRow) > 0) {
                    maximumRow = row;
                }
            }
            extendRange(vector, minimumRow, maximumRow);
        }

        /** @param minimumRow -1 if vector has no new value */
        private void extendRange(FlatVector vector, int minimumRow, int maximumRow) {
            if (minimumRow >= 0) {
                Object least = shortenBound(vector.getValue(column.type(), minimumRow));
                Object greatest = shortenBound(vector.getValue(column.type(), maximumRow));
                minimum = Values.compareValues(least, minimum) < 0 ? least : minimum;
                maximum = maximum == null || Values.compareValues(greatest, maximum) > 0 ? greatest : maximum;
            }
        }

        /** A commit carries both bounds of each column, and the catalog keeps at most a prefix of a string. */
        private static @Nullable Object shortenBound(@Nullable Object bound) {
            return switch (bound) {
                case String text -> ColumnSketch.shortenText(text);
                case ByteString bytes
                when bytes.size() > ColumnSketch.MAX_BOUND_LENGTH ->
                    ByteString.copyFrom(
                            bytes.substring(0, ColumnSketch.MAX_BOUND_LENGTH).toByteArray());
                case null, default -> bound;
            };
        }

        ColumnSketch buildSketch() {
            return new ColumnSketch(
                    rowCount, nullCount, minimum, maximum, ByteString.copyFrom(sketch.toCompactByteArray()));
        }

        /** A direct-mapped cache, which spares most values of a column the sketch's hash and two comparisons. */
        private boolean isRecentValue(long hash) {
            long entry = HashCommon.mix(hash + 1);
            int index = (int) entry & (recentHashes.length - 1);
            boolean isRecent = recentHashes[index] == entry && entry != 0;
            recentHashes[index] = entry;
            return isRecent;
        }

        private long hashRow(FlatVector vector, int row) {
            if (vector instanceof DoubleVector doubles) {
                return Double.doubleToLongBits(doubles.values()[row]);
            } else if (vector instanceof BytesVector bytes) {
                long hash = 0;
                int end = bytes.starts()[row] + bytes.lengths()[row];
                int index = bytes.starts()[row];
                for (; index <= end - Long.BYTES; index += Long.BYTES) {
                    hash = HashCommon.mix(hash + 1 + (long) WORDS.get(bytes.data(), index));
                }
                for (; index < end; index++) {
                    hash = hash * 1_000_003 + bytes.data()[index];
                }
                return hash;
            }
            return vector instanceof NestedVector
                    ? NestedValues.hashRow(vector, row)
                    : Values.hashValue(vector.getValue(column.type(), row));
        }
    }
}
