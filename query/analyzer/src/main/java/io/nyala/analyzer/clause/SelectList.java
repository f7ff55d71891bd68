package io.nyala.analyzer.clause;

import static io.nyala.analyzer.expression.ExpressionBinder.bindExpression;
import static io.nyala.analyzer.scope.Errors.createError;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import io.nyala.analyzer.context.AnalyzerLimits;
import io.nyala.analyzer.expression.CallBinder;
import io.nyala.analyzer.expression.ColumnNames;
import io.nyala.analyzer.expression.ExpressionBinder;
import io.nyala.analyzer.expression.NameBinder;
import io.nyala.analyzer.scope.ColumnOrigin;
import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.QueryPlan.OutputColumn;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SourceMap;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.Query.SelectItem;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.ColumnReference;
import io.nyala.parser.ast.SqlExpression.Constant;
import io.nyala.parser.ast.SqlExpression.FieldAccess;
import io.nyala.parser.ast.SqlExpression.Star;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values that a SELECT computes: its outputs, followed by the hidden values that only sorting needs. */
public final class SelectList {
    private record Target(
            String name, Expression value, @Nullable ColumnOrigin origin, boolean isComputed, int position) {}

    private final Scope scope;
    private final List<Target> targets = new ArrayList<>();
    private final Map<Integer, Expression> keyValues = new HashMap<>();
    private final int outputCount;

    public SelectList(Scope scope, List<SelectItem> items) {
        this.scope = scope;
        items.forEach(this::addItem);
        outputCount = targets.size();
    }

    private void addItem(SelectItem item) {
        SqlExpression syntax = item.expression();
        int position = syntax.position();
        switch (syntax) {
            case Star star
            when NameBinder.expandsStruct(scope, star) ->
                ExpressionBinder.bindRecordFields(
                                scope, new FieldAccess(new ColumnReference(star.qualifier(), position), null, position))
                        .forEach(field -> addField(field.name(), field, position));
            case Star star ->
                NameBinder.expandStar(scope, star).forEach(field -> addField(field.name(), field, position));
            case FieldAccess access
            when access.fieldName() == null ->
                ExpressionBinder.bindRecordFields(scope, access)
                        .forEach(field -> addField(field.name(), field, position));
            case ColumnReference reference
            when !NameBinder.selectsField(scope, reference) -> {
                Field field = Errors.runAtPosition(position, () -> NameBinder.resolveReference(scope, reference));
                addField(requireNonNullElse(item.alias(), field.name()), field, position);
            }
            default -> {
                Expression value = bindExpression(scope, syntax);
                String name = item.alias() != null ? item.alias() : ColumnNames.deriveName(syntax, value);
                SourceMap sourceMap = scope.findSourceMap();
                if (sourceMap != null && item.alias() == null) {
                    sourceMap.derivedNames.put(item.endPosition(), name);
                }
                addField(name, new Field(name, value, null), position);
            }
        }
    }

    private void addField(String name, Field field, int position) {
        if (targets.size() >= AnalyzerLimits.MAX_RESULT_COLUMNS) {
            throw createError(
                    SqlState.TOO_MANY_COLUMNS,
                    position,
                    "target lists can have at most " + AnalyzerLimits.MAX_RESULT_COLUMNS + " entries");
        }
        targets.add(new Target(name, scope.useField(field), field.origin(), field.isComputed(), position));
    }

    int getOutputCount() {
        return outputCount;
    }

    /** Returns the outputs that no input column hides, and that have the same value when evaluated again. */
    public List<Field> listAliases() {
        Set<String> inputNames =
                scope.namespace().fields().stream().map(Field::name).collect(Collectors.toSet());
        return targets.subList(0, outputCount).stream()
                .filter(target -> !inputNames.contains(target.name())
                        && !FunctionRegistry.isVolatile(target.value())
                        && !scope.state().getPlaceholders().containsSetFunction(List.of(target.value())))
                .map(target -> new Field(target.name(), target.value(), null))
                .toList();
    }

    /** Returns the indexes of the outputs that use an input column, and neither an aggregate nor a window function. */
    List<Integer> listUnaggregatedOutputs() {
        Set<Column> inputColumns = scope.namespace().getColumns();
        return IntStream.range(0, outputCount)
                .filter(index -> {
                    Expression value = targets.get(index).value();
                    Set<Column> columns = scope.state().getPlaceholders().getReferencedColumns(List.of(value));
                    return (!Collections.disjoint(columns, inputColumns) || FunctionRegistry.isVolatile(value))
                            && !scope.calls().containsAggregate(columns)
                            && !scope.calls().containsWindow(columns);
                })
                .boxed()
                .toList();
    }

