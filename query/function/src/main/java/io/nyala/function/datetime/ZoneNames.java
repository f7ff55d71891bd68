package io.nyala.function.datetime;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;

import io.nyala.common.NyalaException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/** Resolves time zone names. */
public final class ZoneNames {
    /** The prefix of the ZoneId of a fixed offset whose abbreviation no ZoneId can hold. */
    static final String UNNAMED_PREFIX = "UT";

    private ZoneNames() {}

    /** Loaded when a name other than an abbreviation is first used. */
    private static final class Regions {
        static final Map<String, String> IDS_BY_NAME = listRegions();
        static final Pattern POSIX_OFFSET =
                Pattern.compile("([a-z]*|<[^>]+>)([+-]?)(\\d{1,2})(?::(\\d\\d))?(?::(\\d\\d))?");

        private Regions() {}

        private static Map<String, String> listRegions() {
            Map<String, String> ids = new HashMap<>(Map.of(
                    "est",
                    "America/Panama",
                    "mst",
                    "America/Phoenix",
                    "hst",
                    "Pacific/Honolulu",
                    "roc",
                    "Asia/Taipei"));
            for (String id : ZoneId.getAvailableZoneIds()) {
                if (DateTimeZone.getAvailableIDs().contains(id)) {
                    ids.put(id.toLowerCase(Locale.ROOT), id);
                }
            }
            return ids;
        }
    }

    /** Parses a zone setting, in which a region takes precedence over an abbreviation of the same name. */
    public static ZoneId parseZone(String name) {
        String lowerCaseName = name.toLowerCase(Locale.ROOT);
        ZoneId zone = lowerCaseName.equals("utc") ? ZoneId.of("UTC") : findRegionOrOffset(lowerCaseName);
        if (zone != null) {
            return zone;
        }
        zone = checkFound(ZoneAbbreviations.findZone(lowerCaseName), name);
        return zone instanceof ZoneOffset offset ? ZoneId.ofOffset(UNNAMED_PREFIX, offset) : zone;
    }

    /** Returns a name for which parseZone returns zone. The sign of an offset is the opposite of that in Java's ids. */
    public static String formatZone(ZoneId zone) {
        if (!(zone.normalized() instanceof ZoneOffset offset) || Regions.IDS_BY_NAME.containsValue(zone.getId())) {
            return zone.getId();
        }
        int seconds = offset.getTotalSeconds();
        if (seconds == 0) {
            return "UTC";
        }
        return (zone instanceof ZoneOffset
                        ? "<" + TimeZone.formatOffset(seconds) + ">"
                        : zone.getId().split("[+-]", -1)[0])
                + TimeZone.formatOffset(-seconds);
    }

    /** Parses the zone in AT TIME ZONE or in a timestamp, where an abbreviation takes precedence. */
    public static TimeZone parseZoneArgument(String name) {
        return checkFound(findZone(name.toLowerCase(Locale.ROOT)), name);
    }

    /** name is in lower case. */
    public static @Nullable TimeZone findZone(String name) {
        ZoneId zone = ZoneAbbreviations.findZone(name);
        if (zone != null) {
            return TimeZone.of(zone).restrictToAbbreviation(name.toUpperCase(Locale.ROOT));
        }
        zone = findRegionOrOffset(name);
        return zone == null ? null : TimeZone.of(zone);
    }

    /** name is in lower case. A POSIX offset, such as utc+3, counts westward. */
    private static @Nullable ZoneId findRegionOrOffset(String name) {
        String region = Regions.IDS_BY_NAME.get(name);
        if (region != null) {
            return ZoneId.of(region);
        }
        Matcher matcher = Regions.POSIX_OFFSET.matcher(name);
        if (!matcher.matches()) {
            return null;
        }
        int seconds = 0;
        for (int group = 3; group <= 5; group++) {
            seconds = seconds * 60 + Integer.parseInt(Objects.requireNonNullElse(matcher.group(group), "0"));
        }
        if (seconds > ZoneOffset.MAX.getTotalSeconds()) {
            return null;
        }

        ZoneOffset offset = ZoneOffset.ofTotalSeconds(matcher.group(2).equals("-") ? seconds : -seconds);
        String abbreviation = matcher.group(1).toUpperCase(Locale.ROOT);
        if (abbreviation.equals("<" + TimeZone.formatOffset(offset.getTotalSeconds()) + ">")) {
            return offset;
        }
        return ZoneId.ofOffset(
                abbreviation.equals("UTC") || abbreviation.equals("GMT") ? abbreviation : UNNAMED_PREFIX, offset);
    }

    private static <T> T checkFound(@Nullable T zone, String name) {
        if (zone == null) {
            throw new NyalaException(INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
        }
        return zone;
    }
}
