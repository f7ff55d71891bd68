package io.nyala.coordinator.inference;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.cast.CommonTypes;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.column.Column;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileSchema;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.importing.ColumnCoverage;
import io.nyala.storage.importing.ColumnMatcher;
import io.nyala.storage.importing.PartitionPath;
import io.nyala.storage.importing.TreeDescription;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Derives a table from files: the union of their columns, partitioned by their column=value directories. */
public final class TableInference {
    private final TextNotation notation;
    private final ColumnCoverage coverage;
    private final Set<String> columnNames = new LinkedHashSet<>();
    private final Set<String> directoryNames = new LinkedHashSet<>();
    private final Map<String, DataType> parquetTypes = new HashMap<>();
    private final Map<String, TextTypeInference> textTypes = new HashMap<>();
    private final Map<String, String> fullNamesByTruncatedName = new HashMap<>();

    /** For each column, how many of the added schemas and text files are Parquet schemas that have it. */
    private final Map<String, Integer> storingSchemaCounts = new HashMap<>();

    private int schemaCount;

    /** @param coverage lists the columns to leave out, and is told why a column is text */
    public TableInference(TextNotation notation, ColumnCoverage coverage) {
        this.notation = notation;
        this.coverage = coverage;
    }

    public static TableInference ofTree(TreeDescription tree, ColumnCoverage coverage) {
        TableInference inference = new TableInference(TextNotation.DEFAULT, coverage);
        tree.schemasByPath().forEach((path, schema) -> {
            try {
                inference.addParquetSchema(schema);
            } catch (NyalaException e) {
                throw StorageErrors.addFileName(path, e);
            }
        });
        tree.pathsInTree().forEach(inference::addDirectories);
        return inference;
    }

    /** @param pathInTree a file's path below the root of the tree, separated by slashes */
    public void addDirectories(String pathInTree) {
        List<PartitionPath.Assignment> assignments = PartitionPath.parseAssignments(pathInTree);
        Set<String> excludedNames = findExcludedNames(
                assignments.stream().map(PartitionPath.Assignment::name).toList());
        assignments.stream()
                .filter(assignment -> !excludedNames.contains(assignment.name()))
                .forEach(this::addDirectory);
    }

    /** Adds the columns of one text file, with an inference for each of fileNames. */
    public void addTextColumns(List<String> fileNames, List<TextTypeInference> inferences) {
        schemaCount++;
        List<String> names = getColumnNames(fileNames);
        Set<String> excludedNames = findExcludedNames(fileNames);
        for (int index = 0; index < names.size(); index++) {
            if (!excludedNames.contains(fileNames.get(index))) {
                columnNames.add(names.get(index));
                getTextType(names.get(index)).mergeInference(inferences.get(index), false);
            }
        }
    }

    /** Returns those of the names of one file that the table leaves out. */
    public Set<String> findExcludedNames(List<String> fileNames) {
        return coverage.findExcludedNames(fileNames, columnNames::contains);
    }

    /** Returns nullable columns, whose ids count from 1. Those of the directories come last. */
    public List<Column> getColumns() {
        columnNames.addAll(directoryNames);
        if (columnNames.isEmpty()) {
            throw new NyalaException(SqlState.INVALID_TABLE_DEFINITION, "the files have no column to load");
        }
        List<Column> columns = new ArrayList<>();
        columnNames.forEach(
                name -> columns.add(new Column(columns.size() + 1, name, resolveNullParts(chooseType(name)), false)));
        return columns;
    }

