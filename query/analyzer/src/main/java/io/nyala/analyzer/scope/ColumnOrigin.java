package io.nyala.analyzer.scope;

/** The column of a table or view that a name refers to, directly or through subqueries that pass it on unchanged. */
public record ColumnOrigin(int relationId, int columnId) {}
