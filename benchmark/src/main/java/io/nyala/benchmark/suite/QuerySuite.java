package io.nyala.benchmark.suite;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tables, data and queries of one benchmark at one data size. */
public interface QuerySuite {
    /** @param type a type name that Nyala, DuckDB and Trino all accept */
    record ColumnDefinition(String name, String type) {}

    sealed interface RowSource {}

    /** Returns a DuckDB script whose last statement inserts one of partCount equal parts of a table into part_rows. */
    non-sealed interface RowScript extends RowSource {
        String formatScript(int partIndex, int partCount);
    }

    /** Generates the rows of one of partCount equal parts of a table, as text with null for NULL. */
    non-sealed interface RowGenerator extends RowSource {
        Stream<List<String>> generateRows(int partIndex, int partCount);
    }

    record TableDefinition(String name, List<ColumnDefinition> columns, int fileCount, RowSource source) {
        public TableDefinition(String name, List<ColumnDefinition> columns, int fileCount, RowGenerator generator) {
            this(name, columns, fileCount, (RowSource) generator);
        }

        public String formatColumns() {
            return columns.stream()
                    .map(column -> column.name() + " " + column.type())
                    .collect(Collectors.joining(", "));
        }
    }

    /** Returns a name that identifies the data, for the schema and the data directory. */
    String getName();

    List<TableDefinition> listTables();

    /** Returns texts that mean the same in Nyala, DuckDB and Trino, by query name in benchmark order. */
    Map<String, String> readQueries();

    /** Returns the options of DuckDB's COPY statement that decide the layout of the Parquet files. */
    default String formatFileOptions() {
        return "COMPRESSION snappy, ROW_GROUP_SIZE 245760";
    }

    static String formatName(String benchmark, double scaleFactor) {
        return benchmark + "_sf"
                + BigDecimal.valueOf(scaleFactor)
                        .stripTrailingZeros()
                        .toPlainString()
                        .replace('.', '_');
    }

    static String readResource(String path) {
        try (InputStream input = requireNonNull(QuerySuite.class.getResourceAsStream(path), path)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
