package io.nyala.analyzer.expression;

import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.Namespace.NamedItem;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SourceMap;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.ColumnReference;
import io.nyala.parser.ast.SqlExpression.Star;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves column references and asterisks, from the innermost query level outward. */
public final class NameBinder {
    private static final int MAX_QUALIFIER_LENGTH = 3;

    private NameBinder() {}

    /** Returns a column, or else the whole row of the relation with that name. */
    public static Field resolveReference(Scope scope, ColumnReference reference) {
        Field field = findReferencedField(scope, reference);
        SourceMap sourceMap = scope.findSourceMap();
        if (sourceMap != null) {
            sourceMap.columns.put(reference, field);
        }
        return field;
    }

    public static boolean selectsField(Scope scope, ColumnReference reference) {
        return Errors.runAtPosition(reference.position(), () -> countColumnParts(scope, reference.parts()))
                < reference.parts().size();
    }

    /** Whether the qualifier of star names no relation, but a struct. */
    public static boolean expandsStruct(Scope scope, Star star) {
        List<String> parts = new ArrayList<>(star.qualifier());
        parts.add("*");
        return star.excludedColumns().isEmpty()
                && !star.qualifier().isEmpty()
                && findItem(scope, star.qualifier()) == null
                && selectsField(scope, new ColumnReference(parts, star.position()));
    }

    /** Returns how many leading parts of a dotted name identify a column. The others select fields of a struct. */
    static int countColumnParts(Scope scope, List<String> parts) {
        for (int count = Math.min(parts.size(), MAX_QUALIFIER_LENGTH + 1); count > 1; count--) {
            NamedItem item = findItem(scope, parts.subList(0, count - 1));
            Field field = item == null ? null : Namespace.findField(item.fields(), parts.get(count - 1));
            if (field != null && (count == parts.size() || field.value().type().isNested())) {
                return count;
            }
        }
        if (parts.size() == 1) {
            return 1;
        }
        Field field = findUnqualifiedField(scope, parts.getFirst());
        NamedItem item = findItem(scope, parts.subList(0, 1));
        field = field == null && item != null && item.isScalar()
                ? item.rowFields().getFirst()
                : field;
        return field != null && field.value().type().isNested() ? 1 : parts.size();
    }

    public static List<Field> expandStar(Scope scope, Star star) {
        List<Field> allFields = listStarFields(scope, star);
        List<Field> fields = new ArrayList<>(allFields);
        for (ColumnReference reference : star.excludedColumns()) {
            List<Field> excludedFields =
                    Errors.runAtPosition(reference.position(), () -> findExcludedFields(scope, allFields, reference));
            // A view needs the column whenever its text is analyzed.
            excludedFields.forEach(scope::recordDependency);
            fields.removeAll(excludedFields);
        }
        if (fields.isEmpty() && !allFields.isEmpty()) {
            throw createError(SqlState.SYNTAX_ERROR, star.position(), "EXCLUDE removes every column of *");
        }
        SourceMap sourceMap = scope.findSourceMap();
        if (sourceMap != null) {
            sourceMap.recordStar(star, fields, scope.namespace());
        }
        return fields;
    }

    private static Field findReferencedField(Scope scope, ColumnReference reference) {
        List<String> parts = reference.parts();
        String name = parts.getLast();
        if (parts.size() > 1) {
            NamedItem item = resolveItem(scope, parts.subList(0, parts.size() - 1));
            Field field = Namespace.findField(item.fields(), name);
            if (field == null) {
                throw createUndefinedColumnError(scope, String.join(".", parts), name);
            }
            return field;
        }
        Field field = findUnqualifiedField(scope, name);
        if (field != null) {
            return field;
        }
        if (findItem(scope, parts) == null) {
            throw createUndefinedColumnError(scope, "\"" + name + "\"", name);
        }
        return new Field(name, bindWholeRow(scope, parts), null);
    }

    private static @Nullable Field findUnqualifiedField(Scope scope, String name) {
        for (Scope level = scope; level != null; level = level.parent()) {
            Field field = Namespace.findField(level.namespace().fields(), name);
            if (field != null) {
                return field;
            }
        }
        return null;
    }

