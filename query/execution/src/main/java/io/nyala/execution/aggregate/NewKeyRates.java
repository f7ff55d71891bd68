package io.nyala.execution.aggregate;

/** The share of rows that start a group, sampled each time that the groups of one table have doubled. Not thread-safe. */
final class NewKeyRates {
    private static final int FIRST_SAMPLE_GROUP_COUNT = 6 * 1024;
    private static final int REQUIRED_SAMPLE_COUNT = 3;
    /** A smaller decline of the rate in one doubling may be noise, or the edge effect of clustered keys. */
    private static final double MAX_SKEWED_RATE_RATIO = 0.96;
    /** The slope of the rate is constant for uniform keys, and halves with each doubling for Zipf keys. */
    private static final double MAX_SKEWED_SLOPE_RATIO = 0.7;

    private int sampleCount;
    private int sampledGroupCount;
    private long sampledRowCount;
    /** The mean group count between the last two samples. */
    private double meanGroupCount;

    private double rate;
    private double previousRate;
    /** The decline of the rate per added group. */
    private double slope;

    private double previousSlope;

    /** Takes a sample if one is due. Returns whether it has, and there are enough samples for the other methods. */
    boolean trySample(int groupCount, long rowCount) {
        if (groupCount < Math.max(FIRST_SAMPLE_GROUP_COUNT, 2 * sampledGroupCount)) {
            return false;
        }
        double newMeanGroupCount = (groupCount + sampledGroupCount) / 2.0;
        previousRate = rate;
        rate = (double) (groupCount - sampledGroupCount) / (double) (rowCount - sampledRowCount);
        previousSlope = slope;
        slope = (previousRate - rate) / (newMeanGroupCount - meanGroupCount);
        meanGroupCount = newMeanGroupCount;
        sampledGroupCount = groupCount;
        sampledRowCount = rowCount;
        return ++sampleCount >= REQUIRED_SAMPLE_COUNT;
    }

    /** Returns the new groups per row between the last two samples. */
    double getRate() {
        return rate;
    }

    /** Returns the group count at which the rate would reach 0 if the remaining keys were uniform. */
    double estimateDomainSize() {
        return slope > 0 ? meanGroupCount + rate / slope : Double.POSITIVE_INFINITY;
    }

    /** Whether the rate declines ever more slowly, as it does once a table has the frequent keys of a long-tailed distribution. */
    boolean hasLongTail() {
        return rate < MAX_SKEWED_RATE_RATIO * previousRate && slope < MAX_SKEWED_SLOPE_RATIO * previousSlope;
    }
}
