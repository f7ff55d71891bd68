package io.nyala.cli.load;

import io.nyala.analyzer.Analyzer;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.copy.ExactText;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.column.Column;
import io.nyala.parser.SqlParser;
import io.nyala.storage.importing.ColumnCoverage;
import io.nyala.storage.importing.PartitionPath;
import io.nyala.vector.type.DataType;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The table being loaded, as the server describes it.
 *
 * @param columns their ids are their indexes, and NOT NULL is left to the server
 * @param inputColumnLists receives the columns that each file supplies. Thread-safe
 * @param inputNames receives the names of the fields and directories that resemble an excluded one. Thread-safe
 */
record TargetTable(
        String sqlName,
        List<Column> columns,
        ColumnCoverage coverage,
        boolean allowsRounding,
        Set<List<Column>> inputColumnLists,
        Set<String> inputNames) {
    TargetTable(String sqlName, List<Column> columns, ColumnCoverage coverage, boolean allowsRounding) {
        this(sqlName, columns, coverage, allowsRounding, ConcurrentHashMap.newKeySet(), ConcurrentHashMap.newKeySet());
    }

    /** Returns the index in names of each column that they supply. Throws if another of names is not excluded. */
    Map<Column, Integer> matchNames(List<String> names) {
        Map<Column, Integer> indexes = coverage.matchNames(names, columns);
        coverage.checkInputNames(names, indexes.values(), columns);
        recordInputNames(names);
        return indexes;
    }

    void recordInputNames(List<String> names) {
        names.stream().filter(coverage::isListed).forEach(inputNames::add);
    }

    /** Only the whole input shows that an excluded name is misspelled, since a file or record may lack any column. */
    void checkExcludedNames() {
        coverage.checkSpellings(List.copyOf(inputNames), columns);
    }

    /** Warns of each column that a file does not supply, except in an upsert, whose files may well lack some. */
    void recordInputColumns(Predicate<Column> hasInput) {
        if (!sqlName.equals(StagedUpsert.STAGING_NAME)) {
            coverage.reportMissingColumns(columns, hasInput);
        }
        inputColumnLists.add(columns.stream().filter(hasInput).toList());
    }

    static List<Column> describeColumns(Connection connection, String sqlName) throws SQLException {
        List<Column> columns = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("DESCRIBE " + sqlName)) {
            while (rows.next()) {
                columns.add(new Column(
                        columns.size(),
                        rows.getString(1),
                        Analyzer.resolveType(SqlParser.parseTypeName(rows.getString(2))),
                        false));
            }
        }
        return columns;
    }

    /** Returns the columns of the primary key, in any order. */
    static List<String> listKeyNames(Statement statement, String sqlName) throws SQLException {
        List<String> keyNames = new ArrayList<>();
        try (ResultSet rows = statement.executeQuery(
                "SELECT attname FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey) WHERE conrelid = %s::regclass"
                        .formatted(SqlQuoting.quoteLiteral(sqlName)))) {
            while (rows.next()) {
                keyNames.add(rows.getString(1));
            }
        }
        return keyNames;
    }

    /** Throws unless a row in a directory with directoryText may have fieldText. */
    static void checkDirectoryValue(DataType type, @Nullable String directoryText, @Nullable String fieldText) {
        if (!Objects.equals(fieldText, directoryText)
                && !PartitionPath.matchesValue(
                        directoryText == null ? null : ExactText.parseValue(type, directoryText),
                        fieldText == null ? null : ExactText.parseValue(type, fieldText))) {
            throw new NyalaException(
                    SqlState.DATA_EXCEPTION,
                    "the field and the directory disagree: %s and %s"
                            .formatted(Objects.toString(fieldText, "NULL"), Objects.toString(directoryText, "NULL")));
        }
    }

    /** Returns the nullable String, in the server's notation, that the directories of file give to each column. */
    Map<Column, Object> getDirectoryTexts(InputFile file, CsvOptions options) {
        PartitionPath.checkNames(file.pathInTree(), columns, coverage);
        List<PartitionPath.Assignment> assignments = PartitionPath.parseAssignments(file.name());
        recordInputNames(
                assignments.stream().map(PartitionPath.Assignment::name).toList());
        return PartitionPath.parseValues(assignments, columns, coverage, (type, text) -> {
            options.checkDecimalPoint(type, text);
            return options.getNotation().normalizeDirectoryValue(type, text);
        });
    }
}
