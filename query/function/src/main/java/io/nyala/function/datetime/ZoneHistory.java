package io.nyala.function.datetime;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.joda.time.DateTimeZone;

/**
 * The offsets and abbreviations of a region, from the IANA database that Joda-Time bundles. The JDK's copy has no
 * abbreviations, and merges the regions that agree since 1970. Instants are in seconds since 1970 UTC.
 */
final class ZoneHistory {
    /** After this instant, in the year 2106, a region only repeats its last rules. */
    private static final long LAST_RULE_SECONDS = 1L << 32;

    private static final int MILLIS_PER_SECOND = 1000;

    private final DateTimeZone zone;

    ZoneHistory(String regionId) {
        zone = DateTimeZone.forID(regionId);
    }

    int getOffsetSeconds(long seconds) {
        return zone.getOffset(seconds * MILLIS_PER_SECOND) / MILLIS_PER_SECOND;
    }

    /** Returns Long.MAX_VALUE if no transition follows. */
    long findNextTransition(long seconds) {
        long millis = zone.nextTransition(seconds * MILLIS_PER_SECOND);
        return millis == seconds * MILLIS_PER_SECOND ? Long.MAX_VALUE : millis / MILLIS_PER_SECOND;
    }

    String getAbbreviation(long seconds) {
        String name = zone.getNameKey(seconds * MILLIS_PER_SECOND);
        return name != null
                ? name
                : TimeZone.formatOffset(getOffsetSeconds(seconds)).replace(":", "");
    }

    /** Returns the offset of each period that has abbreviation, by the start of the period. */
    NavigableMap<Long, Integer> findOffsets(String abbreviation) {
        NavigableMap<Long, Integer> offsets = new TreeMap<>();
        for (long start = Integer.MIN_VALUE * 4L; start < LAST_RULE_SECONDS; start = findNextTransition(start)) {
            if (getAbbreviation(start).equals(abbreviation)) {
                offsets.put(start, getOffsetSeconds(start));
            }
        }
        return offsets;
    }
}
