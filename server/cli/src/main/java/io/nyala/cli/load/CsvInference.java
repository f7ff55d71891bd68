package io.nyala.cli.load;

import io.nyala.cli.load.CsvRecords.Row;
import io.nyala.common.NyalaException;
import io.nyala.coordinator.inference.TableInference;
import io.nyala.coordinator.inference.TextTypeInference;
import io.nyala.storage.importing.ColumnCoverage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads a whole CSV file to find the types of its columns. */
record CsvInference(CsvOptions options, ColumnCoverage coverage, TableInference table) {
    void addFile(InputFile file) throws IOException {
        CsvLayout layout = CsvLayout.detectLayout(file, List.of(), options);
        for (String name : layout.names()) {
            if (!options.hasHeader && name.matches("[-+]?\\d[-+\\d.,:/ TZ]*")) {
                throw CsvRecords.createError(layout.headerLine(), "\"" + name + "\" could be a column name or a value")
                        .withHint("Use --header or --no-header.");
            }
        }
        List<TextTypeInference> inferences = createInferences(layout);
        try (Stream<CsvChunks.Chunk> chunks =
                CsvChunks.streamChunks(file, Files.newInputStream(file.path()), layout.delimiter(), options)) {
            chunks.gather(CsvChunks.parseInParallel(chunk -> inferChunk(layout, chunk)))
                    .forEachOrdered(results -> IntStream.range(0, results.size())
                            .forEach(index -> inferences.get(index).mergeInference(results.get(index), true)));
        }
        table.addTextColumns(layout.names(), inferences);
    }

    private List<TextTypeInference> createInferences(CsvLayout layout) {
        return layout.names().stream()
                .map(_ -> new TextTypeInference(options.getNotation()))
                .toList();
    }

    private List<TextTypeInference> inferChunk(CsvLayout layout, CsvChunks.Chunk chunk) {
        List<String> names = layout.names();
        List<TextTypeInference> inferences = createInferences(layout);
        int[] fieldIndexes = IntStream.range(0, names.size())
                .filter(index -> !coverage.isListed(names.get(index)))
                .toArray();
        try (CsvRecords records = new CsvRecords(chunk, layout.delimiter())) {
            for (Row row = records.readRow(); row != null; row = records.readRow()) {
                if (layout.acceptRow(row, options)) {
                    addFields(row, fieldIndexes, names, inferences);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return inferences;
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
