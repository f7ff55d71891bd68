package io.nyala.function.aggregate;

import io.nyala.function.Accumulator;
import io.nyala.function.AggregateFunction;
import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.ValueLimits;
import io.nyala.function.column.Vectors;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.codec.BatchCodec;
import io.nyala.vector.type.DataType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every input row, in order, for aggregates that need all values of a group. The leading arguments are
 * collected. The others are parameters that are equal within a group, so one value of each is kept. A state is the
 * collected rows as an encoded batch, or NULL if there are none, followed by the parameters.
 */
public final class CollectingAccumulator implements Accumulator {
    /** Computes the result of a group with at least one row. */
    @FunctionalInterface
    public interface Finisher {
        /**
         * Returns the boxed result, or a FlatVector of one row. columns holds the collected arguments, and parameters the
         * boxed values of the others.
         */
        @Nullable
        Object computeResult(FlatVector[] columns, List<Object> parameters, EvaluationContext context);
    }

    /** Computes the same result as a Finisher from the sorted values of a group that is too large for memory. */
    @FunctionalInterface
    public interface RankFinisher {
        /** ascendingValues returns the boxed value at each rank from 0 to valueCount - 1, and none is NULL. */
        @Nullable
        Object computeResult(int valueCount, IntFunction<Object> ascendingValues, List<Object> parameters);
    }

    /**
     * @param skipsNulls whether a row is ignored if its first argument is NULL
     * @param rankFinisher null if the result depends on the order of the rows
     */
    public record Definition(
            List<DataType> argumentTypes,
            int collectedCount,
            boolean skipsNulls,
            DataType resultType,
            Finisher finisher,
            @Nullable RankFinisher rankFinisher)
            implements AggregateFunction {
        public Definition(
                List<DataType> argumentTypes,
                int collectedCount,
                boolean skipsNulls,
                DataType resultType,
                Finisher finisher) {
            this(argumentTypes, collectedCount, skipsNulls, resultType, finisher, null);
        }

        @Override
        public DataType getResultType() {
            return resultType;
        }

        @Override
        public List<DataType> getStateTypes() {
            return Stream.concat(
                            Stream.of(DataType.BYTEA), argumentTypes.stream().skip(collectedCount))
                    .toList();
        }

        @Override
        public Accumulator createAccumulator(EvaluationContext context) {
            return new CollectingAccumulator(this, context);
        }
    }

    private static final int MIN_RUN_LENGTH = 4;

    private final Definition definition;
    private final EvaluationContext context;
    private final EvaluationBudget budget;
    private final List<VectorBuilder> columns = new ArrayList<>();
    private final List<Accumulator> parameters = new ArrayList<>();
    /** Replaces columns and rowGroups for the numbers of an ordered-set aggregate. */
    private final @Nullable NumberLists numbers;

    /** Empty while all rows belong to group 0. */
    private int[] rowGroups = new int[0];

    private int[] rowCounts = new int[0];

    /** The rows in group order, and the end of each group among them. Null after a change. */
    private int @Nullable [] groupedRows;

    private int[] groupEnds = new int[0];

    private CollectingAccumulator(Definition definition, EvaluationContext context) {
        this.definition = definition;
        this.context = context;
        budget = new EvaluationBudget(context);
        DataType firstType = definition.argumentTypes.getFirst();
        numbers = definition.collectedCount == 1 && definition.skipsNulls && NumberLists.canHold(firstType)
                ? new NumberLists(firstType)
                : null;
        for (DataType type : definition.argumentTypes) {
            if (columns.size() < definition.collectedCount) {
                columns.add(VectorBuilder.create(type, 0));
            } else {
                parameters.add(new ChosenValueAccumulator(type, 0, context));
            }
        }
    }

