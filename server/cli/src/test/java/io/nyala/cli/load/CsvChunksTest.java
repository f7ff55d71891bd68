package io.nyala.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.load.CsvRecords.Row;
import io.nyala.common.NyalaException;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class CsvChunksTest {
    private static final List<String> PIECES =
            List.of("a", "b", ",", ",", "\t", "\n", "\n", "\r", "\r\n", " ", "\"", "\"\"", ",\"x\ny\",", "\n\"\r\"\n");

    @Test
    void parsesChunksLikeTheWholeText() throws IOException {
        Random random = new Random(1);
        int validCount = 0;
        for (int round = 0; round < 20_000; round++) {
            StringBuilder builder = new StringBuilder();
            random.ints(random.nextInt(25), 0, PIECES.size()).forEach(index -> builder.append(PIECES.get(index)));
            String text = builder.toString();
            char delimiter = random.nextInt(4) == 0 ? '\t' : ',';
            List<String> expected = new ArrayList<>();
            validCount +=
                    addRows(new CsvChunks.Chunk(shortenLineBreaks(text, delimiter), 1), delimiter, expected) ? 1 : 0;

            List<String> actual = new ArrayList<>();
            CsvChunks chunks = new CsvChunks(Reader.of(text), delimiter, '"', 1, 1 + random.nextInt(12));
            CsvChunks.Chunk chunk = chunks.readChunk();
            while (chunk != null && addRows(chunk, delimiter, actual)) {
                chunk = chunks.readChunk();
            }
            assertThat(actual)
                    .as("round %d: %s", round, text.chars().boxed().toList())
                    .isEqualTo(expected);
        }
        assertThat(validCount).isBetween(5000, 19_000);
    }

    /** The reference for CR CR LF: it is one line break, unless it is in a field that starts with a quote. */
    private static String shortenLineBreaks(String text, char delimiter) {
        String quotedField = "(?<![^%1$s\r\n])[ \t&&[^%1$s]]*\"(?:[^\"]|\"\")*+\"?".formatted(delimiter);
        return Pattern.compile("(" + quotedField + ")|\r\r+\n")
                .matcher(text)
                .replaceAll(match -> match.group(1) == null ? "\n" : "$1");
    }

    /** Returns false after an error, whose message it adds too. */
    private static boolean addRows(CsvChunks.Chunk chunk, char delimiter, List<String> rows) throws IOException {
        try (CsvRecords records = new CsvRecords(chunk, delimiter, '"')) {
            for (Row row = records.readRow(); row != null; row = records.readRow()) {
                rows.add(row.lineNumber() + Arrays.toString(row.fields()) + Arrays.toString(row.isQuoted()));
            }
            return true;
        } catch (NyalaException e) {
            rows.add(e.getMessage());
            return false;
        }
    }
}
