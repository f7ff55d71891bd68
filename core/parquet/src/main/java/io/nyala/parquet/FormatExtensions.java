package io.nyala.parquet;

import java.util.List;
import java.util.stream.Collectors;

/** Footer metadata that marks the SQL types for which Parquet has no exact logical type. */
public final class FormatExtensions {
    public static final String VERSION_KEY = "nyala.format.version";
    public static final String VERSION = "1";

    /** Followed by a column name. The value is NUMERIC_TEXT, NUMERIC_DECIMAL, INTERVAL_16 or JSONB. */
    public static final String ENCODING_KEY_PREFIX = "nyala.encoding.";

    /** An unconstrained numeric, as a STRING in the notation of BigDecimal. */
    public static final String NUMERIC_TEXT = "numeric-text";

    /** An exported unconstrained numeric, as a DECIMAL. It decides only the type of a table that is created from the file. */
    public static final String NUMERIC_DECIMAL = "numeric-decimal";

    /** An interval in 16 little-endian bytes: int32 months, int32 days, int64 microseconds. */
    public static final String INTERVAL_16 = "interval-16";

    /** JSON in the normal form of jsonb. */
    public static final String JSONB = "jsonb";

    private static final String FIELD_ENCODING_KEY_PREFIX = "nyala.field-encoding.";

    private FormatExtensions() {}

    /** @param fieldPath a column's name, then the names of struct fields, and "key" or "value" for a map */
    public static String getEncodingKey(List<String> fieldPath) {
        return fieldPath.size() == 1
                ? ENCODING_KEY_PREFIX + fieldPath.getFirst()
                : fieldPath.stream()
                        .map(name -> name.replace("\\", "\\\\").replace(".", "\\."))
                        .collect(Collectors.joining(".", FIELD_ENCODING_KEY_PREFIX, ""));
    }
}