    @Override
    public void addRows(int @Nullable [] groupIds, int groupCount, Vector[] arguments, int rowCount) {
        addParameters(groupIds, groupCount, arguments, columns.size(), rowCount);
        int[] rows = Arrays.copyOf(RowRanges.getSequence(rowCount), rowCount);
        int keptCount = definition.skipsNulls && Vectors.canHaveNulls(arguments[0])
                ? Vectors.removeNulls(arguments[0].toFlat().nulls(), rows, rowCount)
                : rowCount;
        if (numbers != null) {
            numbers.addValues(arguments[0].toFlat(), rows, keptCount, groupIds, 0, rowCounts);
            return;
        }
        if (groupIds != null && groupCount <= keptCount / MIN_RUN_LENGTH) {
            // Storing a group's rows next to each other saves gatherGroup a cache miss per row.
            rows = sortByGroup(rows, keptCount, groupIds, new int[groupCount]);
        }
        int firstRow = columns.getFirst().size();
        for (int index = 0; index < columns.size(); index++) {
            budget.copyRows(arguments[index], rows, keptCount, columns.get(index));
        }
        for (int index = 0; index < keptCount; index++) {
            assignRow(StrictAccumulator.getGroup(groupIds, rows[index]), firstRow + index);
        }
    }

    @Override
    public void mergeStates(int @Nullable [] groupIds, int groupCount, Vector[] states, int rowCount) {
        addParameters(groupIds, groupCount, states, 1, rowCount);
        budget.runEvaluation(() -> {
            decodeStates(groupIds, (BytesVector) states[0].toFlat(), rowCount);
            return this;
        });
    }

    /** Returns the collected rows of the state at row, which is not NULL. */
    public static Batch decodeState(BytesVector encodedRows, int row) {
        return BatchCodec.decodeBatch(ByteBuffer.wrap(
                encodedRows.data(), encodedRows.starts()[row], encodedRows.lengths()[row]));
    }

