package io.nyala.parquet.footer;

/** How a column's physical values differ from the vector encoding of its SQL type. */
public enum PhysicalFormat {
    /** No conversion is needed. */
    NATIVE,
    /** An INT32 of which some Java writers extend the sign. Such a value is read as negative, as release 0.5 has imported it. */
    UNSIGNED_8,
    UNSIGNED_16,
    /** One of the two above, without the bits of an extended sign. */
    MASKED_UNSIGNED,
    UNSIGNED_32,
    UNSIGNED_64,
    MILLISECONDS,
    NANOSECONDS,
    /** Nanoseconds of the day in 8 bytes, then the Julian day in 4. */
    INT96_TIMESTAMP,
    /** A big-endian unscaled value in two's complement. */
    BINARY_DECIMAL,
    FLOAT_16,
    UUID,
    /** Sixteen bytes without an annotation, which are a UUID if the schema of their Iceberg table says so. */
    FIXED_16,
    /** Months, days and milliseconds, each in 4 bytes. */
    INTERVAL_12,
    /** See FormatExtensions. */
    INTERVAL_16,
    /** See FormatExtensions. */
    NUMERIC_TEXT,
    /** The UNKNOWN logical type: every value is NULL, so the column fits any SQL type. */
    ALWAYS_NULL
}