    /** An unqualified name excludes the columns of that name from all relations. */
    private static List<Field> findExcludedFields(Scope scope, List<Field> fields, ColumnReference reference) {
        String name = reference.parts().getLast();
        Field qualifiedField = reference.parts().size() > 1 ? findReferencedField(scope, reference) : null;
        List<Field> matches = fields.stream()
                .filter(field ->
                        qualifiedField == null ? field.name().equals(name) : field.isSameColumn(qualifiedField))
                .toList();
        if (matches.isEmpty()) {
            throw createUndefinedColumnError(scope, "\"" + String.join(".", reference.parts()) + "\" in EXCLUDE", name);
        }
        return matches;
    }

    private static List<Field> listStarFields(Scope scope, Star star) {
        if (!star.qualifier().isEmpty()) {
            return Errors.runAtPosition(
                    star.position(),
                    () -> Namespace.removeHidden(
                            resolveItem(scope, star.qualifier()).fields()));
        }
        if (scope.namespace().items().isEmpty() && scope.namespace().fields().isEmpty()) {
            throw createError(SqlState.SYNTAX_ERROR, star.position(), "SELECT * with no tables specified is not valid");
        }
        return Namespace.removeHidden(scope.namespace().fields());
    }

    static Expression bindWholeRow(Scope scope, Star star) {
        SourceMap sourceMap = scope.findSourceMap();
        if (sourceMap != null) {
            sourceMap.rowStars.add(star);
        }
        return bindWholeRow(scope, star.qualifier());
    }

    /** Returns the FROM item whose whole row syntax names directly, as p and p.* do. */
    static @Nullable NamedItem findWholeRowItem(Scope scope, SqlExpression syntax) {
        return switch (syntax) {
            case Star star -> findItem(scope, star.qualifier());
            case ColumnReference reference
            when reference.parts().size() == 1
                    && findUnqualifiedField(scope, reference.parts().getFirst()) == null ->
                findItem(scope, reference.parts());
            default -> null;
        };
    }

    private static Expression bindWholeRow(Scope scope, List<String> qualifier) {
        NamedItem item = resolveItem(scope, qualifier);
        if (item.isScalar()) {
            return item.rowFields().getFirst().value();
        }
        SourceMap sourceMap = scope.findSourceMap();
        if (sourceMap != null) {
            sourceMap.wholeRows.add(item.rowFields());
        }
        Expression row = FunctionRegistry.buildNamedRow(
                item.rowFields().stream().map(Field::name).toList(),
                item.rowFields().stream().map(scope::useField).toList());
        scope.state().getRelationRows().addRowType(row.type(), item.rowFields());
        if (item.isPresent() == null) {
            scope.state().requestRowMarkers();
        }
        return item.isPresent() instanceof Column marker
                ? new Case(List.of(marker), List.of(row), new Literal(null, row.type()), row.type())
                : row;
    }

    private static NamedItem resolveItem(Scope scope, List<String> qualifier) {
        if (qualifier.size() > MAX_QUALIFIER_LENGTH) {
            throw new NyalaException(
                    SqlState.SYNTAX_ERROR,
                    "improper qualified name (too many dotted names): " + String.join(".", qualifier));
        }
        NamedItem item = findItem(scope, qualifier);
        if (item == null) {
            String name = qualifier.getLast();
            List<String> itemNames =
                    listItems(scope).stream().map(NamedItem::name).toList();
            throw new NyalaException(SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + name + "\"")
                    .withHint(Errors.suggestName("table", name, itemNames));
        }
        return item;
    }

    private static @Nullable NamedItem findItem(Scope scope, List<String> qualifier) {
        for (Scope level = scope; level != null; level = level.parent()) {
            NamedItem item = level.namespace().findItem(qualifier);
            if (item != null) {
                return item;
            }
        }
        return null;
    }

    private static List<NamedItem> listItems(Scope scope) {
        List<NamedItem> items = new ArrayList<>();
        for (Scope level = scope; level != null; level = level.parent()) {
            items.addAll(level.namespace().items());
        }
        return items;
    }

    private static NyalaException createUndefinedColumnError(Scope scope, String displayName, String name) {
        List<String> names = listItems(scope).stream()
                .flatMap(item -> item.fields().stream())
                .map(Field::name)
                .toList();
        return new NyalaException(SqlState.UNDEFINED_COLUMN, "column " + displayName + " does not exist")
                .withHint(Errors.suggestName("column", name, names));
    }
}
