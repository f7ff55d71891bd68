package io.nyala.optimizer.tree;

import io.nyala.function.expression.Expression.Column;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Disjoint sets of columns that hold equal values. */
public final class ColumnEquivalences {
    private final Map<Column, Set<Column>> classesByColumn = new LinkedHashMap<>();

    public void addEquality(Column left, Column right) {
        boolean isLeftKept = getClass(left).size() >= getClass(right).size();
        Column kept = isLeftKept ? left : right;
        Set<Column> keptClass = classesByColumn.computeIfAbsent(kept, _ -> new LinkedHashSet<>(List.of(kept)));
        Set<Column> mergedClass = getClass(isLeftKept ? right : left);
        if (keptClass != mergedClass) {
            keptClass.addAll(mergedClass);
            mergedClass.forEach(column -> classesByColumn.put(column, keptClass));
        }
    }

    /** Returns the columns that equal column, which is one of them. */
    public Set<Column> getClass(Column column) {
        Set<Column> columns = classesByColumn.get(column);
        return columns == null ? Set.of(column) : columns;
    }

    public List<Set<Column>> listClasses() {
        List<Set<Column>> classes = new ArrayList<>();
        classesByColumn.forEach((column, columns) -> {
            if (columns.iterator().next().equals(column)) {
                classes.add(columns);
            }
        });
        return classes;
    }
}
