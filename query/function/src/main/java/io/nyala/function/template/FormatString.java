package io.nyala.function.template;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static io.nyala.common.SqlState.NULL_VALUE_NOT_ALLOWED;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationBudget;
import io.nyala.function.ValueLimits;
import io.nyala.function.kernel.Row;
import io.nyala.function.text.NumberText;
import io.nyala.function.text.SqlQuoting;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A parsed template of the format function: %[position$][-][width]type, where type is s, I or L. */
public final class FormatString {
    private static final Pattern SPECIFIER =
            Pattern.compile("%(?:%|(?:(\\d{1,9})\\$)?(-*)(?:(\\d{1,9})|(\\*)(?:(\\d{1,9})\\$)?)?(.?))", Pattern.DOTALL);
    private static final int SCRATCH_BYTES_PER_SPECIFIER = 100;

    /**
     * A specifier and the text before it.
     *
     * @param widthIndex the argument that holds the width, or 0 if width applies
     */
    private record Specifier(
            String prefix, int argumentIndex, int widthIndex, int width, boolean isLeftAligned, char type) {}

    private final List<Specifier> specifiers = new ArrayList<>();
    private final String suffix;
    private int nextArgumentIndex = 1;

    public FormatString(String template) {
        Matcher matcher = SPECIFIER.matcher(template);
        StringBuilder prefix = new StringBuilder();
        while (matcher.find()) {
            matcher.appendReplacement(prefix, matcher.group(6) == null ? "%" : "");
            if (matcher.group(6) != null) {
                specifiers.add(parseSpecifier(prefix.toString(), matcher));
                EvaluationBudget.reserveScratchBytes((long) SCRATCH_BYTES_PER_SPECIFIER * specifiers.size());
                prefix.setLength(0);
            }
        }
        suffix = matcher.appendTail(prefix).toString();
    }

    /** The first argument of row is the template. */
    public String formatArguments(Row row) {
        StringBuilder output = new StringBuilder();
        for (Specifier specifier : specifiers) {
            String widthText = specifier.widthIndex == 0 ? null : formatArgument(row, specifier.widthIndex);
            long width = widthText == null ? specifier.width : NumberText.parseInteger(widthText, TypeKind.INTEGER);
            String text = quoteValue(formatArgument(row, specifier.argumentIndex), specifier.type);
            if (width == Integer.MIN_VALUE) {
                throw new NyalaException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "width " + width + " is out of range");
            }
            ValueLimits.checkTextLength(output.length() + Math.max(Math.abs(width), text.length()));
            int paddingLength = (int) Math.max(0, Math.abs(width) - text.codePointCount(0, text.length()));
            boolean isLeftAligned = specifier.isLeftAligned || width < 0;
            output.append(specifier.prefix)
                    .repeat(' ', isLeftAligned ? 0 : paddingLength)
                    .append(text)
                    .repeat(' ', isLeftAligned ? paddingLength : 0);
        }
        return output.append(suffix).toString();
    }

    private Specifier parseSpecifier(String prefix, Matcher match) {
        String type = match.group(6);
        if (type.isEmpty() || !"sIL".contains(type)) {
            throw new NyalaException(INVALID_PARAMETER_VALUE, "unrecognized format() type specifier \"" + type + "\"")
                    .withHint("For a single \"%\" use \"%%\".");
        }
        int widthIndex = match.group(4) == null ? 0 : takeArgument(match.group(5));
        return new Specifier(
                prefix,
                takeArgument(match.group(1)),
                widthIndex,
                match.group(3) == null ? 0 : Integer.parseInt(match.group(3)),
                !match.group(2).isEmpty(),
                type.charAt(0));
    }

    /** Returns the index of the argument at position, or of the next one if position is null. */
    private int takeArgument(@Nullable String position) {
        int index = position == null ? nextArgumentIndex : Integer.parseInt(position);
        if (index == 0) {
            throw createArgumentError(index);
        }
        nextArgumentIndex = index + 1;
        return index;
    }

    private static @Nullable String formatArgument(Row row, int index) {
        if (index >= row.getCount()) {
            throw createArgumentError(index);
        }
        return row.isNull(index) ? null : row.formatValue(index);
    }

    private static String quoteValue(@Nullable String value, char type) {
        if (type == 'L') {
            return SqlQuoting.quoteLiteral(value);
        }
        if (type == 's') {
            return Objects.requireNonNullElse(value, "");
        }
        if (value == null) {
            throw new NyalaException(NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
        }
        return SqlQuoting.quoteIdentifier(value);
    }

    private static NyalaException createArgumentError(int index) {
        return new NyalaException(INVALID_PARAMETER_VALUE, "format() has no argument " + index);
    }
}
