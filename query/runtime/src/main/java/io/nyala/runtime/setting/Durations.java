package io.nyala.runtime.setting;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of time settings. A number without a unit counts milliseconds. */
final class Durations {
    private record Unit(String symbol, long millis) {}

    private static final List<Unit> UNITS = List.of(
            new Unit("d", 86_400_000),
            new Unit("h", 3_600_000),
            new Unit("min", 60_000),
            new Unit("s", 1000),
            new Unit("ms", 1));
    private static final Pattern DURATION = Pattern.compile("\\s*(\\d{1,12}(?:\\.\\d{0,9})?)\\s*([a-z]*)\\s*");

    private Durations() {}

    static Optional<Long> parseMillis(String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        String symbol = matcher.group(2).isEmpty() ? "ms" : matcher.group(2);
        return UNITS.stream()
                .filter(unit -> unit.symbol().equals(symbol))
                .map(unit -> Math.round(Double.parseDouble(matcher.group(1)) * unit.millis()))
                .filter(millis -> millis <= Integer.MAX_VALUE)
                .findFirst();
    }

    static String formatMillis(long millis) {
        Unit unit = UNITS.stream()
                .filter(candidate -> millis % candidate.millis() == 0)
                .findFirst()
                .orElseThrow();
        return millis == 0 ? "0" : millis / unit.millis() + unit.symbol();
    }
}
