package io.nyala.parquet;

import com.google.protobuf.ByteString;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Struct;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads and writes Parquet with DuckDB. Values travel as text, and are boxed as TypeKind documents. */
final class DuckDbOracle {
    private DuckDbOracle() {}

    static void executeSql(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    static List<List<Object>> readRows(Path path, List<FileColumn.Supported> columns) throws SQLException {
        String outputs = columns.stream()
                .map(column -> formatAsText('"' + column.name() + '"', column.getType()))
                .collect(Collectors.joining(", "));
        List<List<Object>> rows = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT " + outputs + " FROM read_parquet('" + path + "')")) {
            while (result.next()) {
                List<Object> row = new ArrayList<>();
                for (FileColumn.Supported column : columns) {
                    row.add(parseValue(result.getObject(row.size() + 1), column.getType()));
                }
                rows.add(row);
            }
        }
        return rows;
    }

    private static String formatAsText(String operand, DataType type) {
        if (type.kind() == TypeKind.STRUCT) {
            return IntStream.range(0, type.children().size())
                    .mapToObj(index -> "'f" + index + "': "
                            + formatAsText(
                                    "struct_extract(%s, '%s')".formatted(operand, type.getFieldName(index)),
                                    type.getChildType(index)))
                    .collect(Collectors.joining(", ", "if(" + operand + " IS NULL, NULL, {", "})"));
        }
        String template = switch (type.kind()) {
            case ARRAY -> "list_transform(%s, lambda x: " + formatAsText("x", type.getElementType()) + ")";
            case MAP -> "list_transform(map_entries(%s), lambda x: " + formatAsText("x", type.getElementType()) + ")";
            case REAL, DOUBLE -> "%s::DOUBLE";
            case BYTEA -> "hex(%s)";
            case DATE -> "(%s - DATE '1970-01-01')";
            case TIME, TIMESTAMP, TIMESTAMPTZ -> "epoch_us(%s)";
            case INTERVAL ->
                "(12 * year(%1$s) + month(%1$s)) || ' ' || day(%1$s) || ' ' || (hour(%1$s) * 3600000000"
                        + " + minute(%1$s) * 60000000 + microsecond(%1$s))";
            default -> "%s";
        };
        return "(" + template.formatted(operand) + (type.children().isEmpty() ? ")::VARCHAR" : ")");
    }

    private static Object parseValue(Object value, DataType type) throws SQLException {
        if (value != null && !type.children().isEmpty()) {
            List<Object> items = new ArrayList<>();
            for (Object item :
                    value instanceof Array array ? (Object[]) array.getArray() : ((Struct) value).getAttributes()) {
                items.add(parseValue(item, type.getChildType(items.size())));
            }
            return items;
        }
        if (!(value instanceof String text)) {
            return null;
        }
        return switch (type.kind()) {
            case BOOLEAN -> Boolean.valueOf(text);
            case REAL, DOUBLE -> Double.valueOf(text.replace("nan", "NaN").replace("inf", "Infinity"));
            case NUMERIC -> new BigDecimal(text);
            case BYTEA -> ByteString.fromHex(text);
            case TEXT, JSON, UUID -> text;
            case INTERVAL -> {
                long[] parts = Arrays.stream(text.split(" "))
                        .mapToLong(Long::parseLong)
                        .toArray();
                yield new Interval((int) parts[0], (int) parts[1], parts[2]);
            }
            default -> Long.valueOf(text);
        };
    }
}
