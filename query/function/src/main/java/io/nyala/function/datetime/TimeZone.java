package io.nyala.function.datetime;

import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;
import static java.util.Objects.requireNonNullElse;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Converts between UTC and local time with a table of a zone's transitions from 1970 to 2106. Immutable. */
public final class TimeZone {
    public static final TimeZone UTC = new TimeZone(ZoneOffset.UTC);

    private static final Map<ZoneId, TimeZone> ZONES = new ConcurrentHashMap<>();
    /** A bucket is 2^22 seconds, or 48 days, so that few transitions are searched. */
    private static final int BUCKET_SHIFT = 22;

    private static final int BUCKET_COUNT = 1024;
    private static final long TABLE_SECONDS = (long) BUCKET_COUNT << BUCKET_SHIFT;

    private final ZoneId id;
    /** Null for a fixed offset. */
    private final @Nullable ZoneHistory history;
    /** Empty unless this zone is an abbreviation such as MSK: its offsets, by the start of each period that used it. */
    private final NavigableMap<Long, Integer> abbreviationOffsets;

    private final Map<String, TimeZone> zonesByAbbreviation = new ConcurrentHashMap<>();
    private final boolean isFixed;
    /** offsets[i] applies before periodEnds[i], in seconds since 1970 UTC. */
    private final int[] offsets;

    private final long[] periodEnds;
    private final short[] firstPeriodsByBucket;
    private boolean hasSkippedDay;

    private TimeZone(ZoneId id) {
        this(id, Collections.emptyNavigableMap());
    }

    private TimeZone(ZoneId id, NavigableMap<Long, Integer> abbreviationOffsets) {
        this.id = id;
        this.abbreviationOffsets = abbreviationOffsets;
        isFixed = id.getRules().isFixedOffset();
        history = isFixed ? null : new ZoneHistory(id);
        LongArrayList ends = new LongArrayList();
        if (history != null) {
            for (long end = history.findNextTransition(0); end < TABLE_SECONDS; end = history.findNextTransition(end)) {
                ends.add(end);
                hasSkippedDay |= lookUpOffset(end) - lookUpOffset(end - 1) >= MICROS_PER_DAY / MICROS_PER_SECOND;
            }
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

    /** Returns the zone that abbreviation, in upper case, denotes. It is this zone if no period used abbreviation. */
    TimeZone restrictToAbbreviation(String abbreviation) {
        ZoneHistory regionHistory = history;
        return regionHistory == null
                ? this
                : zonesByAbbreviation.computeIfAbsent(abbreviation, _ -> {
                    NavigableMap<Long, Integer> namedOffsets = regionHistory.findOffsets(abbreviation);
                    return namedOffsets.isEmpty() ? this : new TimeZone(id, namedOffsets);
                });
    }

    /** Returns the abbreviation at an instant, such as CEST or +03. */
    public String getAbbreviation(long utcMicros) {
        if (history != null) {
            return history.getAbbreviation(Math.floorDiv(utcMicros, MICROS_PER_SECOND));
        }
        String name = id.getId();
        if (name.matches("Z|.*(UTC|UCT|Universal|Zulu).*")) {
            return "UTC";
        }
        if (name.startsWith(ZoneNames.UNNAMED_PREFIX)) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "the template pattern TZ is not supported for this fixed-offset time zone")
                    .withHint("Use the pattern OF, or set the time zone to a region.");
        }
        boolean isGreenwich = name.startsWith("GMT") || offsets[0] == 0;
        return isGreenwich ? "GMT" : formatOffset(offsets[0]);
    }

    /** Formats seconds east of UTC as +03 or -09:30. */
    static String formatOffset(int offsetSeconds) {
        return ZoneOffset.ofTotalSeconds(offsetSeconds).getId().replaceFirst(":00$", "");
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
        if (!abbreviationOffsets.isEmpty()) {
            return Timestamps.checkTimestamp(
                    localMicros - getOffsetSeconds(of(id).toUtc(localMicros)) * MICROS_PER_SECOND);
        }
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
        if (!abbreviationOffsets.isEmpty()) {
            return requireNonNullElse(abbreviationOffsets.floorEntry(seconds), abbreviationOffsets.firstEntry())
                    .getValue();
        }
        return history == null
                ? id.getRules().getOffset(Instant.EPOCH).getTotalSeconds()
                : history.getOffsetSeconds(seconds);
    }
}
