package io.nyala.function.aggregate;

import io.nyala.function.EvaluationContext;
import io.nyala.function.cast.Padding;
import io.nyala.function.kernel.ComparisonKernels;
import io.nyala.function.kernel.EvaluationBudget;
import io.nyala.vector.DataType;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one input value per group, of any type: the least, the greatest or the first. Values are appended to one
 * vector, which is compacted when most of it has been superseded.
 */
public final class ChosenValueAccumulator extends StrictAccumulator {
    private final DataType type;
    private final int direction;
    private final EvaluationBudget budget;
    /** Entry 0 is NULL, and belongs to the groups without a value. */
    private VectorBuilder entries;

    private int[] entryIndexes = new int[0];

    /** direction is -1 for the least value, 1 for the greatest and 0 for the first. The last of equal extremes wins. */
    public ChosenValueAccumulator(DataType type, int direction, EvaluationContext context) {
        budget = new EvaluationBudget(context);
        this.type = type;
        this.direction = direction;
        entries = VectorBuilder.create(type, 1);
        entries.appendNull();
    }

    @Override
    public long getRetainedBytes() {
        return entries.getRetainedBytes() + 4L * entryIndexes.length;
    }

    @Override
    void resizeState(int newCapacity) {
        entryIndexes = Arrays.copyOf(entryIndexes, newCapacity);
    }

    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        FlatVector values = arguments[0];
        FlatVector keys = Padding.removeVectorPadding(values, type);
        FlatVector storedKeys = Padding.removeVectorPadding(entries.build(), type);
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
            entryIndexes[changedGroups[index]] = entries.size() + index;
        }
        budget.copyRows(values, chosenRows, changedCount, entries);
        if (entries.size() > 2 * entryIndexes.length + 16) {
            compactEntries();
        }
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        return entries.build()
                .gatherRows(Arrays.copyOfRange(entryIndexes, firstGroup, firstGroup + groupCount), groupCount);
    }

    private void compactEntries() {
        FlatVector oldEntries = entries.build();
        entries = VectorBuilder.create(type, entryIndexes.length + 1);
        entries.appendNull();
        entries.appendRows(oldEntries, entryIndexes, entryIndexes.length);
        for (int group = 0; group < entryIndexes.length; group++) {
            entryIndexes[group] = entryIndexes[group] == 0 ? 0 : group + 1;
        }
    }
}
