package io.nyala.coordinator.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.coordinator.copy.InputBuffer.IncompleteInputException;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.runtime.spool.InputSpool;
import io.nyala.runtime.spool.SpoolDirectory;
import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.type.DataType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A splitter that runs out of input at every chunk of the spool still finds each row once, with its line number. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RowSplitterTest {
    private static final int CHUNK_BYTES = InputSpool.CHUNK_BYTES;

    /** The first row ends one byte before a chunk does, and the longest spans several chunks. */
    private static final List<Integer> ROW_LENGTHS =
            List.of(CHUNK_BYTES - 1, 10, 3 * CHUNK_BYTES, 20, CHUNK_BYTES, 3 * CHUNK_BYTES, 30);

    private record SplitRow(int length, long lineNumber) {}

    @TempDir
    Path directory;

    @Test
    void resumesCsvRowsAndIgnoresTheTextAfterTheEndMarker() throws IOException {
        StringBuilder text = new StringBuilder();
        List<SplitRow> expectedRows = new ArrayList<>();
        for (int length : ROW_LENGTHS) {
            text.append("\"\n").repeat('x', length - 3).append("\"\r\n");
            expectedRows.add(new SplitRow(length, 1 + 2L * expectedRows.size()));
        }
        text.append("\\.\r\n").repeat("ignored\r\n", CHUNK_BYTES);
        CopyOptions options = CopyOptions.parseOptions(Map.of("format", "csv"), true, List.of("note"));

        assertThat(splitRows(text.toString().getBytes(UTF_8), input -> new TextRowSplitter(input, options)))
                .isEqualTo(expectedRows);
    }

    @Test
    void splitsAndParsesRandomQuotedFields() throws IOException {
        SplittableRandom random = new SplittableRandom(581);
        List<String> columnNames = List.of("first", "second");
        CopyOptions options = CopyOptions.parseOptions(Map.of("format", "csv"), true, columnNames);
        StringBuilder text = new StringBuilder();
        List<SplitRow> expectedRows = new ArrayList<>();
        long lineNumber = 1;
        for (int rowIndex = 0; rowIndex < 3000; rowIndex++) {
            List<String> values = List.of(createText(random), createText(random));
            String suffix = random.nextInt(4) == 0 ? "x" : "";
            String row = quoteField(values.getFirst()) + suffix + "," + quoteField(values.getLast());
            BytesVectorBuilder[] fields = {
                new BytesVectorBuilder(DataType.TEXT, 1), new BytesVectorBuilder(DataType.TEXT, 1)
            };
            // The bytes after the row belong to other rows.
            byte[] bytes = (row + createText(random)).getBytes(UTF_8);
            int length = row.getBytes(UTF_8).length;

            new TextFieldParser(options, columnNames).parseFields(bytes, 0, length, fields);

            assertThat(fields[0].build().getValue(DataType.TEXT, 0)).isEqualTo(values.getFirst() + suffix);
            assertThat(fields[1].build().getValue(DataType.TEXT, 0)).isEqualTo(values.getLast());
            text.append(row).append('\n');
            expectedRows.add(new SplitRow(length, lineNumber));
            lineNumber += 1 + row.chars().filter(character -> character == '\n').count();
        }

        assertThat(splitRows(text.toString().getBytes(UTF_8), input -> new TextRowSplitter(input, options)))
                .isEqualTo(expectedRows);
    }

    @Test
    void resumesTheBinaryHeaderAndBinaryRows() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(bytes);
        output.write(BinaryRowSplitter.SIGNATURE);
        output.writeInt(0);
        output.writeInt(3 * CHUNK_BYTES);
        output.write(new byte[3 * CHUNK_BYTES]);
        List<SplitRow> expectedRows = new ArrayList<>();
        for (int length : ROW_LENGTHS.reversed()) {
            output.writeShort(1);
            output.writeInt(length - Integer.BYTES);
            output.write(new byte[length - Integer.BYTES]);
            expectedRows.add(new SplitRow(length, 1L + expectedRows.size()));
        }
        output.writeShort(-1);

        assertThat(splitRows(bytes.toByteArray(), input -> new BinaryRowSplitter(input, 1)))
                .isEqualTo(expectedRows);
    }

    /** In a search of 8 bytes at a time, the characters after the quote and the line breaks are the likely false matches. */
    private static String createText(SplittableRandom random) {
        String characters = "\"\"#,\n\r\u000b\u00a2abc";
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(random.nextInt(100) == 0 ? 9000 : 30), 0, characters.length())
                .forEach(index -> text.append(characters.charAt(index)));
        return text.toString();
    }

    private static String quoteField(String value) {
        return '"' + value.replace("\"", "\"\"") + '"';
    }

    /** The spool receives one more chunk each time that the splitter has run out of input. */
    private List<SplitRow> splitRows(byte[] content, Function<InputBuffer, RowSplitter> splitterFactory)
            throws IOException {
        Semaphore chunkPermits = new Semaphore(0);
        InputStream source = new ByteArrayInputStream(content) {
            @Override
            public int readNBytes(byte[] buffer, int offset, int length) {
                chunkPermits.acquireUninterruptibly();
                return super.readNBytes(buffer, offset, length);
            }
        };
        MemoryQuota quota = new MemoryQuota(new MemoryPool(1L << 40), "results", 0);
        List<SplitRow> rows = new ArrayList<>();
        try (InputSpool spool = new InputSpool(
                source, new SpoolDirectory(directory, quota, DiskLimit.ofBytes(Long.MAX_VALUE)), 5L * CHUNK_BYTES)) {
            InputBuffer input = new InputBuffer(spool.openReader());
            RowSplitter splitter = splitterFactory.apply(input);
            for (long receivedBytes = 0; ; ) {
                try {
                    BytesVectorBuilder row = new BytesVectorBuilder(DataType.BYTEA, 1);
                    if (!splitter.splitRow(row)) {
                        return rows;
                    }
                    rows.add(new SplitRow(row.build().lengths()[0], splitter.getLineNumber()));
                } catch (IncompleteInputException _) {
                    input.resetToMark();
                    chunkPermits.release();
                    receivedBytes += CHUNK_BYTES;
                    long releasedBytes = input.getConsumedByteCount() / CHUNK_BYTES * CHUNK_BYTES;
                    spool.getBufferedFuture(receivedBytes - releasedBytes).join();
                }
            }
        }
    }
}
