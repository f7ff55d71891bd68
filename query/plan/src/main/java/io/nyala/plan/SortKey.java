package io.nyala.plan;

import io.nyala.function.expression.Expression.Column;

public record SortKey(Column column, boolean isDescending, boolean isNullsFirst) {}
