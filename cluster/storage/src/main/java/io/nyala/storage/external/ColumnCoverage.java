package io.nyala.storage.external;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Column;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileSchema;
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
        return new ColumnCoverage(optionValue == null ? List.of() : List.of(optionValue.split(",", -1)), warningSink);
    }

    /** Whether excludedNames lists name itself. */
    public boolean isListed(String name) {
        String normalizedName = ColumnMatcher.normalizeName(name);
        return excludedNames.stream().map(ColumnMatcher::normalizeName).anyMatch(normalizedName::equals);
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
