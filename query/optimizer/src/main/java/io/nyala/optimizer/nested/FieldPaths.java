package io.nyala.optimizer.nested;

import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.Plans;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds and rewrites field paths. A field path is a column under one or more calls of $field. */
final class FieldPaths {
    private static final String FIELD_FUNCTION = "$field";
    /** These return elements of their first argument unchanged, so a field may be selected before them. */
    private static final Set<String> ELEMENT_FUNCTIONS = Set.of("$subscript", "$map_value", "$slice", "map_values");
    /** These do not look at the elements or values of their first argument. */
    private static final Set<String> SHAPE_FUNCTIONS = Set.of("cardinality", "array_length", "array_upper", "map_keys");

    private FieldPaths() {}

    /** Returns the column of a field path, or expression itself if it is a column. */
    static @Nullable Column findRoot(Expression expression) {
        if (expression instanceof Call call
                && call.name().equals(FIELD_FUNCTION)
                && call.arguments().getFirst().type().findInnerStruct() != null) {
            return findRoot(call.arguments().getFirst());
        }
        return expression instanceof Column column ? column : null;
    }

    static List<String> listFieldNames(Expression path) {
        if (!(path instanceof Call call)) {
            return List.of();
        }
        Expression container = call.arguments().getFirst();
        String name = requireNonNull(container.type().findInnerStruct()).getFieldName(getFieldIndex(call));
        return Plans.concatenate(listFieldNames(container), List.of(name));
    }

    /** Selects the fields of path from newRoot, which has the type of the old root or is an array of that. */
    static Expression replaceRoot(Expression path, Expression newRoot) {
        return path instanceof Call call
                ? selectField(replaceRoot(call.arguments().getFirst(), newRoot), getFieldIndex(call))
                : newRoot;
    }

    /** Selects fields before elements, as in (stops.code)[1] for (stops[1]).code, so that paths become longer. */
    static Expression extendPaths(Expression expression) {
        return Expressions.rewriteBottomUp(expression, node -> {
            if (node instanceof Call call && call.name().equals(FIELD_FUNCTION)) {
                return selectField(call.arguments().getFirst(), getFieldIndex(call));
            } else if (node instanceof Call call && SHAPE_FUNCTIONS.contains(call.name())) {
                return replaceFirstArgument(
                        call, selectFirstLeaf(call.arguments().getFirst()), call.type());
            }
            return node;
        });
    }

    /** Returns an array or map with the shape of container, and the first field in place of each struct. */
    static Expression selectFirstLeaf(Expression container) {
        return container.type().findInnerStruct() == null ? container : selectFirstLeaf(selectField(container, 0));
    }

    /** Adds the longest field paths in expression to paths. */
    static void collectPaths(Expression expression, Set<Expression> paths) {
        Column root = findRoot(expression);
        if (root == null) {
            expression.getChildren().forEach(child -> collectPaths(child, paths));
        } else if (expression instanceof Call) {
            paths.add(expression);
        }
    }

    static Expression replacePaths(Expression expression, Map<Expression, Column> columnsByPath) {
        Column column = findRoot(expression) == null ? null : columnsByPath.get(expression);
        return column != null
                ? column
                : expression.withChildren(
                        Plans.mapList(expression.getChildren(), child -> replacePaths(child, columnsByPath)));
    }

    private static Expression selectField(Expression container, int fieldIndex) {
        if (container instanceof Call call
                && ELEMENT_FUNCTIONS.contains(call.name())
                && call.type().findInnerStruct() != null) {
            return replaceFirstArgument(
                    call,
                    selectField(call.arguments().getFirst(), fieldIndex),
                    call.type().selectFieldType(fieldIndex));
        }
        return FunctionRegistry.buildFieldAccess(container, fieldIndex);
    }

    private static Call replaceFirstArgument(Call call, Expression argument, DataType resultType) {
        List<Expression> arguments = new ArrayList<>(call.arguments());
        arguments.set(0, argument);
        return new Call(call.name(), arguments, resultType);
    }

    private static int getFieldIndex(Call call) {
        return ((Long) requireNonNull(((Literal) call.arguments().getLast()).value())).intValue();
    }
}
