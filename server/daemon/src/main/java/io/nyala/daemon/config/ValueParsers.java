package io.nyala.daemon.config;

import io.nyala.common.LocalPaths;
import io.nyala.rpc.NodeAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Parsers of setting values. Each throws IllegalArgumentException with the form that it expects. */
public final class ValueParsers {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
    private static final Pattern DURATION = Pattern.compile("(\\d{1,9}) ?(ms|s|min|h)");
    private static final Pattern SIZE = Pattern.compile("([1-9]\\d{0,5}) ?([kmgt])(i?b)?", Pattern.CASE_INSENSITIVE);
    /** About 228 years, so that a duration in nanoseconds fits a long. */
    private static final Duration MAX_DURATION = Duration.ofHours(2_000_000);

    private ValueParsers() {}

    static String parseName(String text) {
        return requireMatch(NAME, text, "up to 63 letters, digits, dots, hyphens and underscores")
                .group();
    }

    static Function<String, Integer> createIntegerParser(int minimum, int maximum) {
        return text -> {
            if (text.matches("\\d{1,10}") && Long.parseLong(text) >= minimum && Long.parseLong(text) <= maximum) {
                return Integer.parseInt(text);
            }
            throw new IllegalArgumentException("expected an integer from " + minimum + " to " + maximum);
        };
    }

    static Function<String, String> createChoiceParser(String... choices) {
        return text -> {
            if (!List.of(choices).contains(text)) {
                throw new IllegalArgumentException("expected one of " + String.join(", ", choices));
            }
            return text;
        };
    }

    static boolean parseBoolean(String text) {
        return createChoiceParser("true", "false").apply(text).equals("true");
    }

    static Duration parseDuration(String text) {
        Matcher matcher = requireMatch(DURATION, text, "a duration such as 500ms, 30s, 5min or 2h");
        long amount = Long.parseLong(matcher.group(1));
        Duration duration = switch (matcher.group(2)) {
            case "ms" -> Duration.ofMillis(amount);
            case "s" -> Duration.ofSeconds(amount);
            case "min" -> Duration.ofMinutes(amount);
            default -> Duration.ofHours(amount);
        };
        if (duration.compareTo(MAX_DURATION) > 0) {
            throw new IllegalArgumentException("expected at most " + MAX_DURATION.toHours() + "h");
        }
        return duration;
    }

    static Function<String, Duration> createDurationParser(Duration minimum) {
        return text -> {
            Duration duration = parseDuration(text);
            if (duration.compareTo(minimum) < 0) {
                throw new IllegalArgumentException("expected at least " + minimum.toMillis() + "ms");
            }
            return duration;
        };
    }

    /** Returns bytes. Units are powers of 1024. */
    public static long parseSize(String text) {
        Matcher matcher = requireMatch(SIZE, text, "a size such as 512m or 4g");
        int unitIndex = "kmgt".indexOf(matcher.group(2).toLowerCase(Locale.ROOT));
        return Long.parseLong(matcher.group(1)) << (10 * (unitIndex + 1));
    }

    static List<URI> parseUrls(String text) {
        return Stream.of(text.split(",", -1))
                .map(String::strip)
                .map(URI::create)
                .toList();
    }

    static List<NodeAddress> parseAddresses(String text) {
        List<NodeAddress> addresses =
                Arrays.stream(text.split(",", -1)).map(NodeAddress::parse).toList();
        if (Set.copyOf(addresses).size() < addresses.size()) {
            throw new IllegalArgumentException("an address occurs twice");
        }
        return addresses;
    }

    static List<Path> parseDirectories(String text) {
        List<String> names =
                Arrays.stream(text.split(",", -1)).map(String::strip).toList();
        List<Path> paths = names.stream()
                .map(name -> LocalPaths.parsePath(name).toAbsolutePath().normalize())
                .toList();
        if (names.contains("")) {
            throw new IllegalArgumentException("a directory name is empty");
        } else if (Set.copyOf(paths).size() < paths.size()) {
            throw new IllegalArgumentException("a directory occurs twice");
        }
        return paths;
    }

    private static Matcher requireMatch(Pattern pattern, String text, String expectedForm) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected " + expectedForm);
        }
        return matcher;
    }
}
