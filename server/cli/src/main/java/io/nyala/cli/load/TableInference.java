package io.nyala.cli.load;

import io.nyala.cli.load.CsvRecords.Row;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.text.SqlQuoting;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileSchema;
import io.nyala.parquet.footer.ValueFormat;
import io.nyala.storage.StorageErrors;
import io.nyala.storage.external.ColumnCoverage;
import io.nyala.storage.external.ColumnMatcher;
import io.nyala.storage.external.PartitionPath;
import io.nyala.vector.DataType;
import io.nyala.vector.TypeKind;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Derives the table that --create makes: the union of all files' columns, partitioned by their directories. */
final class TableInference {
    private final CsvOptions options;
    private final ColumnCoverage coverage;
    private final Set<String> columnNames = new LinkedHashSet<>();
    private final Set<String> directoryNames = new LinkedHashSet<>();
    private final Map<String, DataType> parquetTypes = new HashMap<>();
    private final Map<String, TextTypeInference> textTypes = new HashMap<>();

    TableInference(CsvOptions options, ColumnCoverage coverage) {
        this.options = options;
        this.coverage = coverage;
    }

    void addFile(InputFile file) {
        try {
            FileSchema schema = file.parquetSchema();
            if (schema == null) {
                addCsvFile(file);
            } else {
                addParquetSchema(schema);
            }
            PartitionPath.parseAssignments(file.pathInTree()).forEach(this::addDirectory);
        } catch (IOException | NyalaException e) {
            throw StorageErrors.addFileName(file.name(), e);
        }
    }

    /** @param partitionKey empty for the directories' columns */
    String createStatement(String tableName, List<String> partitionKey) {
        columnNames.addAll(directoryNames);
        if (columnNames.isEmpty()) {
            throw new NyalaException(SqlState.INVALID_TABLE_DEFINITION, "the files have no column to load");
        }
        String columns = columnNames.stream()
                .map(name -> SqlQuoting.quoteIdentifier(name) + " " + chooseType(name))
                .collect(Collectors.joining(", "));
        String key = (partitionKey.isEmpty()
                        ? directoryNames.stream()
                        : partitionKey.stream().map(ColumnMatcher::normalizeName))
                .map(SqlQuoting::quoteIdentifier)
                .collect(Collectors.joining(", "));
        return "CREATE TABLE " + tableName + " (" + columns + ")"
                + (key.isEmpty() ? "" : " PARTITIONED BY (" + key + ")");
    }

    private DataType chooseType(String name) {
        TextTypeInference inference = getTextType(name);
        DataType textType = inference.getType();
        DataType parquetType = parquetTypes.get(name);
        DataType type = textType;
        if (parquetType != null && !inference.hasValue()) {
            type = parquetType;
        } else if (parquetType != null && isNumber(parquetType) && isNumber(textType)) {
            type = parquetType.kind().isFloatingPoint() ? parquetType : findCommonType(name, parquetType, textType);
        } else if (DataType.DATE.equals(parquetType) && textType.equals(DataType.TIMESTAMP)) {
            type = textType;
        } else if (parquetType != null) {
            // Inference gives text for the notations of arrays, UUIDs and so on, and for codes such as 007.
            type = isNumber(parquetType) ? DataType.TEXT : parquetType;
        }
        if (type.equals(DataType.TEXT) && !type.equals(parquetType)) {
            inference.explainText().ifPresent(text -> coverage.warningSink().accept("column \"" + name + "\" " + text));
        }
        return type;
    }

    private static boolean isNumber(DataType type) {
        return type.kind().isInteger() || type.kind().isFloatingPoint() || type.kind() == TypeKind.NUMERIC;
    }

    private void addDirectory(PartitionPath.Assignment assignment) {
        String name = ColumnMatcher.normalizeName(assignment.name());
        String text = assignment.text();
        if (!coverage.isListed(name)) {
            directoryNames.add(name);
            if (text != null && !text.equals("NULL")) {
                getTextType(name).addDirectoryValue(text);
            }
        }
    }

    private void addParquetSchema(FileSchema schema) {
        List<String> names =
                getColumnNames(schema.columns().stream().map(FileColumn::name).toList());
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            if (!coverage.isListed(name)) {
                FileColumn.Supported column;
                try {
                    column = ColumnMatcher.requireSupported(schema.columns().get(index));
                } catch (NyalaException e) {
                    String nestedNames = schema.columns().stream()
                            .filter(FileColumn.Unsupported.class::isInstance)
                            .map(FileColumn::name)
                            .collect(Collectors.joining(","));
                    throw e.withHint("Add --exclude-column " + nestedNames + " to load the rest of the file.");
                }
                columnNames.add(name);
                if (column.isList() || column.scalar().format() != ValueFormat.ALWAYS_NULL) {
                    parquetTypes.merge(name, column.getType(), (left, right) -> findCommonType(name, left, right));
                }
            }
        }
    }

    private void addCsvFile(InputFile file) throws IOException {
        CsvLayout layout = CsvLayout.detectLayout(file, List.of(), options);
        for (String name : layout.names()) {
            if (!options.hasHeader && name.matches("[-+]?\\d[-+\\d.,:/ TZ]*")) {
                throw CsvRecords.createError(layout.headerLine(), "\"" + name + "\" could be a column name or a value")
                        .withHint("Use --header or --no-header.");
            }
        }
        List<String> names = getColumnNames(layout.names());
        List<TextTypeInference> inferences =
                names.stream().map(_ -> new TextTypeInference(options)).toList();
        int[] fieldIndexes = IntStream.range(0, names.size())
                .filter(index -> !coverage.isListed(names.get(index)))
                .toArray();
        try (CsvRecords records = layout.openRecords(file, Files.newInputStream(file.path()), options)) {
            for (Row row = records.readRow(); row != null; row = records.readRow()) {
                if (layout.acceptRow(row, options)) {
                    addFields(row, fieldIndexes, names, inferences);
                }
            }
        }
        for (int index : fieldIndexes) {
            columnNames.add(names.get(index));
            getTextType(names.get(index)).mergeInference(inferences.get(index), false);
        }
    }

    private static void addFields(Row row, int[] fieldIndexes, List<String> names, List<TextTypeInference> inferences) {
        for (int index : fieldIndexes) {
            try {
                inferences.get(index).addField(row.fields()[index]);
            } catch (NyalaException e) {
                throw CsvRecords.addPosition(row.lineNumber(), names.get(index), e);
            }
        }
    }

    private TextTypeInference getTextType(String name) {
        return textTypes.computeIfAbsent(name, _ -> new TextTypeInference(options));
    }

    /** Names that differ only in case keep their spelling. */
    private static List<String> getColumnNames(List<String> fileNames) {
        List<String> normalized =
                fileNames.stream().map(ColumnMatcher::normalizeName).toList();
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

    private static DataType findCommonType(String name, DataType left, DataType right) {
        if (left.equals(right)) {
            return left;
        } else if (left.kind().isFloatingPoint() || right.kind().isFloatingPoint()) {
            // An integer and a real have only double precision in common without rounding.
            left = left.kind().isFloatingPoint() ? DataType.DOUBLE : left;
            right = right.kind().isFloatingPoint() ? DataType.DOUBLE : right;
        }
        return TypeCoercion.findWidestType(
                "column \"" + name + "\":",
                List.of(new Expression.Column(1, name, left), new Expression.Column(2, name, right)));
    }
}
