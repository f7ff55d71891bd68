package io.nyala.function.aggregate;

import com.google.protobuf.ByteString;
import io.nyala.function.AggregateFunction;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps one mergeable sketch per group. The state is the serialized sketch. Rows with a NULL argument are ignored. */
public final class SketchAccumulator extends StrictAccumulator {
    private static final int SKETCH_OVERHEAD_BYTES = 300;
    private static final int BYTES_PER_VALUE = 16;
    /** A sketch stops growing at about this many values. */
    private static final int MAX_RETAINED_VALUE_COUNT = 1024;

    /** A summary of the rows of one group. */
    public interface Sketch {
        void addRow(FlatVector[] arguments, int row);

        void mergeBytes(byte[] bytes);

        byte[] toBytes();

        /** Returns the size of the arrays that the sketch allocates before its first row. */
        default int getInitialBytes() {
            return 0;
        }

        /** Returns the boxed result, which is that of an empty input if no row was added. */
        @Nullable
        Object getResult();
    }

    private final DataType resultType;
    private final Supplier<Sketch> factory;
    private @Nullable Sketch[] sketches = new Sketch[0];
    private int[] valueCounts = new int[0];
    private long sketchBytes;

    private SketchAccumulator(DataType resultType, Supplier<Sketch> factory) {
        this.resultType = resultType;
        this.factory = factory;
    }

    public static AggregateFunction createFunction(DataType resultType, Supplier<Sketch> factory) {
        return new SimpleAggregate(
                resultType, List.of(DataType.BYTEA), _ -> new SketchAccumulator(resultType, factory));
    }

    @Override
    public long getRetainedBytes() {
        return 8L * sketches.length + sketchBytes;
    }

    @Override
    void resizeState(int newCapacity) {
        sketches = Arrays.copyOf(sketches, newCapacity);
        valueCounts = Arrays.copyOf(valueCounts, newCapacity);
    }

    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            prepareSketch(getGroup(groupIds, row), 1).addRow(arguments, row);
        }
    }

    @Override
    void mergeValues(int @Nullable [] groupIds, FlatVector[] states, int rowCount) {
        BytesVector state = (BytesVector) states[0];
        for (int row = 0; row < rowCount; row++) {
            int start = state.starts()[row];
            prepareSketch(getGroup(groupIds, row), state.lengths()[row] / 4)
                    .mergeBytes(Arrays.copyOfRange(state.data(), start, start + state.lengths()[row]));
        }
    }

    @Override
    Vector[] buildStates(int firstGroup, int groupCount) {
        VectorBuilder states = VectorBuilder.create(DataType.BYTEA, groupCount);
        for (int group = firstGroup; group < firstGroup + groupCount; group++) {
            Sketch sketch = sketches[group];
            states.appendValue(sketch == null ? null : ByteString.copyFrom(sketch.toBytes()));
        }
        return new Vector[] {states.build()};
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        VectorBuilder results = VectorBuilder.create(resultType, groupCount);
        for (int group = firstGroup; group < firstGroup + groupCount; group++) {
            results.appendValue(prepareSketch(group, 0).getResult());
        }
        return results.build();
    }

    /** Returns the sketch of group, and accounts for addedCount more values in it. */
    private Sketch prepareSketch(int group, int addedCount) {
        Sketch sketch = sketches[group];
        if (sketch == null) {
            sketch = factory.get();
            sketches[group] = sketch;
            sketchBytes += SKETCH_OVERHEAD_BYTES + sketch.getInitialBytes();
        }
        int retainedCount = Math.min(addedCount, MAX_RETAINED_VALUE_COUNT - valueCounts[group]);
        valueCounts[group] += retainedCount;
        sketchBytes += (long) BYTES_PER_VALUE * retainedCount;
        return sketch;
    }
}
