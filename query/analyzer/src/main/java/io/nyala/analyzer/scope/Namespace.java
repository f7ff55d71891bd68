package io.nyala.analyzer.scope;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names that one FROM clause, or a part of it, provides.
 *
 * @param items the relations that a qualified name can refer to
 * @param fields what an unqualified name can refer to, in the order of an asterisk
 */
public record Namespace(List<NamedItem> items, List<Field> fields) {
    public static final Namespace EMPTY = new Namespace(List.of(), List.of());

    /**
     * @param value a column, or an expression of columns for the merged column of a USING join
     * @param isHidden whether only its name selects the field
     * @param isComputed whether this is a merged column of USING whose type modifiers only one input has declared. Its
     *     value stays that input's column, so that the two match as keys, and is marked only as an output of a query
     */
    public record Field(
            String name, Expression value, @Nullable ColumnOrigin origin, boolean isHidden, boolean isComputed) {
        public Field(String name, Expression value, @Nullable ColumnOrigin origin) {
            this(name, value, origin, false, false);
        }

        public Field withComputed(boolean newIsComputed) {
            return new Field(name, value, origin, isHidden, newIsComputed);
        }

        /** Whether both are one field, or a merged column of USING and the input column that is its value. */
        public boolean isSameColumn(Field other) {
            return withComputed(other.isComputed).equals(other);
        }
    }

    public static List<Field> removeHidden(List<Field> fields) {
        return fields.stream().filter(field -> !field.isHidden).toList();
    }

    /**
     * @param schemaName null unless the item is a table or view without an alias
     * @param rowFields the fields of the whole row: for a table or view, all its columns under their current names
     * @param isPresent TRUE, or for the padded side of an outer join a column that is NULL in the padded rows. Null if
     *     the join has no such column; see StatementState.hasRowMarkers
     * @param isScalar whether the item is a function with one output, which is its only row field and which its name
     *     stands for
     */
    public record NamedItem(
            String name,
            @Nullable String schemaName,
            List<Field> fields,
            List<Field> rowFields,
            @Nullable Expression isPresent,
            boolean isScalar) {}

    public static Namespace ofItem(String name, @Nullable String schemaName, List<Field> fields) {
        return ofItem(name, schemaName, fields, fields);
    }

    public static Namespace ofItem(
            String name, @Nullable String schemaName, List<Field> fields, List<Field> rowFields) {
        return new Namespace(List.of(new NamedItem(name, schemaName, fields, rowFields, Literal.TRUE, false)), fields);
    }

    /** Returns this namespace of one item as that of a function with one output. */
    public Namespace markScalar(Field output) {
        return new Namespace(
                List.of(new NamedItem(items.getFirst().name, null, fields, List.of(output), Literal.TRUE, true)),
                fields);
    }

    /** Returns the names of both namespaces. */
    public Namespace concatenate(Namespace other) {
        List<NamedItem> allItems = new ArrayList<>(items);
        allItems.addAll(other.items);
        List<Field> allFields = new ArrayList<>(fields);
        allFields.addAll(other.fields);
        return new Namespace(allItems, allFields);
    }

    /** Throws if the two sides of a join use the same relation name. Tables of different schemas may share one. */
    public void checkNoConflict(Namespace other) {
        for (NamedItem item : other.items) {
            for (NamedItem existing : items) {
                if (item.name.equals(existing.name)
                        && (item.schemaName == null
                                || existing.schemaName == null
                                || item.schemaName.equals(existing.schemaName))) {
                    throw new NyalaException(
                            SqlState.DUPLICATE_ALIAS, "table name \"" + item.name + "\" specified more than once");
                }
            }
        }
    }

    /** Returns this namespace as the padded side of an outer join. An item keeps the marker of an inner outer join. */
    public Namespace withRowMarker(@Nullable Column marker) {
        List<NamedItem> markedItems = items.stream()
                .map(item -> Literal.TRUE.equals(item.isPresent)
                        ? new NamedItem(item.name, item.schemaName, item.fields, item.rowFields, marker, item.isScalar)
                        : item)
                .toList();
        return new Namespace(markedItems, fields);
    }

    /** @param qualifier a relation name, optionally after a schema name */
    public @Nullable NamedItem findItem(List<String> qualifier) {
        String schemaName = qualifier.size() > 1 ? qualifier.get(qualifier.size() - 2) : null;
        NamedItem match = null;
        for (NamedItem item : items) {
            if (item.name.equals(qualifier.getLast()) && (schemaName == null || schemaName.equals(item.schemaName))) {
                if (match != null) {
                    throw new NyalaException(
                            SqlState.AMBIGUOUS_ALIAS, "table reference \"" + item.name + "\" is ambiguous");
                }
                match = item;
            }
        }
        return match;
    }

    public static @Nullable Field findField(List<Field> candidates, String name) {
        Field match = null;
        for (Field field : candidates) {
            if (field.name.equals(name)) {
                if (match != null) {
                    throw new NyalaException(
                            SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
                }
                match = field;
            }
        }
        return match;
    }

    /** Returns every column that a name can reach. */
    public Set<Column> getColumns() {
        Set<Column> columns = new HashSet<>();
        fields.forEach(field -> Expressions.collectColumns(field.value, columns));
        for (NamedItem item : items) {
            item.rowFields.forEach(field -> Expressions.collectColumns(field.value, columns));
            if (item.isPresent instanceof Column marker) {
                columns.add(marker);
            }
        }
        return columns;
    }

    /** Returns the name of column for a message, with its relation's name if it has one. */
    public String describeColumn(Column column) {
        for (NamedItem item : items) {
            for (Field field : item.fields) {
                if (field.value.equals(column)) {
                    return item.name + "." + field.name;
                }
            }
        }
        return column.name();
    }
}
