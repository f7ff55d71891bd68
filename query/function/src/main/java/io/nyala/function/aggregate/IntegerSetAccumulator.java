package io.nyala.function.aggregate;

import com.google.protobuf.ByteString;
import io.nyala.function.column.Vectors;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Counts distinct integers exactly. The state is a serialized bitmap of the values. */
public final class IntegerSetAccumulator extends StrictAccumulator {
    /** The size of a value that needs a bitmap and a container of its own. */
    public static final int ISOLATED_VALUE_BYTES = 200;

    private @Nullable Roaring64NavigableMap[] sets = new Roaring64NavigableMap[0];
    private long measuredBytes;
    /** An upper bound of the growth since measuredBytes was computed. */
    private long addedBytes;

    /** Measures again only when the size may have doubled, since that visits every set. */
    @Override
    public long getRetainedBytes() {
        if (addedBytes > measuredBytes) {
            measuredBytes = Arrays.stream(sets)
                    .mapToLong(set -> Long.BYTES + (set == null ? 0 : ISOLATED_VALUE_BYTES + set.getLongSizeInBytes()))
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
            prepareSet(getGroup(groupIds, row)).addLong(values[row]);
        }
        addedBytes += (long) ISOLATED_VALUE_BYTES * rowCount;
    }

    @Override
    void mergeValues(int @Nullable [] groupIds, FlatVector[] states, int rowCount) {
        BytesVector state = (BytesVector) states[0];
        for (int row = 0; row < rowCount; row++) {
            Roaring64NavigableMap values = new Roaring64NavigableMap();
            try {
                values.deserializePortable(new DataInputStream(
                        new ByteArrayInputStream(state.data(), state.starts()[row], state.lengths()[row])));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            prepareSet(getGroup(groupIds, row)).or(values);
            addedBytes += ISOLATED_VALUE_BYTES + values.getLongSizeInBytes();
        }
    }

    @Override
    Vector[] buildStates(int firstGroup, int groupCount) {
        VectorBuilder states = VectorBuilder.create(DataType.BYTEA, groupCount);
        for (int group = firstGroup; group < firstGroup + groupCount; group++) {
            Roaring64NavigableMap set = sets[group];
            states.appendValue(set == null ? null : encodeSet(set));
        }
        return new Vector[] {states.build()};
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        long[] counts = Arrays.stream(sets, firstGroup, firstGroup + groupCount)
                .mapToLong(set -> set == null ? 0 : set.getLongCardinality())
                .toArray();
        return new LongVector(counts, null, groupCount);
    }

    private static ByteString encodeSet(Roaring64NavigableMap set) {
        ByteString.Output bytes = ByteString.newOutput();
        try {
            set.serializePortable(new DataOutputStream(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteString();
    }

    private Roaring64NavigableMap prepareSet(int group) {
        Roaring64NavigableMap set = Objects.requireNonNullElseGet(sets[group], Roaring64NavigableMap::new);
        sets[group] = set;
        return set;
    }
}
