package io.nyala.benchmark.tpc;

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

/** The tables, data and queries of one TPC benchmark at one scale factor. */
public interface TpcSuite {
    /** @param type a type name that Nyala, DuckDB and Trino all accept */
    record ColumnDefinition(String name, String type) {}

    /** Generates the rows of one of partCount equal parts of a table, as text with null for NULL. */
    interface RowGenerator {
        Stream<List<String>> generateRows(int partIndex, int partCount);
    }

    record TableDefinition(String name, List<ColumnDefinition> columns, int fileCount, RowGenerator generator) {
        public String formatColumns() {
            return columns.stream()
                    .map(column -> column.name() + " " + column.type())
                    .collect(Collectors.joining(", "));
        }
    }

    /** Returns a name that includes the scale factor, for the schema and the data directory. */
    String getName();

    List<TableDefinition> listTables();

    /** Returns texts that mean the same in Nyala, DuckDB and Trino, by query name in benchmark order. */
    Map<String, String> readQueries();

    static String formatName(String benchmark, double scaleFactor) {
        return benchmark + "_sf"
                + BigDecimal.valueOf(scaleFactor)
                        .stripTrailingZeros()
                        .toPlainString()
                        .replace('.', '_');
    }

    static String readResource(String path) {
        try (InputStream input = requireNonNull(TpcSuite.class.getResourceAsStream(path), path)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
