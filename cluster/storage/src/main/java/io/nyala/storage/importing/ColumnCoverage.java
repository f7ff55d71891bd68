package io.nyala.storage.importing;

import io.nyala.common.NameLists;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.parquet.footer.ExcludedFields;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileSchema;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what happens to the columns that only the input or only the table has.
 *
 * @param excludedNames the input columns that are not loaded; ALL_NAMES stands for any that the table lacks
 */
public record ColumnCoverage(List<String> excludedNames, Consumer<String> warningSink) {
    /** The option of COPY and IMPORT FILES that lists excludedNames. */
    public static final String OPTION_NAME = "exclude_columns";

    public static final String ALL_NAMES = "*";

    /** @param optionValue names separated by commas, or null without the option */
    public static ColumnCoverage parseOption(@Nullable String optionValue, Consumer<String> warningSink) {
        return new ColumnCoverage(
                optionValue == null || optionValue.isEmpty() ? List.of() : NameLists.splitNames(optionValue),
                warningSink);
    }

    /** Returns a coverage that also allows every column which the table lacks. */
    public ColumnCoverage allowOtherNames() {
        return new ColumnCoverage(
                Stream.concat(Stream.of(ALL_NAMES), excludedNames.stream()).toList(), warningSink);
    }

    public boolean listsAnyColumn(List<Column> columns) {
        return columns.stream().map(Column::name).anyMatch(this::isListed);
    }

    /** Whether excludedNames lists name in any spelling, for names that cannot differ only in case. */
    public boolean isListed(String name) {
        String normalizedName = Names.normalizeName(name);
        return excludedNames.stream().map(Names::normalizeName).anyMatch(normalizedName::equals);
    }

    /**
     * Returns those of inputNames that excludedNames lists. An entry denotes the name with its exact spelling. Without one, it
     * denotes those that equal it after normalizeName, unless a column has their exact spelling.
     */
    public Set<String> findExcludedNames(List<String> inputNames, Predicate<String> isColumnName) {
        Set<String> names = new HashSet<>();
        for (String excludedName : excludedNames) {
            if (inputNames.contains(excludedName)) {
                names.add(excludedName);
            } else {
                listOtherSpellings(excludedName, inputNames).stream()
                        .filter(isColumnName.negate())
                        .forEach(names::add);
            }
        }
        return names;
    }

    /** An entry that names one of columns, and none of inputNames, also denotes the input that the column would match. */
    public Set<String> findExcludedNames(List<String> inputNames, List<Column> columns) {
        Set<String> names = findExcludedNames(inputNames, name -> hasColumn(columns, name));
        Predicate<String> namesOnlyColumn = name -> excludedNames.contains(name) && !inputNames.contains(name);
        if (columns.stream().map(Column::name).anyMatch(namesOnlyColumn)) {
            ColumnMatcher.matchNames(inputNames, Set.copyOf(names), columns).forEach((column, index) -> {
                if (namesOnlyColumn.test(column.name())) {
                    names.add(inputNames.get(index));
                }
            });
        }
        return names;
    }

    /** Throws if an entry of excludedNames is none of inputNames, but another spelling of one that is loaded. */
    public void checkSpellings(List<String> inputNames, List<Column> columns) {
        for (String excludedName : excludedNames) {
            for (String name : listOtherSpellings(excludedName, inputNames)) {
                if (!inputNames.contains(excludedName) && !excludedNames.contains(name) && hasColumn(columns, name)) {
                    throw new NyalaException(
                                    SqlState.AMBIGUOUS_COLUMN,
                                    "the excluded column \"%s\" is not in the input, but \"%s\" is, and the table has it"
                                            .formatted(excludedName, name))
                            .withHint("Spell it as in the input to leave it out, or do not exclude it.");
                }
            }
        }
    }

