package io.nyala.benchmark.parquet;

/** A column whose decoding is timed. Each has a DuckDB expression over the row number i, and a cheap aggregate. */
public enum ColumnCase {
    SORTED_BIGINT("i // 4", "sum(v)"),
    RANDOM_BIGINT("(hash(i) % 20000000)::BIGINT", "sum(v)"),
    NULLABLE_BIGINT("if(hash(i) % 10 = 0, NULL, (hash(i + 1) % 20000000)::BIGINT)", "sum(v)"),
    DECIMAL("((hash(i) % 10000000) / 100)::DECIMAL(12,2)", "sum(v)"),
    DOUBLE("hash(i) / 1e15", "sum(v)"),
    DICTIONARY_INTEGER("(hash(i) % 2500)::INTEGER", "sum(v)"),
    DICTIONARY_TEXT("'depot ' || hash(i) % 40", "sum(strlen(v))"),
    UNIQUE_TEXT("'tracking number ' || hash(i)", "sum(strlen(v))");

    final String expression;
    final String aggregate;

    ColumnCase(String expression, String aggregate) {
        this.expression = expression;
        this.aggregate = aggregate;
    }
}
