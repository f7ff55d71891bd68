package io.nyala.function.aggregate;

import io.nyala.function.column.Vectors;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Counts distinct integers exactly. The state is a serialized bitmap of the values. */
public final class IntegerSetAccumulator extends StrictAccumulator {
    /** The size of a value that needs a bitmap and a container of its own. */
    public static final int ISOLATED_VALUE_BYTES = 200;

    private @Nullable IntegerSet[] sets = new IntegerSet[0];
    private long measuredBytes;
    /** An upper bound of the growth since measuredBytes was computed. */
    private long addedBytes;

    /** Measures again only when the size may have doubled, since that visits every set. */
    @Override
    public long getRetainedBytes() {
        if (addedBytes > measuredBytes) {
            measuredBytes = Arrays.stream(sets)
                    .mapToLong(set -> Long.BYTES + (set == null ? 0 : ISOLATED_VALUE_BYTES + set.getSizeBytes()))
                    .sum();
            addedBytes = 0;
        }
        return measuredBytes + addedBytes;
    }

    @Override
    void resizeState(int newCapacity) {
        sets = Arrays.copyOf(sets, newCapacity);
    }

    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        long[] values = Vectors.getLongs(arguments[0]);
        for (int row = 0; row < rowCount; row++) {
            prepareSet(getGroup(groupIds, row)).addValue(values[row]);
        }
        addedBytes += (long) ISOLATED_VALUE_BYTES * rowCount;
    }

    @Override
    void mergeValues(int @Nullable [] groupIds, FlatVector[] states, int rowCount) {
        BytesVector state = (BytesVector) states[0];
        for (int row = 0; row < rowCount; row++) {
            ByteBuffer encoded = ByteBuffer.wrap(state.data(), state.starts()[row], state.lengths()[row]);
            addedBytes +=
                    ISOLATED_VALUE_BYTES + prepareSet(getGroup(groupIds, row)).addEncodedSet(encoded);
        }
    }

    @Override
    Vector[] buildStates(int firstGroup, int groupCount) {
        VectorBuilder states = VectorBuilder.create(DataType.BYTEA, groupCount);
        for (int group = firstGroup; group < firstGroup + groupCount; group++) {
            IntegerSet set = sets[group];
            states.appendValue(set == null ? null : set.encodeSet());
        }
        return new Vector[] {states.build()};
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        long[] counts = Arrays.stream(sets, firstGroup, firstGroup + groupCount)
                .mapToLong(set -> set == null ? 0 : set.getValueCount())
                .toArray();
        return new LongVector(counts, null, groupCount);
    }

    private IntegerSet prepareSet(int group) {
        IntegerSet set = Objects.requireNonNullElseGet(sets[group], IntegerSet::new);
        sets[group] = set;
        return set;
    }
}
