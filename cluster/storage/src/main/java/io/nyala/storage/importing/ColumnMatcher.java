package io.nyala.storage.importing;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileSchema;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Pairs the columns of a file with those of a table by name: exactly if possible, then by normalizeName, and then also
 * without underscores, so that deviceId matches device_id.
 */
public final class ColumnMatcher {

    private ColumnMatcher() {}

    /** Returns, in the order of columns, the index in names of each column that has a match. */
    public static Map<Column, Integer> matchNames(List<String> names, List<Column> columns) {
        return matchNames(names, Set.of(), columns);
    }

    static Map<Column, Integer> matchNames(List<String> names, Set<String> skippedNames, List<Column> columns) {
        Map<Column, Integer> indexes = new HashMap<>();
        addMatches(names, skippedNames, columns, UnaryOperator.identity(), indexes);
        addMatches(names, skippedNames, columns, Names::normalizeName, indexes);
        addMatches(
                names, skippedNames, columns, name -> Names.normalizeName(name).replace("_", ""), indexes);
        Map<Column, Integer> orderedIndexes = new LinkedHashMap<>();
        columns.stream()
                .filter(indexes::containsKey)
                .forEach(column -> orderedIndexes.put(column, indexes.get(column)));
        return orderedIndexes;
    }

    /** Throws if nothing matches, if a match is unsupported, or if coverage does not allow the file's other columns. */
    public static Map<Column, FileColumn.Supported> matchColumns(
            FileSchema schema, List<Column> columns, ColumnCoverage coverage) {
        List<String> names = schema.columns().stream().map(FileColumn::name).toList();
        Map<Column, FileColumn.Supported> matches = new LinkedHashMap<>();
        Map<Column, Integer> indexes = coverage.matchNames(names, columns);
        indexes.forEach((column, index) ->
                matches.put(column, requireSupported(schema.columns().get(index))));
        if (matches.isEmpty()) {
            throw new NyalaException(SqlState.UNDEFINED_COLUMN, "none of its columns " + names + " is in the table");
        }
        matches.forEach((column, source) -> coverage.checkFields(column.name(), source, column.type()));
        coverage.checkSchema(schema, indexes.values(), columns);
        return matches;
    }

    /** Returns the names of new columns for those in a file. Names that differ only in case keep their spelling. */
    public static List<String> chooseColumnNames(List<String> fileNames) {
        List<String> normalized = fileNames.stream().map(Names::normalizeName).toList();
        List<String> names = new ArrayList<>();
        for (int index = 0; index < fileNames.size(); index++) {
            String name = Collections.frequency(normalized, normalized.get(index)) > 1
                    ? fileNames.get(index)
                    : normalized.get(index);
            if (names.contains(name)) {
                throw new NyalaException(SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" occurs twice");
            }
            names.add(name);
        }
        return names;
    }

    /** Throws if source is marked as jsonb, but may not be in its normal form. */
    public static void checkJsonbWriter(Column column, FileColumn.Supported source, ParquetFooter footer) {
        if (column.type().containsKind(kind -> kind == TypeKind.JSONB)
                && !footer.isWrittenByNyala()
                && source.getType().containsKind(kind -> kind == TypeKind.JSONB)) {
            throw new NyalaException(
                            SqlState.DATATYPE_MISMATCH,
                            "column \"" + source.name() + "\" is marked as jsonb, but another program has rewritten it")
                    .withHint(FileInspector.REWRITE_HINT);
        }
    }

    public static NyalaException addColumnName(String name, NyalaException error) {
        return new NyalaException(error.getSqlState(), "column \"" + name + "\": " + error.getMessage(), error)
                .withHint(error.getHint());
    }

    public static FileColumn.Supported requireSupported(FileColumn column) {
        return switch (column) {
            case FileColumn.Supported supported -> supported;
            case FileColumn.Unsupported(String name, String description) ->
                throw new NyalaException(
                                SqlState.FEATURE_NOT_SUPPORTED,
                                "column \"" + name + "\" is " + description + ", which is not supported")
                        .withHint(
                                "A table without this column loads the rest of the file with --exclude-column or EXCLUDE_COLUMNS.");
        };
    }

    /** Adds to indexes the pairs with equal keys among the names and columns that it does not have yet. */
    private static void addMatches(
            List<String> names,
            Set<String> skippedNames,
            List<Column> columns,
            UnaryOperator<String> keyFunction,
            Map<Column, Integer> indexes) {
        Set<Integer> usedIndexes = new HashSet<>(indexes.values());
        Map<String, List<Integer>> indexesByKey = IntStream.range(0, names.size())
                .filter(index -> !usedIndexes.contains(index) && !skippedNames.contains(names.get(index)))
                .boxed()
                .collect(Collectors.groupingBy(index -> keyFunction.apply(names.get(index))));
        for (Column column : columns) {
            List<Integer> matches = indexesByKey.isEmpty() || indexes.containsKey(column)
                    ? null
                    : indexesByKey.get(keyFunction.apply(column.name()));
            if (matches != null && (matches.size() > 1 || !usedIndexes.add(matches.getFirst()))) {
                throw new NyalaException(
                        SqlState.AMBIGUOUS_COLUMN, "the match for column \"" + column.name() + "\" is ambiguous");
            } else if (matches != null) {
                indexes.put(column, matches.getFirst());
            }
        }
    }
}
