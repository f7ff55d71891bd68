package io.nyala.benchmark.suite;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The rows of a query, with every number as a Double and every other non-NULL value as a String. */
public record QueryAnswer(List<List<Object>> rows) {
    public static QueryAnswer fetchAnswer(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return fetchAnswer(statement, sql);
        }
    }

    public static QueryAnswer fetchAnswer(Statement statement, String sql) throws SQLException {
        List<List<Object>> rows = new ArrayList<>();
        try (ResultSet result = statement.executeQuery(sql)) {
            int columnCount = result.getMetaData().getColumnCount();
            while (result.next()) {
                List<Object> row = new ArrayList<>(columnCount);
                for (int column = 1; column <= columnCount; column++) {
                    Object value = result.getObject(column);
                    row.add(
                            value instanceof Number number
                                    ? (Object) number.doubleValue()
                                    : Objects.toString(value, null));
                }
                rows.add(row);
            }
        }
        return new QueryAnswer(rows);
    }
}
