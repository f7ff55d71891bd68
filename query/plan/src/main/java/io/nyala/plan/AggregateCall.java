package io.nyala.plan;

import io.nyala.function.expression.Expression.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate of an Aggregate node. The name and the argument types identify its implementation.
 *
 * @param arguments input columns; in the MERGE and FINAL steps they supply only their types
 * @param filter a boolean input column; rows where it is not true are ignored. Null in MERGE and FINAL
 * @param isDistinct allowed in the SINGLE step only, as is a non-empty orderBy
 * @param inputStates the state columns that MERGE and FINAL read
 * @param outputs the result column in SINGLE and FINAL, or the state columns in PARTIAL and MERGE
 */
public record AggregateCall(
        String name,
        List<Column> arguments,
        @Nullable Column filter,
        boolean isDistinct,
        List<SortKey> orderBy,
        List<Column> inputStates,
        List<Column> outputs) {}
