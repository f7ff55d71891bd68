package io.nyala.metadata.statistics;

import com.google.protobuf.ByteString;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.column.Column;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.Extremes;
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
import org.jspecify.annotations.Nullable;

/** Builds WriteStatistics from the vectors of a write. Confined to one thread. */
public final class StatisticsCollector {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final List<ColumnCollector> collectors;
    private long contentDigest;
    private long valueDigest;

    /** The catalog derives the statistics of partition key columns itself, so columns need not include them. */
    public StatisticsCollector(List<Column> columns) {
        collectors = columns.stream().map(ColumnCollector::new).toList();
    }

    /** Adds every row of vector to the column at columnIndex. */
    public void addVector(int columnIndex, Vector vector) {
        addVector(columnIndex, vector, vector.toFlat(), null);
    }

    /**
     * @param values has each value of vector, NULL included, that no earlier vector had, and none that vector lacks
     * @param extremes those of values, if the caller has computed them
     */
    public void addVector(int columnIndex, Vector vector, FlatVector values, @Nullable Extremes extremes) {
        ColumnCollector collector = collectors.get(columnIndex);
        collector.countRows(vector, values.nulls() != null || collector.nullCount > 0);
        collector.addValues(values, null, extremes);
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
        private final DistinctCounter sketch = new DistinctCounter();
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
            countRows(vector, vector.nulls() != null);
            addValues(vector, rowHashes, null);
        }

        void countRows(Vector vector, boolean mayHaveNull) {
            rowCount += vector.size();
            boolean[] nulls = mayHaveNull ? vector.toFlat().nulls() : null;
            int count = 0;
            for (int row = 0, size = vector.size(); nulls != null && row < size; row++) {
                count += nulls[row] ? 1 : 0;
            }
            nullCount += count;
        }

        void addValueHashes(FlatVector vector, long[] rowHashes) {
            for (int row = 0; row < vector.size(); row++) {
                if (!vector.isNull(row)) {
                    rowHashes[row] +=
                            HashCommon.murmurHash3(ValueHashes.hashRow(column.type(), vector, row) + hashSeed);
                }
            }
        }

        void addValues(FlatVector vector, long @Nullable [] rowHashes, @Nullable Extremes extremes) {
            long[] hashes = vector instanceof LongVector longs ? longs.values() : hashRows(vector);
            boolean[] nulls = vector.nulls();
            int size = vector.size();
            sketch.addValues(hashes, nulls, size);
            for (int row = 0; rowHashes != null && row < size; row++) {
                if (nulls == null || !nulls[row]) {
                    rowHashes[row] += HashCommon.murmurHash3(hashes[row] + hashSeed);
                }
            }
            if (!(vector instanceof NestedVector)) {
                extendRange(vector, extremes == null ? Extremes.findExtremes(vector, 0, size) : extremes);
            }
        }

        private long[] hashRows(FlatVector vector) {
            long[] hashes = new long[vector.size()];
            boolean[] nulls = vector.nulls();
            switch (vector) {
                case DoubleVector doubles -> hashDoubles(doubles.values(), hashes);
                case BytesVector bytes -> hashStrings(bytes, hashes);
                default -> {
                    for (int row = 0; row < hashes.length; row++) {
                        if (nulls == null || !nulls[row]) {
                            hashes[row] = vector instanceof NestedVector
                                    ? NestedValues.hashRow(vector, row)
                                    : Values.hashValue(vector.getValue(column.type(), row));
                        }
                    }
                }
            }
            return hashes;
        }

        private void extendRange(FlatVector vector, Extremes extremes) {
            if (extremes.hasValue()) {
                Object least = shortenBound(vector.getValue(column.type(), extremes.minimumRow()));
                Object greatest = shortenBound(vector.getValue(column.type(), extremes.maximumRow()));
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
            return new ColumnSketch(rowCount, nullCount, minimum, maximum, sketch.encodeSketch());
        }

        private static void hashDoubles(double[] values, long[] hashes) {
            for (int row = 0; row < hashes.length; row++) {
                hashes[row] = Double.doubleToLongBits(values[row]);
            }
        }

        private static void hashStrings(BytesVector vector, long[] hashes) {
            byte[] data = vector.data();
            boolean[] nulls = vector.nulls();
            for (int row = 0; row < hashes.length; row++) {
                long hash = 0;
                int index = vector.starts()[row];
                int end = nulls != null && nulls[row] ? index : index + vector.lengths()[row];
                for (; index <= end - Long.BYTES; index += Long.BYTES) {
                    hash = HashCommon.mix(hash + 1 + (long) WORDS.get(data, index));
                }
                for (; index < end; index++) {
                    hash = hash * 1_000_003 + data[index];
                }
                hashes[row] = hash;
            }
        }
    }
}
