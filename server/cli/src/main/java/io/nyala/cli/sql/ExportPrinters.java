package io.nyala.cli.sql;

import java.io.PrintWriter;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/** Prints rows for other programs to read. */
final class ExportPrinters {
    private static final Pattern CSV_SPECIAL = Pattern.compile("^(\\\\\\.)?$|[\",\r\n]");
    private static final Set<Integer> NUMBER_TYPES =
            Set.of(Types.SMALLINT, Types.INTEGER, Types.BIGINT, Types.REAL, Types.DOUBLE, Types.NUMERIC);

    /** The server describes structs and maps as json. */
    private static final Set<String> JSON_TYPE_NAMES = Set.of("json", "jsonb");

    /** In the result set of a JDBC array, the first column is the index. */
    private static final int ELEMENT_COLUMN_NUMBER = 2;

    private ExportPrinters() {}

    static boolean isNumber(ResultSetMetaData columns, int columnNumber) throws SQLException {
        return NUMBER_TYPES.contains(columns.getColumnType(columnNumber));
    }

    /** As in COPY, NULL is an empty field. An empty string and the end-of-data marker are quoted. */
    static void printCsv(ResultSet rows, PrintWriter output) throws SQLException {
        String[] fields = new String[rows.getMetaData().getColumnCount()];
        for (int index = 0; index < fields.length; index++) {
            fields[index] = quoteField(rows.getMetaData().getColumnLabel(index + 1));
        }
        output.print(String.join(",", fields) + "\n");
        while (rows.next()) {
            for (int index = 0; index < fields.length; index++) {
                String text = rows.getString(index + 1);
                fields[index] = text == null ? "" : quoteField(text);
            }
            output.print(String.join(",", fields) + "\n");
        }
    }

    /** Prints one array with an object per row. Numbers keep all their digits; NaN and infinities are strings. */
    static void printJson(ResultSet rows, PrintWriter output) throws SQLException {
        ResultSetMetaData columns = rows.getMetaData();
        try (JsonGenerator json = JsonMapper.shared()
                .writer()
                .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
                .createGenerator(output)) {
            json.writeStartArray();
            while (rows.next()) {
                json.writeStartObject();
                for (int number = 1; number <= columns.getColumnCount(); number++) {
                    json.writeName(columns.getColumnLabel(number));
                    writeJsonValue(rows, number, json);
                }
                json.writeEndObject();
            }
            json.writeEndArray();
        }
        output.println();
    }

    private static void writeJsonValue(ResultSet rows, int columnNumber, JsonGenerator json) throws SQLException {
        ResultSetMetaData columns = rows.getMetaData();
        String text = rows.getString(columnNumber);
        if (text == null) {
            json.writeNull();
        } else if (columns.getColumnType(columnNumber) == Types.ARRAY) {
            json.writeStartArray();
            try (ResultSet elements = rows.getArray(columnNumber).getResultSet()) {
                while (elements.next()) {
                    writeJsonValue(elements, ELEMENT_COLUMN_NUMBER, json);
                }
            }
            json.writeEndArray();
        } else if (JSON_TYPE_NAMES.contains(columns.getColumnTypeName(columnNumber))) {
            json.writeRawValue(text);
        } else if (columns.getColumnType(columnNumber) == Types.BIT) {
            json.writeBoolean(rows.getBoolean(columnNumber));
        } else if (isNumber(columns, columnNumber) && Character.isDigit(text.charAt(text.length() - 1))) {
            json.writeNumber(text);
        } else {
            json.writeString(text);
        }
    }

    private static String quoteField(String text) {
        return CSV_SPECIAL.matcher(text).find() ? '"' + text.replace("\"", "\"\"") + '"' : text;
    }
}
