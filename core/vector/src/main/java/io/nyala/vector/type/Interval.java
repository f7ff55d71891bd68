package io.nyala.vector.type;

/** An interval value. The natural order treats a month as 30 days and a day as 24 hours; equals does not. */
public record Interval(int months, int days, long micros) implements Comparable<Interval> {
    public static final long MICROS_PER_DAY = 86_400_000_000L;

    @Override
    public int compareTo(Interval other) {
        int dayOrder = Long.compare(getWholeDays(), other.getWholeDays());
        return dayOrder != 0 ? dayOrder : Long.compare(getMicrosOfDay(), other.getMicrosOfDay());
    }

    /** Returns a hash that is equal for intervals that compare as equal. */
    public long getComparisonHash() {
        return getWholeDays() * MICROS_PER_DAY + getMicrosOfDay();
    }

    /** Returns a number that never decreases along the natural order. */
    public double approximateDays() {
        return (double) getWholeDays() + (double) getMicrosOfDay() / MICROS_PER_DAY;
    }

    private long getWholeDays() {
        return months * 30L + days + Math.floorDiv(micros, MICROS_PER_DAY);
    }

    private long getMicrosOfDay() {
        return Math.floorMod(micros, MICROS_PER_DAY);
    }
}
