package io.nyala.plan;

/** The rows that a join emits. Only the optimizer creates the RIGHT_SEMI, RIGHT_ANTI and RIGHT_MARK kinds. */
public enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL,
    /** Left rows with a match. */
    SEMI,
    /** Left rows without a match. */
    ANTI,
    /** Right rows with a match. */
    RIGHT_SEMI,
    /** Right rows without a match. */
    RIGHT_ANTI,
    /** Like LEFT, but a second match is a cardinality violation: a scalar subquery. */
    SINGLE,
    /** Each left row once, plus a mark column that tells whether it has a match. */
    MARK,
    /** Each right row once, plus a mark column. */
    RIGHT_MARK,
    /**
     * Like LEFT, with only the nearest match by an AsofKey, and any one of several equally near ones. The condition is
     * tested on that row alone, so it must be false for all farther rows too if it is false for that one.
     */
    ASOF;

    public boolean emitsLeftColumns() {
        return this != RIGHT_SEMI && this != RIGHT_ANTI && this != RIGHT_MARK;
    }

    public boolean emitsRightColumns() {
        return this != SEMI && this != ANTI && this != MARK;
    }

    /** Whether a left row without a match affects the result. */
    public boolean keepsUnmatchedLeftRows() {
        return switch (this) {
            case LEFT, FULL, ANTI, SINGLE, MARK, ASOF -> true;
            case INNER, RIGHT, SEMI, RIGHT_SEMI, RIGHT_ANTI, RIGHT_MARK -> false;
        };
    }

    /** Whether a right row without a match affects the result. */
    public boolean keepsUnmatchedRightRows() {
        return this == RIGHT || this == FULL || this == RIGHT_ANTI || this == RIGHT_MARK;
    }
}
