package io.nyala.function.template;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static io.nyala.common.SqlState.NULL_VALUE_NOT_ALLOWED;

import io.nyala.common.NyalaException;
import io.nyala.function.kernel.Row;
import io.nyala.function.kernel.ValueLimits;
import io.nyala.function.text.NumberText;
import io.nyala.function.text.SqlQuoting;
import io.nyala.vector.TypeKind;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The format function: %[position$][-][width]type, where type is s, I or L. */
public final class FormatString {
    private static final Pattern SPECIFIER =
            Pattern.compile("%(?:%|(?:(\\d{1,9})\\$)?(-*)(?:(\\d{1,9})|(\\*)(?:(\\d{1,9})\\$)?)?(.?))", Pattern.DOTALL);

    private final Row row;
    private int nextArgumentIndex = 1;

    private FormatString(Row row) {
        this.row = row;
    }

    /** The first argument of row is the format string. */
    public static String formatArguments(Row row) {
        FormatString formatter = new FormatString(row);
        Matcher matcher = SPECIFIER.matcher(row.getString(0));
        StringBuilder output = new StringBuilder();
        while (matcher.find()) {
            matcher.appendReplacement(output, "");
            ValueLimits.checkTextLength(
                    output.append(matcher.group(6) == null ? "%" : formatter.formatSpecifier(matcher))
                            .length());
        }
        return matcher.appendTail(output).toString();
    }

    private String formatSpecifier(Matcher specifier) {
        String type = specifier.group(6);
        if (type.isEmpty() || !"sIL".contains(type)) {
            throw new NyalaException(INVALID_PARAMETER_VALUE, "unrecognized format() type specifier \"" + type + "\"")
                    .withHint("For a single \"%\" use \"%%\".");
        }
        String widthText = specifier.group(4) != null ? takeArgument(specifier.group(5)) : specifier.group(3);
        long width = widthText == null ? 0 : NumberText.parseInteger(widthText, TypeKind.INTEGER);
        String value = takeArgument(specifier.group(1));
        String text = switch (type) {
            case "s" -> Objects.requireNonNullElse(value, "");
            case "L" -> SqlQuoting.quoteLiteral(value);
            default -> {
                if (value == null) {
                    throw new NyalaException(
                            NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
                }
                yield SqlQuoting.quoteIdentifier(value);
            }
        };
        String padding = " "
                .repeat(Math.max(
                        0, ValueLimits.checkTextLength(Math.abs(width)) - text.codePointCount(0, text.length())));
        return width < 0 || !specifier.group(2).isEmpty() ? text + padding : padding + text;
    }

    /** Returns the text of the argument at position, or of the next one if position is null. */
    private @Nullable String takeArgument(@Nullable String position) {
        int index = position == null ? nextArgumentIndex : Integer.parseInt(position);
        if (index == 0 || index >= row.getCount()) {
            throw new NyalaException(INVALID_PARAMETER_VALUE, "format() has no argument " + index);
        }
        nextArgumentIndex = index + 1;
        return row.findValue(index) == null ? null : row.formatValue(index);
    }
}