    /** Returns the value at index as a grouping or sort key, which gives it a type if it has none. */
    Expression getKey(int index) {
        Target target = targets.get(index);
        Expression key = scope.resolveUnknown(target.value());
        TypeResolver.checkComparable(key);
        targets.set(index, new Target(target.name(), key, target.origin(), target.isComputed(), target.position()));
        return key;
    }

    /** Returns the index of an ORDER BY or DISTINCT ON entry: an output's name or number, or else an expression. */
    int resolveSortTarget(SqlExpression syntax, String clauseName) {
        int index = findOutput(syntax, clauseName);
        if (index < 0) {
            index = addHiddenValue(CallBinder.bindKey(scope, syntax), syntax.position());
        }
        getKey(index);
        return index;
    }

    /** Returns the index of the output that syntax names or numbers, or -1. */
    int findOutput(SqlExpression syntax, String clauseName) {
        if (syntax instanceof Constant constant) {
            return resolveOrdinal(constant, clauseName);
        }
        if (!(syntax instanceof ColumnReference reference) || reference.parts().size() > 1) {
            return -1;
        }
        String name = reference.parts().getFirst();
        int matchIndex = -1;
        for (int index = 0; index < outputCount; index++) {
            if (!targets.get(index).name().equals(name)) {
                continue;
            }
            if (matchIndex < 0) {
                matchIndex = index;
            } else if (!targets.get(index)
                    .value()
                    .equals(targets.get(matchIndex).value())) {
                throw createError(
                        SqlState.AMBIGUOUS_COLUMN, syntax.position(), clauseName + " \"" + name + "\" is ambiguous");
            }
        }
        return matchIndex;
    }

    private int resolveOrdinal(Constant constant, String clauseName) {
        if (!(bindExpression(scope, constant) instanceof Literal literal && literal.value() instanceof Long number)) {
            throw createError(SqlState.SYNTAX_ERROR, constant.position(), "non-integer constant in " + clauseName);
        }
        if (number < 1 || number > outputCount) {
            throw createError(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    constant.position(),
                    clauseName + " position " + number + " is not in select list");
        }
        return number.intValue() - 1;
    }

    /** Returns the index of the first value that is written like value, or -1. */
    int findValue(Expression value) {
        Placeholders placeholders = scope.state().getPlaceholders();
        Expression canonicalValue = placeholders.getCanonicalForm(value);
        for (int index = 0; index < targets.size(); index++) {
            if (placeholders.getCanonicalForm(targets.get(index).value()).equals(canonicalValue)) {
                return index;
            }
        }
        return -1;
    }

    private int addHiddenValue(Expression value, int position) {
        int index = findValue(value);
        if (index >= 0) {
            return index;
        }
        addField("sort_key", new Field("sort_key", value, null), position);
        return targets.size() - 1;
    }

    public String getName(int index) {
        return targets.get(index).name();
    }

    /** Returns all values, hidden ones included, after rewriter. An untyped one becomes text. */
    public List<Expression> rewriteValues(UnaryOperator<Expression> rewriter) {
        return IntStream.range(0, targets.size())
                .mapToObj(index -> {
                    Target target = targets.get(index);
                    Expression value =
                            requireNonNullElseGet(keyValues.get(index), () -> rewriteTarget(target, rewriter));
                    return target.isComputed() ? ExpressionBinder.markComputed(value) : value;
                })
                .toList();
    }

    private Expression rewriteTarget(Target target, UnaryOperator<Expression> rewriter) {
        return target.value().type().kind() == TypeKind.UNKNOWN
                ? scope.state().getParameters().getTextOutput(target.value())
                : Errors.runAtPosition(target.position(), () -> rewriter.apply(target.value()));
    }

    /** Makes rewriteValues return value, which is in terms of the aggregation's outputs, at index. */
    void setKeyValue(int index, Expression value) {
        keyValues.put(index, value);
    }

    /** @param columns the column of each value */
    public List<OutputColumn> describeOutputs(List<Column> columns) {
        List<OutputColumn> outputs = new ArrayList<>();
        for (Target target : targets.subList(0, outputCount)) {
            boolean isUntyped = target.value().type().kind() == TypeKind.UNKNOWN;
            outputs.add(new OutputColumn(
                    target.name(), columns.get(outputs.size()), target.origin(), isUntyped ? target.value() : null));
        }
        return outputs;
    }
}
