package io.nyala.execution.topgroup;

import io.nyala.function.column.Vectors;
import io.nyala.plan.GroupRanking;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.Vector;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import java.util.Arrays;

/** Maps partial states to doubles, such that the groups with the greatest combined scores rank first. Immutable. */
final class GroupScores {
    /** Exceeds the relative error of 2^31 additions, and that of rounding a result to type real. */
    private static final double SUM_TOLERANCE = 1e-5;
    /** Exceeds the relative error of one conversion to double. */
    private static final double EXTREME_TOLERANCE = 1e-15;

    private final GroupRanking ranking;

    GroupScores(GroupRanking ranking) {
        this.ranking = ranking;
    }

    /** Whether scores are combined by addition. Otherwise the greatest counts. */
    boolean isAdditive() {
        return ranking.order() == GroupRanking.Order.GREATEST_SUM;
    }

    /** Returns the score that changes no other when they are combined. */
    double getIdentity() {
        return isAdditive() ? 0 : Double.NEGATIVE_INFINITY;
    }

    double combineScores(double left, double right) {
        return isAdditive() ? left + right : Math.max(left, right);
    }

    /** Extends groupScores to groupCount entries, and combines the score of each row of groupIds with that of its group. */
    void combineByGroup(double[] rowScores, int[] groupIds, int groupCount, DoubleArrayList groupScores) {
        groupScores.addElements(groupScores.size(), createIdentityArray(groupCount - groupScores.size()));
        for (int row = 0; row < groupIds.length; row++) {
            groupScores.set(groupIds[row], combineScores(groupScores.getDouble(groupIds[row]), rowScores[row]));
        }
    }

    /** Returns the rank-th greatest of the first scoreCount scores, or negative infinity if there are fewer. Ignores NaN. */
    static double findScoreOfRank(double[] scores, int scoreCount, int rank) {
        double[] initialScores = new double[rank];
        Arrays.fill(initialScores, Double.NEGATIVE_INFINITY);
        DoubleHeapPriorityQueue greatestScores = new DoubleHeapPriorityQueue(initialScores);
        for (int index = 0; index < scoreCount; index++) {
            if (scores[index] > greatestScores.firstDouble()) {
                greatestScores.dequeueDouble();
                greatestScores.enqueue(scores[index]);
            }
        }
        return greatestScores.firstDouble();
    }

    /** Returns a bound of the rounding error in a combination of scores whose absolute values sum to magnitude. */
    double getTolerance(double magnitude) {
        return magnitude * (isAdditive() ? SUM_TOLERANCE : EXTREME_TOLERANCE);
    }

    double[] createIdentityArray(int length) {
        double[] scores = new double[length];
        if (!isAdditive()) {
            Arrays.fill(scores, getIdentity());
        }
        return scores;
    }

    /** Writes the score of each row of states. Returns false if one is not finite, or is a NULL that ranks first. */
    boolean tryComputeScores(Vector[] states, int rowCount, double[] scores) {
        FlatVector values = states[0].toFlat();
        convertValues(values, rowCount, scores);
        for (int row = 0; ranking.order() == GroupRanking.Order.LEAST_MINIMUM && row < rowCount; row++) {
            scores[row] = -scores[row];
        }
        if (values.nulls() == null && !(values instanceof DoubleVector)) {
            return true;
        }
        double[] valueCounts = states.length > 1 ? Vectors.getDoubles(states[1].toFlat()) : null;
        for (int row = 0; row < rowCount; row++) {
            boolean isNull = values.isNull(row) || (valueCounts != null && valueCounts[row] == 0);
            if (isNull ? ranking.isNullsFirst() : !Double.isFinite(scores[row])) {
                return false;
            }
            scores[row] = isNull ? getIdentity() : scores[row];
        }
        return true;
    }

    private static void convertValues(FlatVector values, int rowCount, double[] scores) {
        long[] longs = Vectors.findLongs(values);
        if (longs != null) {
            for (int row = 0; row < rowCount; row++) {
                scores[row] = (double) longs[row];
            }
        } else if (values instanceof Int128Vector wideValues) {
            for (int row = 0; row < rowCount; row++) {
                long low = wideValues.low()[row];
                scores[row] = (double) (wideValues.getHigh(row) - (low >> 63)) * 0x1p64 + (double) low;
            }
        } else {
            System.arraycopy(Vectors.getDoubles(values), 0, scores, 0, rowCount);
        }
    }
}
