package io.nyala.execution.window;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.plan.WindowCall;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DataType;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.LongVectorBuilder;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import java.util.Arrays;
import java.util.List;

/** The window functions that depend on the position of a row in its partition or frame, and on arguments. */
record PositionFunctions(WindowCall call, WindowInput input) {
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
            long sourceRow = row + sign * offsets.values()[index];
            boolean isInside = sourceRow >= input.partitions().getStart(row)
                    && sourceRow < input.partitions().getEnd(row);
            sourceRows[index] = offsets.isNull(index) ? NULL_RESULT : isInside ? (int) sourceRow : outsideResult;
        }
        FlatVector values = gatherValues(sourceRows, firstRow);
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
                if (position < part.getLength(index)) {
                    sourceRows[index] = isLast ? part.ends()[index] - 1 : part.starts()[index] + (int) position;
                    break;
                }
                position -= part.getLength(index);
            }
        }
        return gatherValues(sourceRows, firstRow);
    }

    /** Returns the second argument, which defaults to 1. */
    private LongVector getIntegerArgument(int firstRow, int rowCount) {
        FlatVector values = call.arguments().size() > 1
                ? input.sliceColumn(call.arguments().get(1), firstRow, rowCount)
                : ConstantVector.of(DataType.INTEGER, 1L, rowCount).toFlat();
        return (LongVector) values;
    }

    /** Returns the first argument at sourceRows, and NULL where an entry is negative. Entry 0 is for firstRow. */
    private FlatVector gatherValues(int[] sourceRows, int firstRow) {
        int[] rows = new int[sourceRows.length];
        for (int index = 0; index < rows.length; index++) {
            rows[index] = sourceRows[index] < 0 ? firstRow + index : sourceRows[index];
        }
        FlatVector values = input.gatherColumn(call.arguments().getFirst(), rows);
        boolean[] nulls = new boolean[rows.length];
        boolean hasNull = false;
        for (int index = 0; index < rows.length; index++) {
            nulls[index] = sourceRows[index] < 0 || values.isNull(index);
            hasNull |= nulls[index];
        }
        return hasNull ? values.withNulls(nulls) : values;
    }
}
