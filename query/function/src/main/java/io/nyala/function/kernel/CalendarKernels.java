package io.nyala.function.kernel;

import io.nyala.function.column.Vectors;
import io.nyala.function.datetime.TimeZone;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Evaluates a function of time once per local day, hour or minute if the rows of a batch span few of them. */
public final class CalendarKernels {
    private static final int MIN_ROWS_PER_STEP = 4;
    /** Keeps the offset of a row in microseconds so small that a floating-point quotient gives its exact step. */
    private static final int MAX_STEP_COUNT = 1024;

    private CalendarKernels() {}

    /**
     * Has the result of PrimitiveKernels.mapLongs.
     *
     * @param stepLength function is constant between multiples of this in the local time of zone. It is 1 for dates, whose zone is
     *     UTC, and at most a day for timestamps
     */
    public static LongVector mapSteps(
            FlatVector input, int rowCount, long stepLength, TimeZone zone, LongUnaryOperator function) {
        long[] values = Vectors.getLongs(input);
        boolean[] nulls = input.nulls();
        long minValue = Long.MAX_VALUE;
        long maxValue = Long.MIN_VALUE;
        long[] presentValues = values;
        int presentCount = rowCount;
        if (nulls != null) {
            int[] rows = new int[rowCount];
            presentCount = Vectors.selectByMask(nulls, false, RowRanges.getSequence(rowCount), rowCount, rows);
            presentValues = ArrayGather.gatherLongs(values, rows, presentCount);
        }
        for (int index = 0; index < presentCount; index++) {
            minValue = Math.min(minValue, presentValues[index]);
            maxValue = Math.max(maxValue, presentValues[index]);
        }
        long maxRange = stepLength * Math.min(rowCount / MIN_ROWS_PER_STEP, MAX_STEP_COUNT);
        if (minValue > maxValue || Long.compareUnsigned(maxValue - minValue, maxRange) >= 0) {
            return PrimitiveKernels.mapLongs(input, rowCount, function);
        }
        long origin = minValue - Math.floorMod(zone.toLocal(minValue), stepLength);
        long[] stepResults = evaluateSteps(origin, minValue, maxValue, stepLength, zone, function);
        if (stepResults == null) {
            return PrimitiveKernels.mapLongs(input, rowCount, function);
        }
        long[] results = new long[rowCount];
        int lastStep = stepResults.length - 1;
        if (Arrays.equals(stepResults, 0, lastStep, stepResults, 1, lastStep + 1)) {
            Arrays.fill(results, stepResults[0]);
        } else {
            double reciprocal = 1.0 / (double) stepLength;
            for (int row = 0; row < rowCount; row++) {
                // The value of a NULL row may be outside the steps.
                int step = (int) (((double) (values[row] - origin) + 0.5) * reciprocal);
                results[row] = stepResults[Math.max(0, Math.min(step, lastStep))];
            }
        }
        return new LongVector(results, nulls, rowCount);
    }

    /** Returns null if zone changes its offset between minValue and maxValue. */
    private static long @Nullable [] evaluateSteps(
            long origin, long minValue, long maxValue, long stepLength, TimeZone zone, LongUnaryOperator function) {
        int offsetSeconds = zone.getOffsetSeconds(maxValue);
        long[] stepResults = new long[(int) ((maxValue - origin) / stepLength) + 1];
        for (int step = 0; step < stepResults.length; step++) {
            long value = Math.max(minValue, origin + step * stepLength);
            if (zone.getOffsetSeconds(value) != offsetSeconds) {
                return null;
            }
            stepResults[step] = function.applyAsLong(value);
        }
        return stepResults;
    }
}
