package io.nyala.analyzer.scope;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** The position of an expression in a statement, which decides the kinds of call that it may contain. */
public enum Clause {
    /** The select list, ORDER BY and DISTINCT ON. */
    SELECT("SELECT"),
    WINDOW_DEFINITION("window definitions"),
    HAVING("HAVING"),
    QUALIFY("QUALIFY"),
    GROUP_BY("GROUP BY"),
    WHERE("WHERE"),
    JOIN_CONDITION("JOIN conditions"),
    FROM("FROM"),
    VALUES("VALUES"),
    LIMIT("LIMIT"),
    ASSIGNMENT("UPDATE or MERGE"),
    MERGE_CONDITION("MERGE WHEN conditions"),
    RETURNING("RETURNING"),
    FUNCTION_BODY("the body of a function"),
    CONSTANT("this constant expression");

    private final String description;

    Clause(String description) {
        this.description = description;
    }

    public void checkAggregateAllowed() {
        checkAllowed(
                this == SELECT || this == WINDOW_DEFINITION || this == HAVING || this == QUALIFY,
                SqlState.GROUPING_ERROR,
                "aggregate");
    }

    /** Whether the clause has a Scope apart from that of a SELECT, so that its aggregates belong to an enclosing query. */
    public boolean hasOnlyOuterAggregates() {
        return this == JOIN_CONDITION || this == FROM || this == VALUES || this == LIMIT;
    }

    public void checkWindowAllowed() {
        checkAllowed(this == SELECT || this == QUALIFY, SqlState.WINDOWING_ERROR, "window");
    }

    public void checkSetFunctionAllowed() {
        checkAllowed(
                this == SELECT || this == GROUP_BY || this == WINDOW_DEFINITION,
                SqlState.FEATURE_NOT_SUPPORTED,
                "set-returning");
    }

    private void checkAllowed(boolean isAllowed, SqlState sqlState, String functionKind) {
        if (!isAllowed) {
            throw new NyalaException(sqlState, functionKind + " functions are not allowed in " + description);
        }
    }
}
