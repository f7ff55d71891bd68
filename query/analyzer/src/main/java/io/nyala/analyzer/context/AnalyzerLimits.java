package io.nyala.analyzer.context;

/** The bounds on what a statement may expand to. */
public final class AnalyzerLimits {
    public static final int MAX_RESULT_COLUMNS = 1_664;
    public static final int MAX_GROUPING_SETS = 4_096;
    /** Query blocks and relation references, counted after views and common table expressions are inlined. */
    public static final int MAX_EXPANDED_RELATIONS = 20_000;

    public static final int MAX_VIEW_DEPTH = 100;
    /** Nodes of an operand that BETWEEN, NULLIF or a simple CASE repeats, since nesting these doubles the size. */
    public static final int MAX_REPEATED_OPERAND_SIZE = 5_000;

    private AnalyzerLimits() {}
}
