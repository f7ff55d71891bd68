package io.nyala.function.template;

import static io.nyala.common.SqlState.PROGRAM_LIMIT_EXCEEDED;

import io.nyala.common.NyalaException;
import io.nyala.function.text.NumberText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A parsed template of to_char, to_date and to_timestamp. */
public record DateTemplate(List<Element> elements) {
    private static final int MAX_LENGTH = 10_000;

    /** Longer keywords precede their prefixes. Each is accepted in upper and in lower case. */
    private static final List<String> KEYWORDS = List.of("""
            A.D. A.M. AD AM B.C. BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH IDDD ID IW IYYY IYY IY I J
            MI MM MONTH MON MS OF P.M. PM Q RM SSSSS SSSS SS TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y
            """.split("\\s+"));

    private static final Set<String> CAPITALIZED_KEYWORDS = Set.of("Day", "Dy", "Month", "Mon");

    private static final Set<String> GREGORIAN_KEYWORDS =
            Set.of("YYYY", "YYY", "YY", "Y", "MM", "MON", "MONTH", "RM", "D", "DD", "DDD", "W", "WW");
    private static final Set<String> TWELVE_HOUR_KEYWORDS = Set.of("HH", "HH12", "AM", "PM", "A.M.", "P.M.");

    /** The keywords whose text does not start with a digit. */
    private static final Set<String> NAME_KEYWORDS = Set.of(
            "AD", "A.D.", "BC", "B.C.", "AM", "A.M.", "PM", "P.M.", "RM", "DAY", "DY", "MON", "MONTH", "FX", "OF", "TZ",
            "TZH");

    /** The convention to which a keyword commits the input. */
    enum Convention {
        NONE,
        GREGORIAN,
        ISO_WEEK,
        TWELVE_HOURS
    }

    /**
     * A keyword or one literal character.
     *
     * @param keyword in upper case; empty for a literal
     * @param text the characters in the template
     * @param isFilled false if the FM prefix suppresses padding
     * @param ordinalSuffix "TH", "th" or empty
     */
    record Element(
            String keyword,
            String text,
            boolean isFilled,
            String ordinalSuffix,
            Convention convention,
            boolean startsWithDigit) {
        Element(String keyword, String text, boolean isFilled, String ordinalSuffix) {
            this(
                    keyword,
                    text,
                    isFilled,
                    ordinalSuffix,
                    findConvention(keyword),
                    keyword.isEmpty() ? NumberText.isDigit(text.charAt(0)) : !NAME_KEYWORDS.contains(keyword));
        }

        boolean isLiteral() {
            return keyword.isEmpty();
        }

        /** Converts a capitalized name to the letter case in which the template spells the keyword. */
        String applyCase(String name) {
            if (text.equals(keyword)) {
                return name.toUpperCase(Locale.ROOT);
            }
            return Character.isLowerCase(text.charAt(0)) ? name.toLowerCase(Locale.ROOT) : name;
        }
    }

    public static DateTemplate parseTemplate(String template) {
        checkLength(template);
        List<Element> elements = new ArrayList<>();
        for (int index = 0; index < template.length(); ) {
            boolean hasFillMode = startsWithKeyword(template, index, "FM");
            boolean isTranslated = startsWithKeyword(template, index, "TM");
            index += hasFillMode || isTranslated ? 2 : 0;
            String keyword = findKeyword(template, index);
            if (keyword == null) {
                index = readLiteral(template, index, text -> elements.add(new Element("", text, true, "")));
                continue;
            }
            int end = index + keyword.length();
            String suffix = startsWithKeyword(template, end, "TH") ? template.substring(end, end + 2) : "";
            boolean isFilled = !hasFillMode && !(isTranslated && (keyword.equals("MONTH") || keyword.equals("DAY")));
            elements.add(new Element(keyword, template.substring(index, end), isFilled, suffix));
            index = end + (startsWithKeyword(template, end, "SP") ? 2 : suffix.length());
        }
        return new DateTemplate(List.copyOf(elements));
    }

    static void checkLength(String template) {
        if (template.length() > MAX_LENGTH) {
            throw new NyalaException(
                    PROGRAM_LIMIT_EXCEEDED, "a formatting template may have at most " + MAX_LENGTH + " characters");
        }
    }

    /** Passes each character of the quoted string, or the one character, at start to consumer. Returns its end. */
    static int readLiteral(String template, int start, Consumer<String> consumer) {
        boolean isQuoted = template.startsWith("\"", start);
        int index = isQuoted ? start + 1 : start;
        while (index < template.length() && !(isQuoted && template.charAt(index) == '"')) {
            index += template.startsWith(isQuoted ? "\\" : "\\\"", index) && index + 1 < template.length() ? 1 : 0;
            int end = template.offsetByCodePoints(index, 1);
            consumer.accept(template.substring(index, end));
            index = end;
            if (!isQuoted) {
                return index;
            }
        }
        return index + 1;
    }

    /** Whether keyword is at index, all in upper case or all in lower case. */
    static boolean startsWithKeyword(String template, int index, String keyword) {
        return template.startsWith(keyword, index) || template.startsWith(keyword.toLowerCase(Locale.ROOT), index);
    }

    /** Returns the English ordinal suffix of digits in the letter case of keyword, which is TH or th. */
    static String getOrdinalSuffix(String digits, String keyword) {
        boolean isTeen = digits.length() > 1 && digits.charAt(digits.length() - 2) == '1';
        String suffix = switch (isTeen ? '0' : digits.charAt(digits.length() - 1)) {
            case '1' -> "st";
            case '2' -> "nd";
            case '3' -> "rd";
            default -> "th";
        };
        return keyword.equals("TH") ? suffix.toUpperCase(Locale.ROOT) : suffix;
    }

    private static @Nullable String findKeyword(String template, int index) {
        for (String keyword : KEYWORDS) {
            if (template.regionMatches(true, index, keyword, 0, keyword.length())
                    && (startsWithKeyword(template, index, keyword)
                            || CAPITALIZED_KEYWORDS.contains(template.substring(index, index + keyword.length())))) {
                return keyword;
            }
        }
        return null;
    }

    private static Convention findConvention(String keyword) {
        if (GREGORIAN_KEYWORDS.contains(keyword)) {
            return Convention.GREGORIAN;
        }
        return keyword.startsWith("I")
                ? Convention.ISO_WEEK
                : TWELVE_HOUR_KEYWORDS.contains(keyword) ? Convention.TWELVE_HOURS : Convention.NONE;
    }
}
