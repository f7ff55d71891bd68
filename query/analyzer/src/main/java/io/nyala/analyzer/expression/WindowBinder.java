package io.nyala.analyzer.expression;

import static io.nyala.analyzer.expression.ExpressionBinder.bindExpression;
import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SelectCalls.PendingBound;
import io.nyala.analyzer.scope.SelectCalls.PendingFrame;
import io.nyala.analyzer.scope.SelectCalls.PendingWindow;
import io.nyala.analyzer.scope.SelectCalls.SortExpression;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.WindowFrames.BoundKind;
import io.nyala.common.WindowFrames.Exclusion;
import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.function.CoercionContext;
import io.nyala.function.FunctionKind;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.Query.NamedWindow;
import io.nyala.parser.ast.SortItem;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.CallOptions;
import io.nyala.parser.ast.SqlExpression.FunctionCall;
import io.nyala.parser.ast.WindowDefinition;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds window function calls, with their named windows and frames. */
public final class WindowBinder {
    private static final PendingFrame DEFAULT_FRAME = new PendingFrame(
            FrameUnit.RANGE,
            new PendingBound(BoundKind.UNBOUNDED_PRECEDING, null),
            new PendingBound(BoundKind.CURRENT_ROW, null),
            Exclusion.NO_OTHERS,
            null);

    private WindowBinder() {}

    public static void declareWindows(Scope scope, List<NamedWindow> windows) {
        for (NamedWindow window : windows) {
            WindowDefinition definition = resolveBase(scope, window.definition());
            if (scope.calls().getNamedWindows().put(window.name(), definition) != null) {
                throw createError(
                        SqlState.WINDOWING_ERROR,
                        definition.position(),
                        "window \"" + window.name() + "\" is already defined");
            }
        }
    }

