package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.function.column.EntryMapper;
import io.nyala.function.column.Vectors;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Groups floats by their bits, so that they take the paths of integers. All NaNs are one key, and so are 0 and -0. A group has the
 * sign of zero of its first row.
 */
final class FloatKeyGroupTable extends ForwardingGroupTable {
    private static final long NEGATIVE_ZERO_BITS = Long.MIN_VALUE;

    private final List<FloatKey> floatKeys;

    private record FloatKey(int column, EntryMapper bitMapper, BitSet negativeZeroGroups) {}

    /** @param tableFactory creates the table for keyTypes with bigint in place of each float */
    FloatKeyGroupTable(List<DataType> keyTypes, Function<List<DataType>, GroupTable> tableFactory) {
        super(tableFactory.apply(keyTypes.stream()
                .map(type -> isFloat(type) ? DataType.BIGINT : type)
                .toList()));
        floatKeys = IntStream.range(0, keyTypes.size())
                .filter(column -> isFloat(keyTypes.get(column)))
                .mapToObj(column ->
                        new FloatKey(column, new EntryMapper(FloatKeyGroupTable::convertToBits), new BitSet()))
                .toList();
    }

    static boolean isFloat(DataType type) {
        return type.getPhysicalType() == PhysicalType.DOUBLE;
    }

    @Override
    public void assignGroups(Vector[] keys, int rowCount, int[] groupIds) {
        Vector[] integerKeys = Arrays.copyOf(keys, keys.length, Vector[].class);
        for (FloatKey key : floatKeys) {
            integerKeys[key.column] = key.bitMapper.mapValues(keys[key.column], rowCount);
        }
        int firstNewGroup = table.getGroupCount();
        table.assignGroups(integerKeys, rowCount, groupIds);
        if (table.getGroupCount() > firstNewGroup) {
            for (FloatKey key : floatKeys) {
                recordSigns(keys[key.column], rowCount, groupIds, firstNewGroup, key.negativeZeroGroups);
            }
        }
    }

    @Override
    public Vector[] getKeys(int firstGroup, int groupCount) {
        Vector[] keys = table.getKeys(firstGroup, groupCount);
        for (FloatKey key : floatKeys) {
            LongVector bits = (LongVector) keys[key.column].toFlat();
            double[] values = new double[groupCount];
            Arrays.setAll(
                    values,
                    index -> key.negativeZeroGroups.get(firstGroup + index)
                            ? -0.0
                            : Double.longBitsToDouble(bits.values()[index]));
            keys[key.column] = new DoubleVector(values, bits.nulls(), groupCount);
        }
        return keys;
    }

    private static void recordSigns(
            Vector key, int rowCount, int[] groupIds, int firstNewGroup, BitSet negativeZeroGroups) {
        double[] values = Vectors.getDoubles(Batches.getValues(key));
        int[] indexes = Batches.getValueIndexes(key);
        for (int row = rowCount - 1; row >= 0; row--) {
            if (values[indexes[row]] == 0 && groupIds[row] >= firstNewGroup) {
                negativeZeroGroups.set(
                        groupIds[row], Double.doubleToRawLongBits(values[indexes[row]]) == NEGATIVE_ZERO_BITS);
            }
        }
    }

    private static FlatVector convertToBits(FlatVector floats) {
        double[] values = Vectors.getDoubles(floats);
        long[] bits = new long[floats.size()];
        for (int index = 0; index < bits.length; index++) {
            bits[index] = Double.doubleToLongBits(values[index] + 0.0);
        }
        return new LongVector(bits, floats.nulls(), bits.length);
    }
}
