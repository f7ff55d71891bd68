package io.nyala.function.datetime;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.joda.time.DateTimeZone;

/**
 * The offsets and abbreviations of a region. Instants are in seconds since 1970 UTC.
 *
 * <p>The JDK's zone data has no abbreviations, and merges the regions that agree since 1970, so Joda-Time's supplies
 * both. Offsets since 1970 come from the JDK, because Joda-Time misplaces some transitions. See journal/time-zone-data.md.
 */
final class ZoneHistory {
    /** After this instant, in the year 2106, a region only repeats its last rules. */
    private static final long LAST_RULE_SECONDS = 1L << 32;
    /** No region has a transition before this instant, in the year 1833. */
    private static final long FIRST_RULE_SECONDS = -LAST_RULE_SECONDS;

    private static final int MAX_SEARCHED_PERIODS = 4;
    private static final int MILLIS_PER_SECOND = 1000;
    private static final int CENTRAL_AFRICA_OFFSET_SECONDS = 7200;

    private final ZoneRules rules;
    private final DateTimeZone namedPeriods;

    ZoneHistory(ZoneId region) {
        rules = region.getRules();
        namedPeriods = DateTimeZone.forID(region.getId());
    }

    int getOffsetSeconds(long seconds) {
        return seconds < 0
                ? namedPeriods.getOffset(seconds * MILLIS_PER_SECOND) / MILLIS_PER_SECOND
                : rules.getOffset(Instant.ofEpochSecond(seconds)).getTotalSeconds();
    }

    /** Returns Long.MAX_VALUE if no transition follows. */
    long findNextTransition(long seconds) {
        long next = namedPeriods.nextTransition(seconds * MILLIS_PER_SECOND) / MILLIS_PER_SECOND;
        if (next > seconds && next < 0) {
            return next;
        }
        ZoneOffsetTransition transition = rules.nextTransition(Instant.ofEpochSecond(Math.max(seconds, -1)));
        return transition == null ? Long.MAX_VALUE : transition.toEpochSecond();
    }

    /** Returns the abbreviation of the last named period that had the offset of the instant, or else that offset. */
    String getAbbreviation(long seconds) {
        int offset = getOffsetSeconds(seconds);
        long millis = seconds * MILLIS_PER_SECOND;
        for (int periodCount = 0; periodCount < MAX_SEARCHED_PERIODS; periodCount++) {
            String name = namedPeriods.getNameKey(millis);
            if (name != null && namedPeriods.getOffset(millis) == offset * MILLIS_PER_SECOND) {
                // Joda-Time swaps the names of negative daylight saving time also in Windhoek's years before it began.
                return name.equals("WAT") && offset == CENTRAL_AFRICA_OFFSET_SECONDS ? "CAT" : name;
            }
            millis = namedPeriods.previousTransition(millis);
        }
        return TimeZone.formatOffset(offset).replace(":", "");
    }

    /** Returns the offset of each period that has abbreviation, by the start of the period. */
    NavigableMap<Long, Integer> findOffsets(String abbreviation) {
        NavigableMap<Long, Integer> offsets = new TreeMap<>();
        for (long start = FIRST_RULE_SECONDS; start < LAST_RULE_SECONDS; start = findNextTransition(start)) {
            if (getAbbreviation(start).equals(abbreviation)) {
                offsets.put(start, getOffsetSeconds(start));
            }
        }
        return offsets;
    }
}
