package io.nyala.parser.ast;

/** An entry of ORDER BY, with the default position of NULL already applied. */
public record SortItem(SqlExpression expression, boolean isDescending, boolean isNullsFirst) {}
