package io.nyala.testing.sql.random;

/** The text of an expression with its type. */
record TypedSql(String text, ValueType type) {}
