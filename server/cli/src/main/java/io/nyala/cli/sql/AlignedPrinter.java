package io.nyala.cli.sql;

import java.io.PrintWriter;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jline.utils.WCWidth;

/** Prints rows as a table. Column widths follow the rows read so far, so that a large result needs little memory. */
final class AlignedPrinter {
    private static final int PAGE_ROW_COUNT = 1000;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\n]]");

    private final ResultSet rows;
    private final PrintWriter output;
    private final int[] widths;
    private final boolean[] isRightAligned;

    AlignedPrinter(ResultSet rows, PrintWriter output) throws SQLException {
        this.rows = rows;
        this.output = output;
        widths = new int[rows.getMetaData().getColumnCount()];
        isRightAligned = new boolean[widths.length];
    }

    void printRows() throws SQLException {
        String[][] header = new String[widths.length][];
        for (int index = 0; index < widths.length; index++) {
            header[index] = measureCell(index, rows.getMetaData().getColumnLabel(index + 1));
            isRightAligned[index] = ExportPrinters.isNumber(rows.getMetaData(), index + 1);
        }
        List<String[][]> page = readPage();
        printRow(header);
        output.println(
                Arrays.stream(widths).mapToObj(width -> "-".repeat(width + 2)).collect(Collectors.joining("+")));
        long rowCount = 0;
        while (!page.isEmpty()) {
            page.forEach(this::printRow);
            rowCount += page.size();
            page = readPage();
        }
        output.println("(" + rowCount + (rowCount == 1 ? " row)" : " rows)"));
    }

    private List<String[][]> readPage() throws SQLException {
        List<String[][]> page = new ArrayList<>();
        while (page.size() < PAGE_ROW_COUNT && rows.next()) {
            String[][] cells = new String[widths.length][];
            for (int index = 0; index < widths.length; index++) {
                cells[index] = measureCell(index, Objects.requireNonNullElse(rows.getString(index + 1), "NULL"));
            }
            page.add(cells);
        }
        return page;
    }

    /** Returns the lines of text, with control characters made visible so that data cannot drive the terminal. */
    private String[] measureCell(int columnIndex, String text) {
        String[] lines = CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> "\\\\x%02X".formatted((int) match.group().charAt(0)))
                .split("\n", -1);
        for (String line : lines) {
            widths[columnIndex] = Math.max(widths[columnIndex], getWidth(line));
        }
        return lines;
    }

    private void printRow(String[][] cells) {
        int lineCount =
                Arrays.stream(cells).mapToInt(lines -> lines.length).max().orElse(0);
        for (int lineIndex = 0; lineIndex < lineCount; lineIndex++) {
            StringJoiner line = new StringJoiner(" | ", " ", "");
            for (int index = 0; index < cells.length; index++) {
                String text = lineIndex < cells[index].length ? cells[index][lineIndex] : "";
                String padding = " ".repeat(widths[index] - getWidth(text));
                line.add(isRightAligned[index] ? padding + text : text + padding);
            }
            output.print(line.toString().stripTrailing() + "\n");
        }
    }

    private static int getWidth(String text) {
        return text.codePoints()
                .map(codePoint -> Math.max(0, WCWidth.wcwidth(codePoint)))
                .sum();
    }
}