    /** Charges each state as it is decoded, because its rows may be thousands of times larger than its encoding. */
    private void decodeStates(int @Nullable [] groupIds, BytesVector encodedRows, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            if (encodedRows.isNull(row)) {
                continue;
            }
            int firstRow = columns.getFirst().size();
            Batch batch = decodeState(encodedRows, row);
            EvaluationBudget.addResultBytes(3 * batch.getRetainedBytes());
            if (numbers != null) {
                numbers.addValues(
                        batch.getColumn(0).toFlat(),
                        RowRanges.getSequence(batch.rowCount()),
                        batch.rowCount(),
                        null,
                        StrictAccumulator.getGroup(groupIds, row),
                        rowCounts);
                continue;
            }
            for (int index = 0; index < columns.size(); index++) {
                columns.get(index).appendVector(batch.getColumn(index));
            }
            for (int newRow = firstRow; newRow < columns.getFirst().size(); newRow++) {
                assignRow(StrictAccumulator.getGroup(groupIds, row), newRow);
            }
        }
    }

    @Override
    public Vector[] getStates(int firstGroup, int groupCount) {
        reserveGroups(firstGroup + groupCount);
        VectorBuilder encodedRows = VectorBuilder.create(DataType.BYTEA, groupCount);
        for (int group = firstGroup; group < firstGroup + groupCount; group++) {
            encodedRows.appendValue(
                    rowCounts[group] == 0
                            ? null
                            : BatchCodec.encodeBatch(new Batch(gatherGroup(group), rowCounts[group])));
        }
        return Stream.concat(
                        Stream.<Vector>of(encodedRows.build()),
                        parameters.stream().map(parameter -> parameter.getResults(firstGroup, groupCount)))
                .toArray(Vector[]::new);
    }

    @Override
    public Vector getResults(int firstGroup, int groupCount) {
        return budget.runEvaluation(() -> computeResults(firstGroup, groupCount));
    }

    private Vector computeResults(int firstGroup, int groupCount) {
        reserveGroups(firstGroup + groupCount);
        Batch parameterValues = new Batch(
                parameters.stream()
                        .map(parameter -> parameter.getResults(firstGroup, groupCount))
                        .toArray(Vector[]::new),
                groupCount);
        List<DataType> parameterTypes =
                definition.argumentTypes.subList(columns.size(), definition.argumentTypes.size());
        VectorBuilder results = VectorBuilder.create(definition.resultType, groupCount);
        for (int index = 0; index < groupCount; index++) {
            context.monitor().checkCancellation();
            Object result = rowCounts[firstGroup + index] == 0
                    ? null
                    : definition.finisher.computeResult(
                            gatherGroup(firstGroup + index), parameterValues.getRow(parameterTypes, index), context);
            if (result instanceof FlatVector vector) {
                if (groupCount == 1) {
                    return vector;
                }
                EvaluationBudget.addCopiedRows(vector, RowRanges.getSequence(1), 1);
                results.appendVector(vector);
            } else {
                EvaluationBudget.addResultBytes(ValueLimits.estimateBytes(result));
                results.appendValue(result);
            }
        }
        return results.build();
    }

    /** Counts the values again for the copy in a state or result, and a third time if they have to be gathered by group. */
    @Override
    public long getRetainedBytes() {
        return (numbers == null ? 0 : 2 * numbers.getRetainedBytes())
                + 8L * rowGroups.length
                + 8L * rowCounts.length
                + (rowGroups.length == 0 ? 2 : 3)
                        * columns.stream()
                                .mapToLong(VectorBuilder::getRetainedBytes)
                                .sum()
                + parameters.stream().mapToLong(Accumulator::getRetainedBytes).sum();
    }

    private void addParameters(
            int @Nullable [] groupIds, int groupCount, Vector[] vectors, int firstIndex, int rowCount) {
        reserveGroups(groupCount);
        for (int index = 0; index < parameters.size(); index++) {
            // A group that has rows has received the same constant before.
            if (!(vectors[firstIndex + index] instanceof ConstantVector) || hasEmptyGroup(groupIds, rowCount)) {
                parameters
                        .get(index)
                        .addRows(groupIds, groupCount, new Vector[] {vectors[firstIndex + index]}, rowCount);
            }
        }
    }

    private boolean hasEmptyGroup(int @Nullable [] groupIds, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            if (rowCounts[StrictAccumulator.getGroup(groupIds, row)] == 0) {
                return true;
            }
        }
        return false;
    }

    private void assignRow(int group, int row) {
        if (group > 0 || rowGroups.length > 0) {
            if (row >= rowGroups.length) {
                rowGroups = Arrays.copyOf(rowGroups, row + row / 2 + 16);
            }
            rowGroups[row] = group;
        }
        rowCounts[group]++;
        groupedRows = null;
    }

    /** A stable counting sort of rows. Stores the end of each group in ends, which must hold zeros. */
    private static int[] sortByGroup(int[] rows, int rowCount, int[] groupIds, int[] ends) {
        for (int index = 0; index < rowCount; index++) {
            ends[groupIds[rows[index]]]++;
        }
        for (int group = 0, start = 0; group < ends.length; group++) {
            int count = ends[group];
            ends[group] = start;
            start += count;
        }
        int[] sortedRows = new int[rowCount];
        for (int index = 0; index < rowCount; index++) {
            sortedRows[ends[groupIds[rows[index]]]++] = rows[index];
        }
        return sortedRows;
    }

    /** group has at least one row. */
    private FlatVector[] gatherGroup(int group) {
        if (numbers != null) {
            return new FlatVector[] {numbers.copyValues(group, rowCounts[group])};
        }
        if (rowGroups.length == 0) {
            return columns.stream().map(VectorBuilder::build).toArray(FlatVector[]::new);
        }
        if (groupedRows == null) {
            int rowCount = columns.getFirst().size();
            groupEnds = new int[rowCounts.length];
            groupedRows = sortByGroup(RowRanges.getSequence(rowCount), rowCount, rowGroups, groupEnds);
        }
        int[] rows = Arrays.copyOfRange(groupedRows, groupEnds[group] - rowCounts[group], groupEnds[group]);
        FlatVector[] values = new FlatVector[columns.size()];
        Arrays.setAll(values, column -> columns.get(column).build().gatherRows(rows, rows.length));
        return values;
    }

    private void reserveGroups(int groupCount) {
        if (groupCount > rowCounts.length) {
            rowCounts = Arrays.copyOf(rowCounts, Math.max(groupCount, 2 * rowCounts.length));
        }
    }
}
