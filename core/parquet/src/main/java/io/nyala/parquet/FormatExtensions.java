package io.nyala.parquet;

/** Footer metadata that marks the SQL types for which Parquet has no exact logical type. */
public final class FormatExtensions {
    public static final String VERSION_KEY = "nyala.format.version";
    public static final String VERSION = "1";

    /** Followed by a column name. The value is NUMERIC_TEXT or INTERVAL_16. */
    public static final String ENCODING_KEY_PREFIX = "nyala.encoding.";

    /** An unconstrained numeric, as a STRING in the notation of BigDecimal. */
    public static final String NUMERIC_TEXT = "numeric-text";

    /** An interval in 16 little-endian bytes: int32 months, int32 days, int64 microseconds. */
    public static final String INTERVAL_16 = "interval-16";

    private FormatExtensions() {}
}
