package io.nyala.coordinator.copy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.storage.importing.ColumnCoverage;
import io.nyala.storage.importing.UploadStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The options of COPY FROM with FORMAT parquet, which is one file, or parquet_tree, which is an UploadStream.
 *
 * @param allowsRounding whether values are converted as in an assignment, instead of exactly
 * @param mayOmitColumns whether the sender knows that an excluded column of the table is not loaded. nyala load 0.5 does not, and
 *     its upsert would set such a column to NULL
 */
public record ParquetOptions(boolean isTree, boolean allowsRounding, ColumnCoverage coverage, boolean mayOmitColumns) {
    /** States mayOmitColumns for parquet_tree. */
    public static final String OMIT_COLUMNS_OPTION = "omit_columns";

    private static final String FILE_FORMAT = "parquet";
    private static final Set<String> NAMES =
            Set.of("format", CopyOptions.ALLOW_ROUNDING, ColumnCoverage.OPTION_NAME, OMIT_COLUMNS_OPTION);

    public static boolean hasParquetFormat(Map<String, String> options) {
        String format = options.get("format");
        return FILE_FORMAT.equalsIgnoreCase(format) || UploadStream.COPY_FORMAT.equalsIgnoreCase(format);
    }

    public static ParquetOptions parseOptions(
            Map<String, String> options, List<String> columnNames, Consumer<String> warningSink) {
        if (!NAMES.containsAll(options.keySet()) || !columnNames.isEmpty()) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "COPY format \"parquet\" matches columns by name, and takes no column list, and no option except "
                            + "ALLOW_ROUNDING and EXCLUDE_COLUMNS");
        }
        return new ParquetOptions(
                !FILE_FORMAT.equalsIgnoreCase(options.get("format")),
                CopyOptions.parseRounding(options, false),
                ColumnCoverage.parseOption(options.get(ColumnCoverage.OPTION_NAME), warningSink),
                FILE_FORMAT.equalsIgnoreCase(options.get("format")) || options.containsKey(OMIT_COLUMNS_OPTION));
    }

    void checkExclusions(List<Column> columns) {
        if (!mayOmitColumns && coverage.listsAnyColumn(columns)) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "this release of nyala load cannot exclude a column that the table has")
                    .withHint("Upgrade the command, or do not exclude that column.");
        }
    }
}