    static Expression bindWindowCall(
            Scope scope, FunctionCall syntax, List<Expression> arguments, WindowDefinition over) {
        scope.clause().checkWindowAllowed();
        CallOptions options = syntax.options();
        if (options.isDistinct() || !options.orderBy().isEmpty()) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "DISTINCT, ORDER BY and WITHIN GROUP are not implemented for window functions");

        } else if (options.filter() != null
                && FunctionRegistry.findKind(syntax.name()).orElseThrow() == FunctionKind.WINDOW) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED, "FILTER is not implemented for non-aggregate window functions");
        }
        ExpressionBinder.rejectSetFunctions(scope, arguments, "window function calls");
        Call call = CallBinder.selectImplementation(CallBinder.inferParameterTypes(
                scope, FunctionRegistry.resolveWindowFunction(syntax.name(), arguments)));

        WindowDefinition definition = resolveBase(scope, over);
        Scope definitionScope = scope.withClause(Clause.WINDOW_DEFINITION);
        List<Expression> partitionBy = definition.partitionBy().stream()
                .map(key -> shareKey(definitionScope, CallBinder.bindKey(definitionScope, key)))
                .toList();
        List<SortExpression> orderBy = CallBinder.bindSortItems(definitionScope, definition.orderBy()).stream()
                .map(key -> key.withValue(shareKey(definitionScope, key.value())))
                .toList();
        PendingFrame frame = definition.frame() == null ? DEFAULT_FRAME : bindFrame(scope, definition.frame(), orderBy);
        PendingWindow window = new PendingWindow(
                call,
                CallBinder.bindFilter(definitionScope, options),
                options.ignoresNulls(),
                partitionBy,
                orderBy,
                frame);
        Placeholders placeholders = scope.state().getPlaceholders();
        if (scope.calls().containsWindow(placeholders.getReferencedColumns(window.listInputs()))) {
            throw new NyalaException(SqlState.WINDOWING_ERROR, "window function calls cannot be nested");
        }
        return scope.calls().addWindow(window, scope.allocateColumn(syntax.name(), call.type()), placeholders);
    }

    /** As in PostgreSQL, volatile keys that are written identically have one value per row in all windows and frames. */
    private static Expression shareKey(Scope scope, Expression key) {
        Placeholders placeholders = scope.state().getPlaceholders();
        return FunctionRegistry.isVolatile(key)
                        || !placeholders.listPending(List.of(key)).isEmpty()
                ? scope.calls()
                        .shareWindowKey(
                                placeholders.getCanonicalForm(key), () -> ExpressionBinder.shareOperand(scope, key))
                : key;
    }

    /** Returns definition with the clauses of the window that it names. */
    private static WindowDefinition resolveBase(Scope scope, WindowDefinition definition) {
        String name = definition.baseName();
        if (name == null) {
            return definition;
        }
        int position = definition.position();
        WindowDefinition base = scope.calls().getNamedWindows().get(name);
        if (base == null) {
            throw createError(SqlState.UNDEFINED_OBJECT, position, "window \"" + name + "\" does not exist");
        } else if (definition.isReference()) {
            return base;
        } else if (!definition.partitionBy().isEmpty()) {
            throw createError(
                    SqlState.WINDOWING_ERROR,
                    position,
                    "cannot override PARTITION BY clause of window \"" + name + "\"");
        } else if (!definition.orderBy().isEmpty() && !base.orderBy().isEmpty()) {
            throw createError(
                    SqlState.WINDOWING_ERROR, position, "cannot override ORDER BY clause of window \"" + name + "\"");
        } else if (base.frame() != null) {
            throw createError(
                    SqlState.WINDOWING_ERROR,
                    position,
                    "cannot copy window \"" + name + "\" because it has a frame clause");
        }
        List<SortItem> orderBy = definition.orderBy().isEmpty() ? base.orderBy() : definition.orderBy();
        return new WindowDefinition(null, false, base.partitionBy(), orderBy, definition.frame(), position);
    }

    private static PendingFrame bindFrame(Scope scope, WindowDefinition.Frame frame, List<SortExpression> orderBy) {
        FrameUnit unit = frame.unit();
        Exclusion exclusion = frame.exclusion();
        boolean hasOffset = frame.start().offset() != null || frame.end().offset() != null;
        if (unit == FrameUnit.GROUPS && orderBy.isEmpty()) {
            throw new NyalaException(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
        }
        if (unit != FrameUnit.RANGE || !hasOffset) {
            return new PendingFrame(
                    unit, bindCountBound(scope, frame.start()), bindCountBound(scope, frame.end()), exclusion, null);
        }
        if (orderBy.size() != 1) {
            throw new NyalaException(
                    SqlState.WINDOWING_ERROR,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
        }
        Expression key = widenRangeKey(orderBy.getFirst().value());
        boolean isDescending = orderBy.getFirst().isDescending();
        List<Expression> values = TypeCoercion.coerceToCommonType(
                "RANGE",
                List.of(
                        key,
                        moveKey(scope, key, frame.start(), isDescending, true),
                        moveKey(scope, key, frame.end(), isDescending, false)));
        return new PendingFrame(
                unit,
                createBound(frame.start(), values.get(1)),
                createBound(frame.end(), values.get(2)),
                exclusion,
                values.get(0));
    }

    private static PendingBound bindCountBound(Scope scope, WindowDefinition.Bound bound) {
        SqlExpression offset = bound.offset();
        return createBound(bound, offset == null ? null : evaluateOffset(scope, offset, DataType.BIGINT));
    }

    private static PendingBound createBound(WindowDefinition.Bound bound, @Nullable Expression value) {
        return new PendingBound(bound.kind(), bound.offset() == null ? null : value);
    }

    /** Converts key to a type in which adding an offset neither overflows early nor wraps around midnight. */
    private static Expression widenRangeKey(Expression key) {
        DataType type = switch (key.type().kind()) {
            case SMALLINT, INTEGER -> DataType.BIGINT;
            case REAL -> DataType.DOUBLE;
            case DATE -> DataType.TIMESTAMP;
            case TIME -> DataType.INTERVAL;
            case BIGINT, DOUBLE, NUMERIC, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> key.type();
            default ->
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "RANGE with offset PRECEDING/FOLLOWING is not supported for column type " + key.type());
        };
        return TypeCoercion.coerceExpression(key, type, CoercionContext.EXPLICIT);
    }

    /** Returns the key value at bound, or key itself if bound has no offset. */
    private static Expression moveKey(
            Scope scope, Expression key, WindowDefinition.Bound bound, boolean isDescending, boolean isStart) {
        if (bound.offset() == null) {
            return key;
        }
        DataType offsetType = switch (key.type().kind()) {
            case BIGINT, DOUBLE, NUMERIC -> TypeResolver.removeModifiers(key.type());
            default -> DataType.INTERVAL;
        };
        boolean isSubtracted = (bound.kind() == BoundKind.PRECEDING) != isDescending;
        Literal offset = evaluateOffset(scope, bound.offset(), offsetType);
        Expression movedKey = FunctionRegistry.resolveOperator(isSubtracted ? "-" : "+", List.of(key, offset));
        if (!(offset.value() instanceof Double distance && distance.isInfinite())) {
            return movedKey;
        }
        // The difference of two infinities is NaN. As in PostgreSQL, such a bound admits every number.
        Expression isUndefined = TypeCoercion.buildComparison(
                ComparisonOperator.EQUAL, key, new Literal(isSubtracted ? distance : -distance, DataType.DOUBLE));
        Literal extreme = new Literal(isStart == isDescending ? distance : -distance, DataType.DOUBLE);
        return new Expression.Case(List.of(isUndefined), List.of(extreme), movedKey, DataType.DOUBLE);
    }

    private static Literal evaluateOffset(Scope scope, SqlExpression syntax, DataType type) {
        Expression offset = bindExpression(scope.withClause(Clause.CONSTANT), syntax);
        if (!TypeCoercion.canCoerce(offset.type(), type, CoercionContext.IMPLICIT)) {
            throw createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    syntax.position(),
                    "frame offset must be of type " + type + ", not " + offset.type());
        }
        offset = scope.coerceExpression(offset, type, CoercionContext.IMPLICIT);
        Object value = scope.evaluateConstant(offset, syntax.position(), "frame offset");
        if (value == null && scope.hasValue(offset)) {
            throw createError(SqlState.NULL_VALUE_NOT_ALLOWED, syntax.position(), "frame offset must not be null");
        }
        if ((value instanceof Number number && !(number.doubleValue() >= 0))
                || (value instanceof Interval interval && interval.compareTo(new Interval(0, 0, 0)) < 0)) {
            throw createError(
                    SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                    syntax.position(),
                    "frame offset must not be negative");
        }
        return new Literal(value, type);
    }
}
