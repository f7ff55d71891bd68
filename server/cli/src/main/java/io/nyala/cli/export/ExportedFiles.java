package io.nyala.cli.export;

import io.nyala.coordinator.copy.ParquetCopyWriter;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.PhysicalFormat;
import io.nyala.storage.importing.ColumnMatcher;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/** Writes the files of one tree, and gives them one schema. Confined to one thread. */
final class ExportedFiles {
    /**
     * The server uses the scale that is closest to the requested one and holds a file's values. So the maximum fails only if
     * it leaves a file too few integer digits, and the minimum of those results only if no decimal holds all values.
     */
    private static final List<IntBinaryOperator> SCALE_CHOICES =
            List.of(Math::max, Math::min, (first, second) -> first == second ? first : ParquetCopyWriter.TEXT_SCALE);

    /** @param scales as in ParquetCopyWriter.SCALES_OPTION */
    private record ExportedFile(Path path, String query, List<Integer> scales) {}

    private final Connection connection;
    private final List<ExportedFile> files = new ArrayList<>();

    /** @param connection in a transaction with one snapshot */
    ExportedFiles(Connection connection) {
        this.connection = connection;
    }

    /** Returns the row count of query. */
    long addFile(Path path, String query) throws IOException, SQLException {
        long rowCount = copyRows(path, query, "");
        files.add(new ExportedFile(path, query, readScales(path)));
        return rowCount;
    }

    /** Writes the files again whose unconstrained numerics have other types than those of the whole tree. */
    void unifySchemas() throws IOException, SQLException {
        for (IntBinaryOperator choice : SCALE_CHOICES) {
            List<Integer> scales = IntStream.range(0, files.getFirst().scales.size())
                    .mapToObj(index -> chooseScale(index, choice))
                    .toList();
            requestScales(scales);
        }
    }

    /** Returns the scales of the first file. */
    List<Integer> getScales() {
        return files.getFirst().scales;
    }

    /** Writes the files again that have other scales. */
    void requestScales(List<Integer> scales) throws IOException, SQLException {
        String option = scales.stream()
                .map(String::valueOf)
                .collect(Collectors.joining(",", ", " + ParquetCopyWriter.SCALES_OPTION + " '", "'"));
        for (int index = 0; index < files.size(); index++) {
            ExportedFile file = files.get(index);
            if (!file.scales.equals(scales)) {
                Files.delete(file.path);
                copyRows(file.path, file.query, option);
                files.set(index, new ExportedFile(file.path, file.query, readScales(file.path)));
            }
        }
    }

    private int chooseScale(int numericIndex, IntBinaryOperator choice) {
        return files.stream()
                .mapToInt(file -> file.scales.get(numericIndex))
                .reduce((first, second) -> Math.min(first, second) == ParquetCopyWriter.TEXT_SCALE
                        ? ParquetCopyWriter.TEXT_SCALE
                        : choice.applyAsInt(first, second))
                .orElseThrow();
    }

    private long copyRows(Path path, String query, String furtherOptions) throws IOException, SQLException {
        try (OutputStream output = Files.newOutputStream(path, StandardOpenOption.CREATE_NEW)) {
            return connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (%s) TO STDOUT (FORMAT parquet%s)".formatted(query, furtherOptions), output);
        }
    }

    /** Whether scalar has one of the scales. */
    static boolean hasScale(FileColumn.ScalarType scalar) {
        return scalar.isUnconstrainedNumeric() || scalar.format() == PhysicalFormat.NUMERIC_TEXT;
    }

    /** Returns the leaves of each column. */
    static List<List<FileColumn.Leaf>> readLeaves(Path path) throws IOException {
        try (ChannelInput input = new ChannelInput(path)) {
            return FooterParser.readFooter(input).schema().columns().stream()
                    .map(column -> ColumnMatcher.requireSupported(column).listLeaves())
                    .toList();
        }
    }

    private static List<Integer> readScales(Path path) throws IOException {
        return readLeaves(path).stream()
                .flatMap(List::stream)
                .map(FileColumn.Leaf::scalar)
                .filter(ExportedFiles::hasScale)
                .map(scalar -> scalar.isUnconstrainedNumeric() ? scalar.decimalScale() : ParquetCopyWriter.TEXT_SCALE)
                .toList();
    }
}