    /** Like ColumnMatcher.matchNames, without the excluded names. */
    public Map<Column, Integer> matchNames(List<String> names, List<Column> columns) {
        return ColumnMatcher.matchNames(names, findExcludedNames(names, columns), columns);
    }

    /** Throws for the first of names that is neither at one of matchedIndexes nor excluded. */
    public void checkInputNames(List<String> names, Collection<Integer> matchedIndexes, List<Column> columns) {
        if (excludedNames.contains(ALL_NAMES)) {
            return;
        }
        Set<String> skippedNames = findExcludedNames(names, columns);
        for (int index = 0; index < names.size(); index++) {
            if (!matchedIndexes.contains(index) && !skippedNames.contains(names.get(index))) {
                throw new NyalaException(
                                SqlState.UNDEFINED_COLUMN,
                                "column \"" + names.get(index) + "\" is not in the table, so its values would be lost")
                        .withHint("Add it to the table, or leave it out with nyala load --exclude-column, or with the "
                                + "option EXCLUDE_COLUMNS of COPY and IMPORT FILES.");
            }
        }
    }

    /** Like checkInputNames, for the columns of a Parquet file. */
    void checkSchema(FileSchema schema, Collection<Integer> matchedIndexes, List<Column> columns) {
        checkInputNames(schema.columns().stream().map(FileColumn::name).toList(), matchedIndexes, columns);
    }

    /** Throws unless the field at a dotted path is either in the table or excluded. */
    public void checkField(String path, boolean isInTable) {
        if (isInTable && isListed(path)) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "field \"" + path + "\" is in the table, so it cannot be excluded")
                    .withHint("Exclude its whole column.");
        } else if (!isInTable && !excludedNames.contains(ALL_NAMES) && !isListed(path)) {
            throw new NyalaException(
                            SqlState.UNDEFINED_COLUMN,
                            "field \"" + path + "\" is not in the table, so its values would be lost")
                    .withHint(
                            "Add it with ALTER TABLE ... ALTER COLUMN ... TYPE, or leave it out with nyala load --exclude-column, or with the "
                                    + "option EXCLUDE_COLUMNS of COPY and IMPORT FILES.");
        }
    }

    /** Throws for a struct field in source that type lacks, unless its dotted path is excluded. Reports the opposite case. */
    void checkFields(String path, FileColumn.Supported source, DataType type) {
        if (source instanceof FileColumn.Repeated list && type.getPhysicalType() == PhysicalType.LIST) {
            checkFields(path, list.element(), type.getElementType());
        } else if (source instanceof FileColumn.Struct struct && type.kind() == TypeKind.STRUCT) {
            for (int fieldIndex = 0; fieldIndex < struct.fields().size(); fieldIndex++) {
                String name = struct.fieldNames().get(fieldIndex);
                int index = ExcludedFields.findReadingField(struct, fieldIndex, type);
                checkField(path + "." + name, index >= 0);
                if (index >= 0) {
                    checkFields(path + "." + name, struct.selectField(name), type.getChildType(index));
                }
            }
            type.fieldNames().stream()
                    .filter(name -> Names.findFieldIndex(struct.fieldNames(), name) < 0)
                    .forEach(name -> warningSink.accept(
                            "field \"%s.%s\" is missing from a file, and is NULL in its rows".formatted(path, name)));
        }
    }

    public void reportMissingColumns(List<Column> tableColumns, Predicate<Column> hasInput) {
        for (Column column : tableColumns) {
            if (!hasInput.test(column)) {
                warningSink.accept("column \"" + column.name() + "\" is missing from a file, and is NULL in its rows");
            }
        }
    }

    private static List<String> listOtherSpellings(String excludedName, List<String> inputNames) {
        String normalizedName = Names.normalizeName(excludedName);
        return inputNames.stream()
                .filter(name -> Names.normalizeName(name).equals(normalizedName))
                .toList();
    }

    private static boolean hasColumn(List<Column> columns, String name) {
        return columns.stream().anyMatch(column -> column.name().equals(name));
    }
}
