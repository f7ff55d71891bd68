package io.nyala.cli.export;

import io.nyala.function.text.SqlQuoting;
import io.nyala.storage.importing.PartitionPath;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The columns and partitions of one version of a table.
 *
 * @param paddedNames the columns of type char(n), whose texts in partitions have their padding
 */
record SourceTable(
        String sqlName,
        List<String> columnNames,
        List<String> keyNames,
        Map<String, String> typeNames,
        Set<String> paddedNames,
        List<List<PartitionPath.Assignment>> partitions) {
    /** The columns of SHOW PARTITIONS after those of the key. */
    private static final int TOTAL_COLUMN_COUNT = 3;

    /** Begins the transaction in which connection reads that version. */
    static SourceTable beginRead(Connection connection, String tableName) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL TIME ZONE 'UTC'");
            String sqlName = resolveTable(connection, tableName);
            List<String> headerNames = describeColumnNames(connection, "SHOW PARTITIONS " + sqlName);
            List<String> keyNames = headerNames.subList(0, headerNames.size() - TOTAL_COLUMN_COUNT);
            ResultSet noRows = statement.executeQuery("SELECT * FROM " + sqlName + " LIMIT 0");
            List<String> columnNames = readColumnNames(noRows.getMetaData());
            Map<String, String> typeNames = new HashMap<>();
            Set<String> paddedNames = new HashSet<>();
            for (int index = 0; index < columnNames.size(); index++) {
                typeNames.put(columnNames.get(index), noRows.getMetaData().getColumnTypeName(index + 1));
                // Without a length, the driver reports Integer.MAX_VALUE.
                if (noRows.getMetaData().getColumnTypeName(index + 1).equals("bpchar")
                        && noRows.getMetaData().getPrecision(index + 1) < Integer.MAX_VALUE) {
                    paddedNames.add(columnNames.get(index));
                }
            }
            List<List<PartitionPath.Assignment>> partitions = listPartitions(statement, sqlName, keyNames, typeNames);
            return new SourceTable(sqlName, columnNames, keyNames, typeNames, paddedNames, partitions);
        }
    }

    private static String resolveTable(Connection connection, String tableName) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("SELECT CAST(CAST(? AS regclass) AS text)")) {
            statement.setString(1, tableName);
            ResultSet result = statement.executeQuery();
            result.next();
            return result.getString(1);
        }
    }

    /**
     * Tells partitions apart by their text, since values such as 1 mon and 30 days compare as equal. An empty table gets
     * one partition without key values, so that a file keeps its columns.
     */
    private static List<List<PartitionPath.Assignment>> listPartitions(
            Statement statement, String sqlName, List<String> keyNames, Map<String, String> typeNames)
            throws SQLException {
        List<List<PartitionPath.Assignment>> partitions = new ArrayList<>();
        if (!keyNames.isEmpty()) {
            ResultSet result = statement.executeQuery(keyNames.stream()
                    .map(name -> formatKeyText(name, typeNames))
                    .collect(Collectors.joining(", ", "SELECT DISTINCT ", " FROM " + sqlName)));
            while (result.next()) {
                List<PartitionPath.Assignment> partition = new ArrayList<>();
                for (String name : keyNames) {
                    partition.add(new PartitionPath.Assignment(name, result.getString(partition.size() + 1)));
                }
                partitions.add(partition);
            }
        }
        return partitions.isEmpty() ? List.of(List.of()) : partitions;
    }

    /** Does not execute sql, which a row policy may forbid. */
    private static List<String> describeColumnNames(Connection connection, String sql) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            return readColumnNames(statement.getMetaData());
        }
    }

    private static List<String> readColumnNames(ResultSetMetaData columns) throws SQLException {
        List<String> names = new ArrayList<>();
        for (int number = 1; number <= columns.getColumnCount(); number++) {
            names.add(columns.getColumnLabel(number));
        }
        return names;
    }

    /** The cast of bpchar to text would remove its trailing spaces. */
    private static String formatKeyText(String columnName, Map<String, String> typeNames) {
        return ("bpchar".equals(typeNames.get(columnName))
                        ? "CASE WHEN %1$s IS NOT NULL THEN concat(%1$s) END"
                        : "%s::text")
                .formatted(SqlQuoting.quoteIdentifier(columnName));
    }

    /** Returns assignment with the text that a file has for its value. */
    PartitionPath.Assignment removePadding(PartitionPath.Assignment assignment) {
        String text = assignment.text();
        return text != null && paddedNames.contains(assignment.name())
                ? new PartitionPath.Assignment(assignment.name(), text.replaceFirst("(?<! ) +\\z", ""))
                : assignment;
    }

    /** @param expressions the select list */
    String formatQuery(Stream<String> expressions, List<PartitionPath.Assignment> partition) {
        StringJoiner condition = new StringJoiner(" AND ").setEmptyValue("true");
        for (PartitionPath.Assignment assignment : partition) {
            String text = assignment.text();
            String name = SqlQuoting.quoteIdentifier(assignment.name());
            String comparison = text == null ? " IS NULL" : " = " + SqlQuoting.quoteLiteral(text);
            condition.add(formatKeyText(assignment.name(), typeNames) + comparison);
            // Equality finds the partition quickly, but json has none.
            if (!String.valueOf(typeNames.get(assignment.name())).endsWith("json")) {
                condition.add(name + comparison);
            }
        }
        String columns = expressions.collect(Collectors.joining(", "));
        return "SELECT %s FROM %s WHERE %s".formatted(columns, sqlName, condition);
    }
}
