package io.nyala.function;

/** How one state column of an aggregate follows from the non-NULL values of its only argument. */
public enum StateFold {
    /** Their number, or without an argument that of the rows. */
    COUNT,
    /** The sum of their integers or unscaled decimals, or NULL if there is none. */
    SUM,
    /** The least of their longs, or NULL if there is none. */
    MIN,
    /** The greatest of their longs, or NULL if there is none. */
    MAX;

    public boolean isExtreme() {
        return this == MIN || this == MAX;
    }
}
