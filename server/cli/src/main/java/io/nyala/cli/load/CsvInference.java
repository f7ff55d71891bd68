package io.nyala.cli.load;

import io.nyala.cli.load.CsvHeaders.RepeatedName;
import io.nyala.cli.load.CsvRecords.Row;
import io.nyala.common.NyalaException;
import io.nyala.coordinator.inference.TableInference;
import io.nyala.coordinator.inference.TextTypeInference;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a whole CSV file to find the types of its columns. */
record CsvInference(CsvOptions options, TableInference table, CsvHeaders headers) {
    private record ChunkResult(
            List<TextTypeInference> inferences, @Nullable RepeatedName repeatedName) {}

    void addFile(InputFile file) throws IOException {
        CsvLayout layout = CsvLayout.detectLayout(file, List.of(), options);
        headers.checkNames(layout);
        Set<String> excludedNames = table.findExcludedNames(layout.names());
        AtomicReference<@Nullable RepeatedName> firstRepeatedName = new AtomicReference<>();
        List<TextTypeInference> inferences = createInferences(layout);
        try (Stream<CsvChunks.Chunk> chunks =
                CsvChunks.streamChunks(file, Files.newInputStream(file.path()), layout.delimiter(), options)) {
            chunks.gather(CsvChunks.parseInParallel(chunk -> inferChunk(layout, excludedNames, chunk)))
                    .forEachOrdered(result -> {
                        for (int index = 0; index < inferences.size(); index++) {
                            inferences.get(index).mergeInference(result.inferences.get(index), true);
                        }
                        firstRepeatedName.compareAndSet(null, result.repeatedName);
                    });
        }
        headers.addTextFile(file, layout, inferences, firstRepeatedName.get());
        table.addTextColumns(layout.names(), inferences);
    }

    private List<TextTypeInference> createInferences(CsvLayout layout) {
        return layout.names().stream()
                .map(_ -> new TextTypeInference(options.getNotation()))
                .toList();
    }

    private ChunkResult inferChunk(CsvLayout layout, Set<String> excludedNames, CsvChunks.Chunk chunk) {
        List<String> names = layout.names();
        List<TextTypeInference> inferences = createInferences(layout);
        int[] fieldIndexes = IntStream.range(0, names.size())
                .filter(index -> !excludedNames.contains(names.get(index)))
                .toArray();
        RepeatedName repeatedName = null;
        try (CsvRecords records = new CsvRecords(chunk, layout.delimiter(), options.getQuote())) {
            for (Row row = records.readRow(); row != null; row = records.readRow()) {
                if (layout.acceptRow(row, options)) {
                    addFields(row, fieldIndexes, names, inferences);
                    repeatedName = repeatedName != null ? repeatedName : findRepeatedName(row, names);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new ChunkResult(inferences, repeatedName);
    }

    private static @Nullable RepeatedName findRepeatedName(Row row, List<String> names) {
        for (int index = 0; index < names.size(); index++) {
            if (row.fields()[index].equals(names.get(index))) {
                return new RepeatedName(names.get(index), row.lineNumber());
            }
        }
        return null;
    }

    private static void addFields(Row row, int[] fieldIndexes, List<String> names, List<TextTypeInference> inferences) {
        for (int index : fieldIndexes) {
            try {
                inferences.get(index).addField(row.fields()[index]);
            } catch (NyalaException e) {
                throw CsvRecords.addPosition(row.lineNumber(), names.get(index), e);
            }
        }
    }
}
