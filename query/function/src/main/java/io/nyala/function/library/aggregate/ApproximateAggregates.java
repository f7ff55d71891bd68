package io.nyala.function.library.aggregate;

import io.nyala.function.aggregate.SketchAccumulator;
import io.nyala.function.column.Vectors;
import io.nyala.function.number.Floats;
import io.nyala.function.registry.Declarations;
import io.nyala.function.text.Utf8;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.NestedValues;
import io.nyala.vector.NestedVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;
import org.apache.datasketches.kll.KllDoublesSketch;
import org.jspecify.annotations.Nullable;

/** Aggregates that use bounded memory per group. PostgreSQL does not have them. */
public final class ApproximateAggregates {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        FUNCTIONS
                .declare(
                        "approx_count_distinct(any) int8",
                        "The number of distinct values, with a standard error of 0.8% (HyperLogLog).")
                .markComparing()
                .bindAggregate(types -> SketchAccumulator.createFunction(
                        DataType.BIGINT, () -> new DistinctCountSketch(types.getFirst())));
        FUNCTIONS
                .declare(
                        "approx_percentile(float8, float8) float8",
                        "An input value whose rank is within about 0.7% of the given fraction (KLL sketch). NaN is ignored.")
                .bindAggregate(_ -> SketchAccumulator.createFunction(DataType.DOUBLE, QuantileSketch::new));
    }

    private ApproximateAggregates() {}

    private static final class DistinctCountSketch implements SketchAccumulator.Sketch {
        private static final int REGISTER_COUNT_LOG2 = 14;

        private final DataType type;
        private final HllUnion union = new HllUnion(REGISTER_COUNT_LOG2);

        DistinctCountSketch(DataType type) {
            this.type = type;
        }

        @Override
        public void addRow(FlatVector[] arguments, int row) {
            union.update(
                    switch (arguments[0]) {
                        case LongVector longs -> longs.values()[row];
                        case DoubleVector doubles -> Floats.getSortKey(doubles.values()[row]);
                        case Int128Vector wide -> wide.low()[row] + Long.rotateLeft(wide.getHigh(row) * 31, 32);
                        case BytesVector bytes ->
                            Utf8.hashBytes(bytes.data(), bytes.starts()[row], bytes.lengths()[row]);
                        case ObjectVector objects -> Values.hashValue(objects.getValue(type, row));
                        case NestedVector nested -> NestedValues.hashRow(nested, row);
                    });
        }

        @Override
        public void mergeBytes(byte[] bytes) {
            union.update(HllSketch.heapify(bytes));
        }

        @Override
        public byte[] toBytes() {
            return union.getResult(TgtHllType.HLL_8).toCompactByteArray();
        }

        @Override
        public Object getResult() {
            return Math.round(union.getEstimate());
        }
    }

    private static final class QuantileSketch implements SketchAccumulator.Sketch {
        private static final int ACCURACY_PARAMETER = 400;

        private final KllDoublesSketch sketch = KllDoublesSketch.newHeapInstance(ACCURACY_PARAMETER);
        private double fraction;

        @Override
        public int getInitialBytes() {
            return Double.BYTES * sketch.getK();
        }

        @Override
        public void addRow(FlatVector[] arguments, int row) {
            fraction = OrderedSetAggregates.checkFraction(Vectors.getDoubles(arguments[1])[row]);
            sketch.update(Vectors.getDoubles(arguments[0])[row]);
        }

        @Override
        public void mergeBytes(byte[] bytes) {
            fraction = ByteBuffer.wrap(bytes).getDouble();
            sketch.merge(KllDoublesSketch.heapify(
                    MemorySegment.ofArray(Arrays.copyOfRange(bytes, Double.BYTES, bytes.length))));
        }

        @Override
        public byte[] toBytes() {
            byte[] sketchBytes = sketch.toByteArray();
            return ByteBuffer.allocate(Double.BYTES + sketchBytes.length)
                    .putDouble(fraction)
                    .put(sketchBytes)
                    .array();
        }

        @Override
        public @Nullable Object getResult() {
            return sketch.isEmpty() ? null : sketch.getQuantile(fraction);
        }
    }
}
