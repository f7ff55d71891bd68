package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.column.Column;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** nyala load --upsert: the files go to a temporary table, from which one INSERT ... ON CONFLICT takes them. */
record StagedUpsert(String sqlName, List<String> keyNames) {
    private static final String STAGING_TABLE = "nyala_load_staging";
    static final String STAGING_NAME = "pg_temp." + STAGING_TABLE;

    /** Creates the table STAGING_NAME. Throws if the table sqlName has no primary key. */
    static StagedUpsert prepareStaging(Statement statement, String sqlName) throws SQLException {
        List<String> keyNames = TargetTable.listKeyNames(statement, sqlName);
        if (keyNames.isEmpty()) {
            throw new NyalaException(
                            SqlState.INVALID_COLUMN_REFERENCE,
                            "--upsert needs a primary key, but table " + sqlName + " has none")
                    .withHint(
                            "Add one with ALTER TABLE ... ADD PRIMARY KEY, or to a new table with --create --primary-key.");
        }
        statement.execute("CREATE TABLE %s (LIKE %s)".formatted(STAGING_NAME, sqlName));
        return new StagedUpsert(sqlName, keyNames);
    }

    /** Returns the statement that applies the staged rows. An existing row keeps the columns that the files lack. */
    String formatStatement(TargetTable staging) {
        if (staging.inputColumnLists().size() > 1) {
            throw new NyalaException(SqlState.DATA_EXCEPTION, "--upsert needs files that all have the same columns")
                    .withHint("Load the files with other columns separately.");
        }
        List<String> inputNames = staging.inputColumnLists().stream()
                .flatMap(List::stream)
                .map(Column::name)
                .toList();
        // A load label compares this text, so it names no column that a later ALTER could add.
        String columnList = joinNames(staging.columns().stream()
                .map(Column::name)
                .filter(name -> inputNames.contains(name) || keyNames.contains(name)));
        String assignments = inputNames.stream()
                .filter(name -> !keyNames.contains(name))
                .map(name -> "%s = excluded.%1$s".formatted(SqlQuoting.quoteIdentifier(name)))
                .collect(Collectors.joining(", "));
        return "INSERT INTO %s AS target (%s) SELECT %s FROM %s ON CONFLICT (%s) DO %s"
                .formatted(
                        sqlName,
                        columnList,
                        columnList,
                        STAGING_NAME,
                        joinNames(keyNames.stream()),
                        assignments.isEmpty() ? "NOTHING" : "UPDATE SET " + assignments);
    }

    /** Returns error with the name of the table in place of that of the staging table. */
    NyalaException replaceStagingName(NyalaException error) {
        return new NyalaException(
                        error.getSqlState(),
                        String.valueOf(error.getMessage()).replace("\"" + STAGING_TABLE + "\"", sqlName),
                        error)
                .withHint(error.getHint());
    }

    static String joinNames(Stream<String> names) {
        return names.map(SqlQuoting::quoteIdentifier).collect(Collectors.joining(", "));
    }
}
