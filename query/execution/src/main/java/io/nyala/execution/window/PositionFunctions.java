package io.nyala.execution.window;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.plan.WindowCall;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.LongVectorBuilder;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;

/** The window functions that depend on the position of a row in its partition or frame, and on arguments. The filter of a call implements IGNORE NULLS. */
record PositionFunctions(WindowCall call, WindowInput input, FilteredRows filteredRows) {
    private static final int NULL_RESULT = -1;
    private static final int DEFAULT_RESULT = -2;

    Vector evaluateNtile(int firstRow, int rowCount) {
        int[] partitionStarts = new int[rowCount];
        Arrays.setAll(partitionStarts, index -> input.partitions().getStart(firstRow + index));
        LongVector bucketCounts =
                (LongVector) input.gatherColumn(call.arguments().getFirst(), partitionStarts);
        LongVectorBuilder buckets = new LongVectorBuilder(call.output().type(), rowCount);
        for (int row = firstRow; row < firstRow + rowCount; row++) {
            int partitionStart = partitionStarts[row - firstRow];
            if (bucketCounts.isNull(row - firstRow)) {
                buckets.appendNull();
                continue;
            }
            long bucketCount = bucketCounts.values()[row - firstRow];
            if (bucketCount <= 0) {
                throw new NyalaException(
                        SqlState.INVALID_ARGUMENT_FOR_NTILE, "argument of ntile must be greater than zero");
            }
            long partitionSize = input.partitions().getEnd(row) - (long) partitionStart;
            long smallSize = partitionSize / bucketCount;
            long largeBucketCount = partitionSize % bucketCount;
            long position = row - (long) partitionStart;
            boolean isInLargeBucket = position < largeBucketCount * (smallSize + 1);
            buckets.appendLong(
                    1 + (isInLargeBucket ? position / (smallSize + 1) : (position - largeBucketCount) / smallSize));
        }
        return buckets.build();
    }

    /** Evaluates lag or lead. */
    Vector evaluateShift(int firstRow, int rowCount) {
        LongVector offsets = getIntegerArgument(firstRow, rowCount);
        int sign = call.name().equals("lag") ? -1 : 1;
        int outsideResult = call.arguments().size() > 2 ? DEFAULT_RESULT : NULL_RESULT;
        int[] sourceRows = new int[rowCount];
        for (int index = 0; index < rowCount; index++) {
            int row = firstRow + index;
            long distance = sign * offsets.values()[index];
            int position = filteredRows.getPosition(row);
            int nextPosition = filteredRows.getPosition(row + 1);
            long sourceRow = (distance > 0 ? nextPosition - 1 : position) + distance;
            boolean isInside = sourceRow
                            >= filteredRows.getPosition(input.partitions().getStart(row))
                    && sourceRow < filteredRows.getPosition(input.partitions().getEnd(row));
            boolean isNull = offsets.isNull(index) || (distance == 0 && position == nextPosition);
            sourceRows[index] = isNull ? NULL_RESULT : isInside ? (int) sourceRow : outsideResult;
        }
        FlatVector values = gatherValues(sourceRows);
        if (outsideResult == NULL_RESULT) {
            return values;
        }
        VectorBuilder choices = VectorBuilder.create(call.output().type(), 2 * rowCount);
        choices.appendVector(values);
        choices.appendVector(input.sliceColumn(call.arguments().get(2), firstRow, rowCount));
        Arrays.setAll(sourceRows, index -> sourceRows[index] == DEFAULT_RESULT ? rowCount + index : index);
        return choices.build().gatherRows(sourceRows, rowCount);
    }

    /** Evaluates first_value, last_value or nth_value. */
    Vector evaluateFrameValue(int firstRow, int rowCount) {
        boolean isLast = call.name().equals("last_value");
        List<FramePart> frames = FramePart.computeFrames(input, call.frame(), firstRow, rowCount);
        List<FramePart> parts = isLast ? frames.reversed() : frames;
        LongVector ordinals = getIntegerArgument(firstRow, rowCount);
        int[] sourceRows = new int[rowCount];
        Arrays.fill(sourceRows, NULL_RESULT);
        for (int index = 0; index < rowCount; index++) {
            if (ordinals.isNull(index)) {
                continue;
            }
            long position = ordinals.values()[index] - 1;
            if (position < 0) {
                throw new NyalaException(
                        SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE, "argument of nth_value must be greater than zero");
            }
            for (FramePart part : parts) {
                if (part.getLength(index) == 0) {
                    continue;
                }
                int start = filteredRows.getPosition(part.starts()[index]);
                int end = filteredRows.getPosition(part.ends()[index]);
                if (position < end - start) {
                    sourceRows[index] = isLast ? end - 1 : start + (int) position;
                    break;
                }
                position -= end - start;
            }
        }
        return gatherValues(sourceRows);
    }

    /** Returns the second argument, which defaults to 1. */
    private LongVector getIntegerArgument(int firstRow, int rowCount) {
        FlatVector values = call.arguments().size() > 1
                ? input.sliceColumn(call.arguments().get(1), firstRow, rowCount)
                : ConstantVector.of(DataType.INTEGER, 1L, rowCount).toFlat();
        return (LongVector) values;
    }

    /** Returns the first argument at sourceRows of filteredRows, and NULL where an entry is negative. */
    private FlatVector gatherValues(int[] sourceRows) {
        int validRow =
                Arrays.stream(sourceRows).filter(row -> row >= 0).findFirst().orElse(NULL_RESULT);
        if (validRow < 0) {
            return ConstantVector.of(call.output().type(), null, sourceRows.length)
                    .toFlat();
        }
        int[] rows = new int[sourceRows.length];
        for (int index = 0; index < rows.length; index++) {
            validRow = sourceRows[index] < 0 ? validRow : sourceRows[index];
            rows[index] = validRow;
        }
        FlatVector values = filteredRows
                .rows()
                .gatherColumns(new int[] {filteredRows.columnIndexes()[0]}, rows, rows.length)[0]
                .toFlat();
        boolean[] nulls = new boolean[rows.length];
        boolean hasNull = false;
        for (int index = 0; index < rows.length; index++) {
            nulls[index] = sourceRows[index] < 0 || values.isNull(index);
            hasNull |= nulls[index];
        }
        return hasNull ? values.withNulls(nulls) : values;
    }
}
