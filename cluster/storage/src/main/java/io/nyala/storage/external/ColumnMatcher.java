package io.nyala.storage.external;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Column;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileSchema;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Pairs the columns of a file with those of a table by name: exactly if possible, and otherwise by normalizeName. */
public final class ColumnMatcher {
    private ColumnMatcher() {}

    /** Returns name in lower case, with an underscore for each inner space: the name of an inferred column. */
    public static String normalizeName(String name) {
        return name.strip().toLowerCase(Locale.ROOT).replace(' ', '_');
    }

    /** Returns, in the order of columns, the index in names of each column that has a match. */
    public static Map<Column, Integer> matchNames(List<String> names, List<Column> columns) {
        Map<Column, Integer> indexes = new LinkedHashMap<>();
        for (Column column : columns) {
            boolean hasExactMatch = names.contains(column.name());
            List<Integer> matches = IntStream.range(0, names.size())
                    .filter(index -> hasExactMatch
                            ? names.get(index).equals(column.name())
                            : isLooseMatch(names.get(index), column, columns))
                    .boxed()
                    .toList();
            if (matches.size() > 1 || !Collections.disjoint(indexes.values(), matches)) {
                throw new NyalaException(
                        SqlState.AMBIGUOUS_COLUMN, "the match for column \"" + column.name() + "\" is ambiguous");
            } else if (!matches.isEmpty()) {
                indexes.put(column, matches.getFirst());
            }
        }
        return indexes;
    }

    /** Throws if nothing matches, or if a match is nested. A file's other columns are left out. */
    public static Map<Column, FileColumn.Supported> matchColumns(FileSchema schema, List<Column> columns) {
        List<String> names = schema.columns().stream().map(FileColumn::name).toList();
        Map<Column, FileColumn.Supported> matches = new LinkedHashMap<>();
        matchNames(names, columns)
                .forEach((column, index) ->
                        matches.put(column, requireSupported(schema.columns().get(index))));
        if (matches.isEmpty()) {
            throw new NyalaException(SqlState.UNDEFINED_COLUMN, "none of its columns " + names + " is in the table");
        }
        return matches;
    }

    public static FileColumn.Supported requireSupported(FileColumn column) {
        return switch (column) {
            case FileColumn.Supported supported -> supported;
            case FileColumn.Unsupported(String name, String description) ->
                throw new NyalaException(
                                SqlState.FEATURE_NOT_SUPPORTED,
                                "column \"" + name + "\" is " + description + ", which is not supported")
                        .withHint("A table without this column can load the rest of the file.");
        };
    }

    private static boolean isLooseMatch(String name, Column column, List<Column> columns) {
        return normalizeName(name).equals(normalizeName(column.name()))
                && columns.stream().noneMatch(other -> other.name().equals(name));
    }
}
