package io.nyala.runtime.setting;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text form of the sizes in limits. As in PostgreSQL, each unit is 1,024 times the previous one. */
public final class ByteSizes {
    private static final List<String> UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB");
    private static final Pattern SIZE =
            Pattern.compile("(?i)\\s*(\\d{1,18}(?:\\.\\d{1,9})?)\\s*(?:([KMGTP])i?B|B)?\\s*");

    private ByteSizes() {}

    /** Rounds to one decimal digit. */
    public static String formatBytes(long byteCount) {
        int unitIndex = Math.min(UNITS.size() - 1, (63 - Long.numberOfLeadingZeros(byteCount | 1)) / 10);
        return String.format(
                        Locale.ROOT, "%.1f %s", (double) byteCount / (1L << (10 * unitIndex)), UNITS.get(unitIndex))
                .replace(".0 ", " ");
    }

    /** Returns a parser whose result is a number of bytes. */
    static SettingParser createParser(long minBytes) {
        return (name, text) -> {
            Matcher size = SIZE.matcher(text);
            double byteCount = size.matches()
                    ? Math.scalb(Double.parseDouble(size.group(1)), 10 * findUnitIndex(size.group(2)))
                    : -1;
            if (byteCount < minBytes || byteCount >= 0x1p62) {
                throw SettingParser.createValueError(
                        name,
                        text,
                        "The value must be a size of at least %s. The units are B, kB, MB, GB, TB and PB."
                                .formatted(formatBytes(minBytes)));
            }
            return Long.toString((long) byteCount);
        };
    }

    private static int findUnitIndex(@Nullable String prefix) {
        return prefix == null ? 0 : 1 + "KMGTP".indexOf(prefix.toUpperCase(Locale.ROOT));
    }
}
