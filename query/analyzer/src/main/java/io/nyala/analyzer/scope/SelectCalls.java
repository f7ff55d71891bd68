package io.nyala.analyzer.scope;

import io.nyala.common.WindowFrames.BoundKind;
import io.nyala.common.WindowFrames.Exclusion;
import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.WindowDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The aggregate, GROUPING and window calls of one SELECT. Expressions refer to each call by its output column. */
public final class SelectCalls {
    public record SortExpression(Expression value, boolean isDescending, boolean isNullsFirst) {
        public SortExpression withValue(Expression newValue) {
            return new SortExpression(newValue, isDescending, isNullsFirst);
        }
    }

    public record PendingAggregate(
            Call call, @Nullable Expression filter, boolean isDistinct, List<SortExpression> orderBy) {
        List<Expression> listInputs() {
            return listCallInputs(call, filter, orderBy);
        }
    }

    public record PendingGrouping(List<Expression> arguments, int position) {}

    /** @param value as in WindowCall.Bound */
    public record PendingBound(BoundKind kind, @Nullable Expression value) {}

    public record PendingFrame(
            FrameUnit unit,
            PendingBound start,
            PendingBound end,
            Exclusion exclusion,
            @Nullable Expression rangeKey) {}

    public record PendingWindow(
            Call call,
            @Nullable Expression filter,
            boolean ignoresNulls,
            List<Expression> partitionBy,
            List<SortExpression> orderBy,
            PendingFrame frame) {
        public List<Expression> listInputs() {
            List<Expression> inputs = listCallInputs(call, filter, orderBy);
            inputs.addAll(partitionBy);
            return inputs;
        }
    }

    private final Map<Column, PendingAggregate> aggregates = new LinkedHashMap<>();
    private final Map<Column, Expression> directArguments = new LinkedHashMap<>();
    private final Map<Column, PendingGrouping> groupings = new HashMap<>();
    private final Map<Column, PendingWindow> windows = new LinkedHashMap<>();
    private final Map<String, WindowDefinition> namedWindows = new HashMap<>();
    private final Map<Expression, Expression> windowKeys = new LinkedHashMap<>();
    private final WrittenExpressions writtenExpressions = new WrittenExpressions();
    private final Map<Object, List<Column>> outputsBySignature = new HashMap<>();

    private boolean allowsCallMarkers;
    private boolean hasCallMarker;

    public void allowCallMarkers() {
        allowsCallMarkers = true;
    }

    /** Returns whether a call of a SQL function may get one of the CallMarkers, and records that it does. */
    public boolean tryAddCallMarker() {
        hasCallMarker = allowsCallMarkers;
        return hasCallMarker;
    }

    public boolean hasCallMarker() {
        return hasCallMarker;
    }

    public WrittenExpressions getWrittenExpressions() {
        return writtenExpressions;
    }

    /** Returns the outputs of the first call with signature, which are outputs if this call is the first. */
    List<Column> getFirstOutputs(Object signature, List<Column> outputs) {
        return outputsBySignature.computeIfAbsent(signature, _ -> outputs);
    }

    /** Returns the result column, which is shared with an equal earlier call unless an input is volatile. */
    public Column addAggregate(PendingAggregate aggregate, Column output, Placeholders placeholders) {
        return addRowCall(aggregates, aggregate, aggregate.listInputs(), output, placeholders);
    }

    /** Returns a column that stands for a direct argument of WITHIN GROUP, which is evaluated on the group's keys. */
    public Column addDirectArgument(Expression argument, Column output) {
        return addCall(directArguments, argument, List.of("direct", argument), output);
    }

    public Column addGrouping(PendingGrouping grouping, Column output) {
        return addCall(groupings, grouping, grouping.arguments(), output);
    }

    /** Returns the result column, as addAggregate does. */
    public Column addWindow(PendingWindow window, Column output, Placeholders placeholders) {
        return addRowCall(windows, window, window.listInputs(), output, placeholders);
    }

    /** Returns the value that the first window key with canonicalKey got from binder. */
    public Expression shareWindowKey(Expression canonicalKey, Supplier<Expression> binder) {
        return windowKeys.computeIfAbsent(canonicalKey, _ -> binder.get());
    }

    /** Returns the values of shareWindowKey, by their canonical keys. */
    public Map<Expression, Expression> getWindowKeys() {
        return windowKeys;
    }

    private <T> Column addRowCall(
            Map<Column, T> calls, T call, List<Expression> inputs, Column output, Placeholders placeholders) {
        Column firstOutput = addCall(calls, call, call, output);
        if (firstOutput.equals(output) || inputs.stream().noneMatch(FunctionRegistry::isVolatile)) {
            return firstOutput;
        }
        calls.put(output, call);
        placeholders.addRepresentative(output, firstOutput);
        return output;
    }

    private static List<Expression> listCallInputs(
            Call call, @Nullable Expression filter, List<SortExpression> orderBy) {
        List<Expression> inputs = new ArrayList<>(call.arguments());
        orderBy.forEach(key -> inputs.add(key.value()));
        if (filter != null) {
            inputs.add(filter);
        }
        return inputs;
    }

    private <T> Column addCall(Map<Column, T> calls, T call, Object signature, Column output) {
        Column firstOutput = getFirstOutputs(signature, List.of(output)).getFirst();
        calls.putIfAbsent(firstOutput, call);
        return firstOutput;
    }

    public Map<Column, PendingAggregate> getAggregates() {
        return aggregates;
    }

    public Map<Column, Expression> getDirectArguments() {
        return directArguments;
    }

    public Map<Column, PendingGrouping> getGroupings() {
        return groupings;
    }

    public Map<Column, PendingWindow> getWindows() {
        return windows;
    }

    public Map<String, WindowDefinition> getNamedWindows() {
        return namedWindows;
    }

    public boolean hasAggregation() {
        return !aggregates.isEmpty() || !groupings.isEmpty();
    }

    public boolean containsAggregate(Set<Column> columns) {
        return columns.stream().anyMatch(column -> aggregates.containsKey(column) || groupings.containsKey(column));
    }

    public boolean containsWindow(Set<Column> columns) {
        return columns.stream().anyMatch(windows::containsKey);
    }
}
