package io.nyala.function.aggregate;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.column.Vectors;
import io.nyala.function.kernel.ComparisonKernels;
import io.nyala.function.type.Padding;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one input value per group, of any type: the least, the greatest or the first. Values are appended to one
 * vector, which is compacted when most of it has been superseded.
 */
public final class ChosenValueAccumulator extends StrictAccumulator {
    private final DataType keyType;
    private final int direction;
    private final EvaluationBudget budget;
    private final List<DataType> types;
    /** One vector per argument. Entry 0 is NULL, and belongs to the groups without a value. */
    private final VectorBuilder[] entries;

    private int[] entryIndexes = new int[0];

    /** direction is -1 for the least value, 1 for the greatest and 0 for the first. The last of equal extremes wins. */
    public ChosenValueAccumulator(DataType type, int direction, EvaluationContext context) {
        this(List.of(type), direction, context);
    }

    /** Chooses a row by its last argument. The result is the first argument, and the state is all of them. */
    public ChosenValueAccumulator(List<DataType> types, int direction, EvaluationContext context) {
        budget = new EvaluationBudget(context);
        this.types = types;
        keyType = types.getLast();
        this.direction = direction;
        entries = new VectorBuilder[types.size()];
        Arrays.setAll(entries, column -> createEntries(column, 1));
    }

    @Override
    public long getRetainedBytes() {
        long byteCount = 4L * entryIndexes.length;
        for (VectorBuilder column : entries) {
            byteCount += column.getRetainedBytes();
        }
        return byteCount;
    }

    @Override
    void resizeState(int newCapacity) {
        entryIndexes = Arrays.copyOf(entryIndexes, newCapacity);
    }

    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        FlatVector keys = Padding.removeVectorPadding(arguments[entries.length - 1], keyType);
        FlatVector storedKeys = Padding.removeVectorPadding(entries[entries.length - 1].build(), keyType);
        if (groupIds != null && direction != 0 && storedKeys instanceof BytesVector strings) {
            Vectors.prefetchStrings(strings, ArrayGather.gatherInts(entryIndexes, groupIds, rowCount), rowCount);
        }
        // A group whose value is in this batch has the index ~row until the end of the batch.
        int[] changedGroups = new int[rowCount];
        int changedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int group = getGroup(groupIds, row);
            int entry = entryIndexes[group];
            if (entry == 0
                    || (direction != 0
                            && direction
                                            * ComparisonKernels.compareRows(
                                                    keys,
                                                    row,
                                                    entry < 0 ? keys : storedKeys,
                                                    entry < 0 ? ~entry : entry)
                                    >= 0)) {
                changedGroups[changedCount] = group;
                changedCount += entry < 0 ? 0 : 1;
                entryIndexes[group] = ~row;
            }
        }
        int[] chosenRows = new int[changedCount];
        for (int index = 0; index < changedCount; index++) {
            chosenRows[index] = ~entryIndexes[changedGroups[index]];
            entryIndexes[changedGroups[index]] = entries[0].size() + index;
        }
        for (int column = 0; column < entries.length; column++) {
            budget.copyRows(arguments[column], chosenRows, changedCount, entries[column]);
        }
        if (entries[0].size() > 2 * entryIndexes.length + 16) {
            compactEntries();
        }
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        return gatherEntries(0, firstGroup, groupCount);
    }

    @Override
    Vector[] buildStates(int firstGroup, int groupCount) {
        Vector[] states = new Vector[entries.length];
        Arrays.setAll(states, column -> gatherEntries(column, firstGroup, groupCount));
        return states;
    }

    private Vector gatherEntries(int column, int firstGroup, int groupCount) {
        return entries[column]
                .build()
                .gatherRows(Arrays.copyOfRange(entryIndexes, firstGroup, firstGroup + groupCount), groupCount);
    }

    private VectorBuilder createEntries(int column, int capacity) {
        VectorBuilder builder = VectorBuilder.create(types.get(column), capacity);
        builder.appendNull();
        return builder;
    }

    private void compactEntries() {
        for (int column = 0; column < entries.length; column++) {
            FlatVector oldEntries = entries[column].build();
            entries[column] = createEntries(column, entryIndexes.length + 1);
            entries[column].appendRows(oldEntries, entryIndexes, entryIndexes.length);
        }
        for (int group = 0; group < entryIndexes.length; group++) {
            entryIndexes[group] = entryIndexes[group] == 0 ? 0 : group + 1;
        }
    }
}
