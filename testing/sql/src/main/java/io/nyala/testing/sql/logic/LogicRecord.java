package io.nyala.testing.sql.logic;

import java.util.ArrayList;
import java.util.List;

/**
 * One statement or query of a file in the sqllogictest format.
 *
 * @param prelude the comments, blank lines and conditions before the header
 * @param header the words of the line that starts with "statement" or "query"
 * @param resultLines the lines after the separator
 */
public record LogicRecord(
        int lineNumber, List<String> prelude, List<String> header, String sql, List<String> resultLines) {
    private static final String SEPARATOR = "----";

    public static List<LogicRecord> parseRecords(String text) {
        List<String> lines = text.lines().toList();
        List<LogicRecord> records = new ArrayList<>();
        int preludeIndex = 0;
        int index = 0;
        while (index < lines.size()) {
            String line = lines.get(index);
            if (!line.startsWith("statement") && !line.startsWith("query")) {
                index++;
                continue;
            }
            int endIndex = index;
            while (endIndex < lines.size() && !lines.get(endIndex).isEmpty()) {
                endIndex++;
            }
            List<String> body = lines.subList(index + 1, endIndex);
            int separatorIndex = body.contains(SEPARATOR) ? body.indexOf(SEPARATOR) : body.size();
            records.add(new LogicRecord(
                    index + 1,
                    lines.subList(preludeIndex, index),
                    List.of(line.strip().split(" +", -1)),
                    String.join("\n", body.subList(0, separatorIndex)),
                    body.subList(Math.min(separatorIndex + 1, body.size()), body.size())));
            index = endIndex;
            preludeIndex = endIndex;
        }
        return records;
    }

    public boolean isQuery() {
        return header.getFirst().equals("query");
    }

    /** Evaluates the skipif and onlyif conditions for the system with engineName. */
    public boolean appliesTo(String engineName) {
        return prelude.stream()
                .map(line -> line.split(" +", -1))
                .noneMatch(words -> (words[0].equals("skipif") && words[1].equals(engineName))
                        || (words[0].equals("onlyif") && !words[1].equals(engineName)));
    }

    /** Returns the record's text without its prelude. */
    public String formatBody() {
        List<String> lines = new ArrayList<>(List.of(String.join(" ", header), sql));
        if (isQuery() && !header.contains("error")) {
            lines.add(SEPARATOR);
            lines.addAll(resultLines);
        }
        return String.join("\n", lines) + "\n";
    }
}
