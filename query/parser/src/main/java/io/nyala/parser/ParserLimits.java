package io.nyala.parser;

/** The bounds on a query string. They limit the memory and the stack depth that parsing and planning need. */
public final class ParserLimits {
    public static final int MAX_TEXT_LENGTH = 32 * 1024 * 1024;
    public static final int MAX_TOKEN_COUNT = 4_000_000;
    /** Levels of parentheses, subqueries, calls, CASE and prefix operators. */
    public static final int MAX_NESTING_DEPTH = 200;
    /** Consecutive operators other than AND and OR, or consecutive joins. */
    public static final int MAX_CHAIN_LENGTH = 1_000;

    public static final int MAX_SET_OPERATION_COUNT = 5_000;
    public static final int MAX_PARAMETER_NUMBER = 65_535;
    /** Longer identifiers are truncated, as in PostgreSQL. */
    public static final int MAX_IDENTIFIER_BYTES = 63;

    private ParserLimits() {}
}
