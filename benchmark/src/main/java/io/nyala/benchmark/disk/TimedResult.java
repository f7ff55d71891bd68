package io.nyala.benchmark.disk;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** The values of all rows of a query, in one list. */
record TimedResult(List<String> values, double elapsedMillis) {
    static TimedResult runQuery(Connection connection, String sql) throws SQLException {
        long startNanos = System.nanoTime();
        List<String> values = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    values.add(String.valueOf(rows.getString(column)));
                }
            }
        }
        return new TimedResult(values, (System.nanoTime() - startNanos) / 1e6);
    }

    /** For a query whose ORDER BY leaves ties. */
    TimedResult sortValues() {
        return new TimedResult(values.stream().sorted().toList(), elapsedMillis);
    }

    TimedResult checkValues(List<String> expectedValues) {
        if (!values.equals(expectedValues)) {
            throw new IllegalStateException("a query returned %s instead of %s".formatted(values, expectedValues));
        }
        return this;
    }
}
