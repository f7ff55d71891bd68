package io.nyala.function.library.aggregate;

import io.nyala.function.OrderDependence;
import io.nyala.function.aggregate.SketchAccumulator;
import io.nyala.function.column.Vectors;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.number.Floats;
import io.nyala.function.registry.Declarations;
import io.nyala.function.text.Utf8;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.ListVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.NestedValues;
import io.nyala.vector.NestedVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;
import org.apache.datasketches.kll.KllDoublesSketch;
import org.jspecify.annotations.Nullable;

/** Aggregates that use bounded memory per group. PostgreSQL does not have them. */
public final class ApproximateAggregates {
    private static final String MIXED_DISTINCT_COUNT = "$approx_count_distinct";
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        FUNCTIONS
                .declareStable(
                        "approx_count_distinct(any) int8",
                        "The number of distinct values, with a standard error of 0.8% (HyperLogLog).")
                .markComparing()
                .setOrderDependence(OrderDependence.ARBITRARY)
                .bindAggregate(_ -> SketchAccumulator.createFunction(
                        DataType.BIGINT, () -> new DistinctCountSketch(DistinctCountSketch::hashRowLinearly)));
        FUNCTIONS
                .declareStable(
                        MIXED_DISTINCT_COUNT + "(any) int8",
                        "approx_count_distinct with a hash that mixes all parts of a value.")
                .markInternal()
                .setOrderDependence(OrderDependence.ARBITRARY)
                .bindAggregate(_ -> SketchAccumulator.createFunction(
                        DataType.BIGINT, () -> new DistinctCountSketch(DistinctCountSketch::hashRow)));
        FUNCTIONS
                .declareStable(
                        "approx_percentile(float8, float8) float8",
                        "An input value whose rank is within about 0.7% of the given fraction (KLL sketch). NaN is ignored.")
                .setOrderDependence(OrderDependence.ARBITRARY)
                .bindAggregate(_ -> SketchAccumulator.createFunction(DataType.DOUBLE, QuantileSketch::new));
    }

    private ApproximateAggregates() {}

    /** Returns call, with the better hash if it counts composite values. */
    public static Call selectMixedHash(Call call) {
        return call.name().equals("approx_count_distinct")
                        && isComposite(call.arguments().getFirst().type())
                ? new Call(MIXED_DISTINCT_COUNT, call.arguments(), call.type())
                : call;
    }

    private static boolean isComposite(DataType type) {
        return switch (type.getPhysicalType()) {
            case LONG, DOUBLE, BYTES -> false;
            case INT128, OBJECT, LIST, STRUCT -> true;
        };
    }

    private interface RowHash {
        long hashRow(FlatVector vector, int row);
    }

    private static final class DistinctCountSketch implements SketchAccumulator.Sketch {
        private static final int REGISTER_COUNT_LOG2 = 14;
        private static final long NULL_HASH = 0x9E3779B97F4A7C15L;

        private final HllUnion union = new HllUnion(REGISTER_COUNT_LOG2);

        private final RowHash hashFunction;

        DistinctCountSketch(RowHash hashFunction) {
            this.hashFunction = hashFunction;
        }

        @Override
        public void addRow(FlatVector[] arguments, int row) {
            union.update(hashFunction.hashRow(arguments[0], row));
        }

        /** The hash of release 6b86ebf. Sketches with different hashes would count a common value twice. */
        private static long hashRowLinearly(FlatVector vector, int row) {
            return switch (vector) {
                case Int128Vector wide -> wide.low()[row] + Long.rotateLeft(wide.getHigh(row) * 31, 32);
                case ObjectVector objects -> Values.hashValue(objects.values()[row]);
                case NestedVector nested -> NestedValues.hashRow(nested, row);
                default -> hashRow(vector, row);
            };
        }

        /** Unlike a hash table, the sketch cannot tell colliding values apart, so each part is mixed into all 64 bits. */
        private static long hashRow(FlatVector vector, int row) {
            if (vector.isNull(row)) {
                return NULL_HASH;
            }
            return switch (vector) {
                case LongVector longs -> longs.values()[row];
                case DoubleVector doubles -> Floats.getSortKey(doubles.values()[row]);
                case Int128Vector wide -> extendHash(wide.getHigh(row), wide.low()[row]);
                case BytesVector bytes -> Utf8.hashBytes(bytes.data(), bytes.starts()[row], bytes.lengths()[row]);
                case ObjectVector objects ->
                    objects.values()[row] instanceof BigDecimal number
                            ? hashNumber(number.stripTrailingZeros())
                            : Values.hashValue(objects.values()[row]);
                case ListVector lists ->
                    IntStream.range(0, lists.lengths()[row])
                            .mapToLong(offset -> hashRow(lists.elements(), lists.starts()[row] + offset))
                            .reduce(1, DistinctCountSketch::extendHash);
                case StructVector struct ->
                    Arrays.stream(struct.fields())
                            .mapToLong(field -> hashRow(field, row))
                            .reduce(1, DistinctCountSketch::extendHash);
            };
        }

        private static long hashNumber(BigDecimal number) {
            byte[] digits = number.unscaledValue().toByteArray();
            return extendHash(Utf8.hashBytes(digits, 0, digits.length), number.scale());
        }

        private static long extendHash(long hash, long word) {
            return HashCommon.murmurHash3(hash) + word;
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
