package io.nyala.function.text;

import io.nyala.function.EvaluationContext;
import io.nyala.function.datetime.ZoneNames;
import io.nyala.vector.BytesVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.time.ZoneId;

/** PostgreSQL's text input and output of every type, with DateStyle ISO and IntervalStyle postgres. */
public final class TextFormat {
    private TextFormat() {}

    /** Returns the boxed value, rounded and checked against the modifiers of type as in an assignment. */
    public static Object parseValue(DataType type, String text, EvaluationContext context) {
        return ValueText.parseValue(type, text, false, context);
    }

    public static String formatValue(DataType type, Object value, EvaluationContext context) {
        return ValueText.formatValue(type, value, context);
    }

    /** Formats a whole column as UTF-8, without boxing for the common types. NULL stays NULL. */
    public static BytesVector formatVector(DataType type, Vector values, EvaluationContext context) {
        return ColumnText.formatVector(type, values, context);
    }

    /** Parses a zone name in any letter case, an abbreviation or a POSIX offset. Throws 22023 if it is unknown. */
    public static ZoneId parseZone(String name) {
        return ZoneNames.parseZone(name);
    }
}
