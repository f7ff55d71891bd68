package io.nyala.plan;

import io.nyala.common.WindowFrames.BoundKind;
import io.nyala.common.WindowFrames.Exclusion;
import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.function.FunctionKind;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.FunctionRegistry;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A window function, or an aggregate over a frame. Rows where filter is not true are left out of every frame. */
public record WindowCall(
        String name, List<Column> arguments, @Nullable Column filter, Frame frame, Column output) {
    /**
     * @param value null unless kind is PRECEDING or FOLLOWING. For ROWS and GROUPS, a bigint column with the offset.
     *     For RANGE, a column with the sort key already moved by the offset, in the type of Frame.rangeKey
     */
    public record Bound(BoundKind kind, @Nullable Column value) {}

    /** @param rangeKey the sort key, coerced to the type of the bounds, if a RANGE bound has an offset */
    public record Frame(
            FrameUnit unit,
            Bound start,
            Bound end,
            Exclusion exclusion,
            @Nullable Column rangeKey) {}

    public static final Frame DEFAULT_FRAME = new Frame(
            FrameUnit.RANGE,
            new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
            new Bound(BoundKind.CURRENT_ROW, null),
            Exclusion.NO_OTHERS,
            null);

    /** Whether each call of window aggregates its whole partition. */
    public static boolean arePartitionTotals(PlanNode.Window window) {
        return window.orderBy().isEmpty() && window.calls().stream().allMatch(WindowCall::aggregatesAllPeers);
    }

    private boolean aggregatesAllPeers() {
        boolean countsPeers = frame.unit() != FrameUnit.ROWS;
        BoundKind start = frame.start().kind();
        BoundKind end = frame.end().kind();
        return FunctionRegistry.findKind(name).equals(Optional.of(FunctionKind.AGGREGATE))
                && filter == null
                && frame.exclusion() == Exclusion.NO_OTHERS
                && (start == BoundKind.UNBOUNDED_PRECEDING || (countsPeers && start == BoundKind.CURRENT_ROW))
                && (end == BoundKind.UNBOUNDED_FOLLOWING || (countsPeers && end == BoundKind.CURRENT_ROW));
    }

    /** Returns a call of a function without arguments that ignores the frame, such as row_number or rank. */
    public static WindowCall createRanking(String name, Column output) {
        return new WindowCall(name, List.of(), null, DEFAULT_FRAME, output);
    }
}