    public List<String> getPartitionKey() {
        return List.copyOf(directoryNames);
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
            // A code is a number only if every file stores it as one, or with the null type.
            type = isNumber(parquetType) && storingSchemaCounts.getOrDefault(name, 0) < schemaCount
                    ? DataType.TEXT
                    : parquetType;
        }
        if (type.equals(DataType.TEXT) && !type.equals(parquetType)) {
            inference.explainText().ifPresent(text -> coverage.warningSink().accept("column \"" + name + "\" " + text));
        }
        if (type.containsKind(kind -> kind == TypeKind.BYTEA)) {
            coverage.warningSink()
                    .accept(
                            "column \"%s\" has type %s, since a file does not mark it as text; if it holds strings, create the table first, with text in place of bytea"
                                    .formatted(name, resolveNullParts(type)));
        }
        return type;
    }

    /** A field or element that is NULL in every file becomes text. */
    private static DataType resolveNullParts(DataType type) {
        if (type.children().isEmpty()) {
            return type.equals(DataType.UNKNOWN) ? DataType.TEXT : type;
        }
        return type.withChildren(
                type.children().stream().map(TableInference::resolveNullParts).toList());
    }

    private static boolean isNumber(DataType type) {
        return type.kind().isInteger() || type.kind().isFloatingPoint() || type.kind() == TypeKind.NUMERIC;
    }

    private void addDirectory(PartitionPath.Assignment assignment) {
        checkTruncation("", assignment.name());
        String name = Names.normalizeName(assignment.name());
        String text = assignment.text();
        directoryNames.add(name);
        if (text != null && (assignment.isEscapedNull() || (!text.equals("NULL") && !text.equals("null")))) {
            getTextType(name).addDirectoryValue(text);
        }
    }

    public void addParquetSchema(FileSchema schema) {
        schemaCount++;
        List<String> fileNames = schema.columns().stream().map(FileColumn::name).toList();
        List<String> names = getColumnNames(fileNames);
        Set<String> excludedNames = findExcludedNames(fileNames);
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            if (!excludedNames.contains(fileNames.get(index))) {
                FileColumn.Supported column;
                try {
                    column = ColumnMatcher.requireSupported(schema.columns().get(index));
                } catch (NyalaException e) {
                    String nestedNames = schema.columns().stream()
                            .filter(FileColumn.Unsupported.class::isInstance)
                            .map(FileColumn::name)
                            .collect(Collectors.joining(","));
                    throw e.withHint("To load the rest of the file, add --exclude-column " + nestedNames
                            + " or the option EXCLUDE_COLUMNS.");
                }
                columnNames.add(name);
                storingSchemaCounts.merge(name, 1, Integer::sum);
                if (!column.isAlwaysNull()) {
                    DataType type = removeListedFields(name, column.getType(DataType.UNKNOWN));
                    checkFieldTruncation(name + ".", type);
                    parquetTypes.merge(name, type, (left, right) -> findCommonType(name, left, right));
                }
            }
        }
    }

    /** @param path the dotted path of a value of type, as in ColumnCoverage */
    private DataType removeListedFields(String path, DataType type) {
        if (type.kind() == TypeKind.ARRAY) {
            return DataType.ofArray(removeListedFields(path, type.getElementType()));
        } else if (type.kind() == TypeKind.MAP) {
            return DataType.ofMap(type.getKeyType(), removeListedFields(path + ".value", type.getValueType()));
        } else if (type.kind() != TypeKind.STRUCT) {
            return type;
        }
        List<String> names = type.fieldNames().stream()
                .filter(name -> !coverage.isListed(path + "." + name))
                .toList();
        if (names.isEmpty()) {
            throw new NyalaException(SqlState.INVALID_TABLE_DEFINITION, "every field of \"" + path + "\" is excluded")
                    .withHint("Exclude \"" + path + "\" itself.");
        }
        return DataType.ofStruct(
                names,
                names.stream()
                        .map(name -> removeListedFields(
                                path + "." + name,
                                type.getChildType(type.fieldNames().indexOf(name))))
                        .toList());
    }

    private TextTypeInference getTextType(String name) {
        return textTypes.computeIfAbsent(name, _ -> new TextTypeInference(notation));
    }

    private List<String> getColumnNames(List<String> fileNames) {
        fileNames.forEach(fileName -> checkTruncation("", fileName));
        return ColumnMatcher.chooseColumnNames(fileNames);
    }

    /** @param prefix the dotted path of a value of type, with a dot at its end */
    private void checkFieldTruncation(String prefix, DataType type) {
        for (int index = 0; index < type.children().size(); index++) {
            String childPrefix = prefix;
            if (type.kind() == TypeKind.STRUCT) {
                checkTruncation(prefix, type.fieldNames().get(index));
                childPrefix += Names.normalizeName(type.fieldNames().get(index)) + ".";
            }
            checkFieldTruncation(childPrefix, type.getChildType(index));
        }
    }

    private void checkTruncation(String prefix, String fileName) {
        String fullName = prefix + Names.foldName(fileName);
        String otherName =
                fullNamesByTruncatedName.computeIfAbsent(prefix + Names.normalizeName(fileName), _ -> fullName);
        if (!otherName.equals(fullName) && !coverage.isListed(prefix + fileName)) {
            throw new NyalaException(
                            SqlState.DUPLICATE_COLUMN,
                            "columns \"%s\" and \"%s\" have the same first %d bytes"
                                    .formatted(otherName, fullName, Names.MAX_NAME_BYTES))
                    .withHint("Shorten their names in the files.");
        }
    }

    private static DataType findCommonType(String name, DataType left, DataType right) {
        if (left.equals(right) || right.equals(DataType.UNKNOWN)) {
            return left;
        } else if (left.equals(DataType.UNKNOWN)) {
            return right;
        } else if (left.kind() == right.kind() && !left.children().isEmpty()) {
            return Objects.requireNonNull(
                    CommonTypes.mergeChildren(left, right, (first, second) -> findCommonType(name, first, second)));
        } else if (Set.of(left, right).equals(Set.of(DataType.TEXT, DataType.BYTEA))) {
            return DataType.BYTEA;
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
