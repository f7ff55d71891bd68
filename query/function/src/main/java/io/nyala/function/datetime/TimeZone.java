package io.nyala.function.datetime;

import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Converts between UTC and local time with a table of a zone's transitions from 1970 to 2106. Immutable. */
public final class TimeZone {
    public static final TimeZone UTC = new TimeZone(ZoneOffset.UTC);

    private static final Map<ZoneId, TimeZone> ZONES = new ConcurrentHashMap<>();
    /** A bucket is 2^22 seconds, or 48 days, so that few transitions are searched. */
    private static final int BUCKET_SHIFT = 22;

    private static final int BUCKET_COUNT = 1024;
    private static final long TABLE_SECONDS = (long) BUCKET_COUNT << BUCKET_SHIFT;

    private final ZoneId id;
    private final ZoneRules rules;
    private final boolean isFixed;
    /** offsets[i] applies before periodEnds[i], in seconds since 1970 UTC. */
    private final int[] offsets;

    private final long[] periodEnds;
    private final short[] firstPeriodsByBucket;
    private boolean hasSkippedDay;

    private TimeZone(ZoneId id) {
        this.id = id;
        rules = id.getRules();
        isFixed = rules.isFixedOffset();
        LongArrayList ends = new LongArrayList();
        for (ZoneOffsetTransition transition = rules.nextTransition(Instant.EPOCH);
                transition != null && transition.toEpochSecond() < TABLE_SECONDS;
                transition = rules.nextTransition(transition.getInstant())) {
            ends.add(transition.toEpochSecond());
            hasSkippedDay |= transition.getDuration().toDays() > 0;
        }
        ends.add(TABLE_SECONDS);
        periodEnds = ends.toLongArray();
        offsets = new int[periodEnds.length];
        for (int period = 0; period < offsets.length; period++) {
            offsets[period] = lookUpOffset(periodEnds[period] - 1);
        }
        firstPeriodsByBucket = new short[isFixed ? 0 : BUCKET_COUNT];
        for (int bucket = 1; bucket < firstPeriodsByBucket.length; bucket++) {
            firstPeriodsByBucket[bucket] =
                    (short) findPeriod(firstPeriodsByBucket[bucket - 1], (long) bucket << BUCKET_SHIFT);
        }
    }

    public static TimeZone of(ZoneId id) {
        TimeZone zone = ZONES.get(id);
        return zone != null ? zone : ZONES.computeIfAbsent(id, TimeZone::new);
    }

    public ZoneId getId() {
        return id;
    }

    /** Whether some date since 1970 does not exist in this zone, so that two dates start at the same instant. */
    public boolean hasSkippedDay() {
        return hasSkippedDay;
    }

    /** Returns the seconds east of UTC at an instant. */
    public int getOffsetSeconds(long utcMicros) {
        if (isFixed) {
            return offsets[0];
        }
        long seconds = Math.floorDiv(utcMicros, MICROS_PER_SECOND);
        if (seconds < 0 || seconds >= TABLE_SECONDS) {
            return lookUpOffset(seconds);
        }
        return offsets[findPeriod(firstPeriodsByBucket[(int) (seconds >>> BUCKET_SHIFT)], seconds)];
    }

    public long toLocal(long utcMicros) {
        return utcMicros + getOffsetSeconds(utcMicros) * MICROS_PER_SECOND;
    }

    /** A skipped local time takes the offset before the transition, and a repeated one the offset after it. */
    public long toUtc(long localMicros) {
        int laterOffset = getOffsetSeconds(localMicros + MICROS_PER_DAY);
        boolean isLaterValid = getOffsetSeconds(localMicros - laterOffset * MICROS_PER_SECOND) == laterOffset;
        int offset = isLaterValid ? laterOffset : getOffsetSeconds(localMicros - MICROS_PER_DAY);
        return Timestamps.checkTimestamp(localMicros - offset * MICROS_PER_SECOND);
    }

    private int findPeriod(int firstPeriod, long seconds) {
        int period = firstPeriod;
        while (seconds >= periodEnds[period]) {
            period++;
        }
        return period;
    }

    private int lookUpOffset(long seconds) {
        return rules.getOffset(Instant.ofEpochSecond(seconds)).getTotalSeconds();
    }
}
