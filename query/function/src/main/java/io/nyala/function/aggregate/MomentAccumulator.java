package io.nyala.function.aggregate;

import io.nyala.function.AggregateFunction;
import io.nyala.function.column.Runs;
import io.nyala.function.column.Vectors;
import io.nyala.function.number.Floats;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.Collections;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The floating-point statistics of one variable x, or of a pair (y, x). It keeps sums and sums of squared deviations,
 * updated by the Youngs-Cramer method, which does not cancel when the variance is small beside the mean.
 */
public final class MomentAccumulator extends StrictAccumulator {
    /** The state of one group. xx, yy and xy are sums of products of deviations from the means. */
    public record Moments(double count, double sumX, double xx, double sumY, double yy, double xy) {}

    /** Computes a result from a state with at least one row. */
    @FunctionalInterface
    public interface Statistic {
        @Nullable
        Double computeResult(Moments moments);
    }

    private static final int MIN_TWO_PASS_ROW_COUNT = 256;

    /** The number of fields of Moments that are in use: 3 or 6. */
    private final int width;

    private final Statistic statistic;
    private double[] state = new double[0];

    private MomentAccumulator(int width, Statistic statistic) {
        this.width = width;
        this.statistic = statistic;
    }

    public static AggregateFunction createFunction(int argumentCount, Statistic statistic) {
        int width = 3 * argumentCount;
        return new SimpleAggregate(
                DataType.DOUBLE,
                Collections.nCopies(width, DataType.DOUBLE),
                _ -> new MomentAccumulator(width, statistic));
    }

    @Override
    public long getRetainedBytes() {
        return 8L * state.length;
    }

    @Override
    void resizeState(int newCapacity) {
        state = Arrays.copyOf(state, Math.multiplyExact(width, newCapacity));
    }

    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        boolean hasOneGroup = rowCount >= MIN_TWO_PASS_ROW_COUNT
                && (groupIds == null || Runs.findEnd(groupIds, 0, rowCount) == rowCount);
        if (!hasOneGroup || !tryAddToGroup(getGroup(groupIds, 0), arguments, rowCount)) {
            addSingly(groupIds, arguments, rowCount);
        }
    }

    private void addSingly(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        double[] xs = Vectors.getDoubles(arguments[arguments.length - 1]);
        double[] ys = Vectors.getDoubles(arguments[0]);
        for (int row = 0; row < rowCount; row++) {
            int base = width * getGroup(groupIds, row);
            double oldCount = state[base]++;
            double weight = oldCount == 0 ? 0 : 1 / (oldCount * (oldCount + 1));
            state[base + 1] += xs[row];
            double deviationX = xs[row] * state[base] - state[base + 1];
            state[base + 2] += deviationX * deviationX * weight;
            if (width > 3) {
                state[base + 3] += ys[row];
                double deviationY = ys[row] * state[base] - state[base + 3];
                state[base + 4] += deviationY * deviationY * weight;
                state[base + 5] += deviationX * deviationY * weight;
            }
        }
    }

    /** Two passes give the moments of a long batch without a division per row. */
    private boolean tryAddToGroup(int group, FlatVector[] arguments, int rowCount) {
        double[] moments = computeMoments(
                Vectors.getDoubles(arguments[arguments.length - 1]), Vectors.getDoubles(arguments[0]), rowCount);
        boolean isUsable = Arrays.stream(moments).allMatch(Double::isFinite) && moments[2] > 0 && moments[4] > 0;
        if (isUsable) {
            mergeMoments(width * group, moments);
        }
        return isUsable;
    }

    @Override
    void mergeValues(int @Nullable [] groupIds, FlatVector[] states, int rowCount) {
        double[] other = new double[width];
        for (int row = 0; row < rowCount; row++) {
            for (int field = 0; field < width; field++) {
                other[field] = Vectors.getDoubles(states[field])[row];
            }
            mergeMoments(width * getGroup(groupIds, row), other);
        }
    }

    @Override
    Vector[] buildStates(int firstGroup, int groupCount) {
        Vector[] states = new Vector[width];
        Arrays.setAll(
                states,
                field -> new DoubleVector(
                        IntStream.range(firstGroup, firstGroup + groupCount)
                                .mapToDouble(group -> state[width * group + field])
                                .toArray(),
                        null,
                        groupCount));
        return states;
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        VectorBuilder results = VectorBuilder.create(DataType.DOUBLE, groupCount);
        double[] fields = new double[6];
        for (int group = firstGroup; group < firstGroup + groupCount; group++) {
            System.arraycopy(state, width * group, fields, 0, width);
            // An infinite input makes its deviations NaN, so an infinite sum of squares is an overflow.
            Floats.checkRange(fields[2], false, true);
            Floats.checkRange(fields[4], false, true);
            results.appendValue(
                    fields[0] == 0
                            ? null
                            : statistic.computeResult(
                                    new Moments(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5])));
        }
        return results.build();
    }

    /** Returns the fields of Moments. The sums are relative to the first row, so equal values have no deviation. */
    private static double[] computeMoments(double[] xs, double[] ys, int rowCount) {
        double offsetSumX = 0;
        double offsetSumY = 0;
        for (int row = 0; row < rowCount; row++) {
            offsetSumX += xs[row] - xs[0];
            offsetSumY += ys[row] - ys[0];
        }
        double meanX = xs[0] + offsetSumX / rowCount;
        double meanY = ys[0] + offsetSumY / rowCount;
        double xx = 0;
        double yy = 0;
        double xy = 0;
        for (int row = 0; row < rowCount; row++) {
            double deviationX = xs[row] - meanX;
            double deviationY = ys[row] - meanY;
            xx += deviationX * deviationX;
            yy += deviationY * deviationY;
            xy += deviationX * deviationY;
        }
        return new double[] {rowCount, xs[0] * rowCount + offsetSumX, xx, ys[0] * rowCount + offsetSumY, yy, xy};
    }

    /** Merges other, which it modifies, into the state at index base. */
    private void mergeMoments(int base, double[] other) {
        if (state[base] > 0 && other[0] > 0) {
            double weight = state[base] * other[0] / (state[base] + other[0]);
            double distanceX = state[base + 1] / state[base] - other[1] / other[0];
            other[2] += distanceX * distanceX * weight;
            if (width > 3) {
                double distanceY = state[base + 3] / state[base] - other[3] / other[0];
                other[4] += distanceY * distanceY * weight;
                other[5] += distanceX * distanceY * weight;
            }
        }
        for (int field = 0; field < width; field++) {
            state[base + field] += other[field];
        }
    }
}
