package io.nyala.storage.importing;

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
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides what happens to the columns that only the input or only the table has.
 *
 * @param excludedNames the input columns that the table may lack; ALL_NAMES stands for any
 */
public record ColumnCoverage(List<String> excludedNames, Consumer<String> warningSink) {
    /** The option of COPY and IMPORT FILES that lists excludedNames. */
    public static final String OPTION_NAME = "exclude_columns";

    public static final String ALL_NAMES = "*";

    /** @param optionValue names separated by commas, or null without the option */
    public static ColumnCoverage parseOption(@Nullable String optionValue, Consumer<String> warningSink) {
        return new ColumnCoverage(
                optionValue == null || optionValue.isEmpty() ? List.of() : List.of(optionValue.split(",", -1)),
                warningSink);
    }

    /** Whether excludedNames lists name itself. */
    public boolean isListed(String name) {
        String normalizedName = Names.normalizeName(name);
        return excludedNames.stream().map(Names::normalizeName).anyMatch(normalizedName::equals);
    }

    /** Throws for the first of names that is neither at one of matchedIndexes nor excluded. */
    public void checkInputNames(List<String> names, Collection<Integer> matchedIndexes) {
        for (int index = 0; index < names.size(); index++) {
            if (!matchedIndexes.contains(index)) {
                checkUnmatchedName(names.get(index));
            }
        }
    }

    /** Like checkInputNames, for the columns of a Parquet file. */
    public void checkSchema(FileSchema schema, Collection<? extends FileColumn> matchedColumns) {
        for (FileColumn column : schema.columns()) {
            if (!matchedColumns.contains(column)) {
                checkUnmatchedName(column.name());
            }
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
                if (index >= 0) {
                    checkFields(path + "." + name, struct.selectField(name), type.getChildType(index));
                } else if (!isExcluded(path + "." + name)) {
                    throw new NyalaException(
                                    SqlState.UNDEFINED_COLUMN,
                                    "field \"%s.%s\" is not in the table, so its values would be lost"
                                            .formatted(path, name))
                            .withHint(
                                    "Add it with ALTER TABLE ... ALTER COLUMN ... TYPE, or leave it out with nyala load --exclude-column, or with the "
                                            + "option EXCLUDE_COLUMNS of COPY and IMPORT FILES.");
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

    private boolean isExcluded(String name) {
        return excludedNames.contains(ALL_NAMES) || isListed(name);
    }

    private void checkUnmatchedName(String name) {
        if (!isExcluded(name)) {
            throw new NyalaException(
                            SqlState.UNDEFINED_COLUMN,
                            "column \"" + name + "\" is not in the table, so its values would be lost")
                    .withHint("Add it to the table, or leave it out with nyala load --exclude-column, or with the "
                            + "option EXCLUDE_COLUMNS of COPY and IMPORT FILES.");
        }
    }
}
