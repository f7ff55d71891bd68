package io.nyala.cli.load;

import io.nyala.metadata.Column;
import io.nyala.storage.external.ColumnMatcher;
import io.nyala.vector.DataType;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The columns of the table being loaded, as the server describes them. */
final class TargetTable {
    private final String sqlName;
    private final PrintWriter notes;

    /** All have type text, since the server converts the values. An id is an index into typeNames. */
    private final List<Column> columns = new ArrayList<>();

    private final List<String> typeNames = new ArrayList<>();
    private final Set<String> printedNotes = new HashSet<>();

    TargetTable(Connection connection, String sqlName, PrintWriter notes) throws SQLException {
        this.sqlName = sqlName;
        this.notes = notes;
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("DESCRIBE " + sqlName)) {
            while (rows.next()) {
                columns.add(new Column(columns.size(), rows.getString(1), DataType.TEXT, false));
                typeNames.add(rows.getString(2));
            }
        }
    }

    String getSqlName() {
        return sqlName;
    }

    List<Column> getColumns() {
        return columns;
    }

    String getTypeName(Column column) {
        return typeNames.get(column.id());
    }

    /** Returns the index in fileNames of each column that has one, and reports the columns that either side lacks. */
    Map<Column, Integer> matchColumns(List<String> fileNames, Set<Column> directoryColumns) {
        Map<Column, Integer> indexes = ColumnMatcher.matchNames(fileNames, columns);
        for (int index = 0; index < fileNames.size(); index++) {
            if (!indexes.containsValue(index)) {
                printNote("column \"" + fileNames.get(index) + "\" is not in the table, and is not loaded");
            }
        }
        for (Column column : columns) {
            if (!indexes.containsKey(column) && !directoryColumns.contains(column)) {
                printNote("column \"" + column.name() + "\" is missing from a file, and is NULL in its rows");
            }
        }
        return indexes;
    }

    void printNote(String text) {
        if (printedNotes.add(text)) {
            notes.println("warning: " + text);
        }
    }
}
