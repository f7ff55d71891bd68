package io.nyala.execution.compile;

import io.nyala.execution.filter.FilterProvider;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.vector.type.PhysicalType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the consumer of a plan node needs from it.
 *
 * @param columns the columns that it reads; may include columns that the node does not have
 * @param filters runtime filters that a later operator applies anyway, so that rejected rows need not be produced
 * @param keepsOrder whether a user would notice if generated rows, such as a series, were reordered
 */
record InputRequirements(Set<Column> columns, List<PendingFilter> filters, boolean keepsOrder) {
    /** @param value what filter tests: column, or directly above a table scan also an expression of column */
    record PendingFilter(Column column, Expression value, FilterProvider filter) {
        PendingFilter(Column column, FilterProvider filter) {
            this(column, column, filter);
        }
    }

    static InputRequirements of(Collection<Column> columns, boolean keepsOrder) {
        return new InputRequirements(new HashSet<>(columns), List.of(), keepsOrder);
    }

    InputRequirements addColumns(Collection<Column> moreColumns) {
        Set<Column> allColumns = new HashSet<>(columns);
        allColumns.addAll(moreColumns);
        return new InputRequirements(allColumns, filters, keepsOrder);
    }

    InputRequirements withFilters(List<PendingFilter> newFilters) {
        return new InputRequirements(columns, newFilters, keepsOrder);
    }

    /** Returns the filters on entries of outputs, each moved to the entry of sources at its index if that is a column. */
    List<PendingFilter> translateFilters(List<Column> outputs, List<? extends Expression> sources) {
        List<PendingFilter> translatedFilters = new ArrayList<>();
        for (PendingFilter filter : filters) {
            int index = outputs.indexOf(filter.column());
            if (index >= 0 && sources.get(index) instanceof Column source) {
                translatedFilters.add(
                        source.equals(filter.column()) ? filter : new PendingFilter(source, filter.filter()));
            }
        }
        return translatedFilters;
    }

    /**
     * Like translateFilters, for a projection of a table scan. It also keeps the filters on functions from one 64-bit column to
     * another, such as the date of a timestamp, which are cheap enough to evaluate twice.
     */
    List<PendingFilter> translateScanFilters(List<Column> outputs, List<Expression> sources) {
        List<PendingFilter> translatedFilters = translateFilters(outputs, sources);
        for (PendingFilter filter : filters) {
            int index = outputs.indexOf(filter.column());
            if (index < 0 || sources.get(index) instanceof Column || FunctionRegistry.isVolatile(sources.get(index))) {
                continue;
            }
            List<Column> arguments = List.copyOf(Expressions.getColumns(sources.get(index)));
            if (arguments.size() == 1 && isLong(arguments.getFirst()) && isLong(filter.column())) {
                translatedFilters.add(new PendingFilter(arguments.getFirst(), sources.get(index), filter.filter()));
            }
        }
        return translatedFilters;
    }

    private static boolean isLong(Column column) {
        return column.type().getPhysicalType() == PhysicalType.LONG;
    }
}
