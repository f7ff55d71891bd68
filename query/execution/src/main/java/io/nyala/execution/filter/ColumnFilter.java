package io.nyala.execution.filter;

import io.nyala.function.expression.Expression.Column;

/** A runtime filter on one of the outputs of a scan. */
public record ColumnFilter(Column column, RuntimeFilter filter) {}
