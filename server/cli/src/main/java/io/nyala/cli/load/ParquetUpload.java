package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.copy.ParquetOptions;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.column.Column;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.importing.ColumnMatcher;
import io.nyala.storage.importing.PartitionPath;
import io.nyala.storage.importing.UploadStream;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.commons.io.IOUtils;

/** Sends Parquet files, and ORC files after their conversion, as one UploadStream. */
final class ParquetUpload {
    private final TargetTable table;
    private final CsvOptions csvOptions;
    private final List<InputFile> files;
    private final List<UploadStream.Entry> entries;

    ParquetUpload(TargetTable table, CsvOptions csvOptions, List<InputFile> files) {
        this.table = table;
        this.csvOptions = csvOptions;
        this.files = files;
        entries = files.stream().map(this::createEntry).toList();
    }

    /** Checks the columns of a Parquet file before anything is sent. */
    private UploadStream.Entry createEntry(InputFile file) {
        try {
            Map<Column, Object> directoryTexts = table.getDirectoryTexts(file, csvOptions);
            Set<Column> fileColumns = ColumnMatcher.matchColumns(
                            Objects.requireNonNull(file.parquetSchema()), table.columns(), table.coverage())
                    .keySet();
            table.recordInputNames(listNames(file));
            table.recordInputColumns(column -> fileColumns.contains(column) || directoryTexts.containsKey(column));
            List<PartitionPath.Assignment> assignments = directoryTexts.entrySet().stream()
                    .map(entry -> new PartitionPath.Assignment(entry.getKey().name(), (String) entry.getValue()))
                    .toList();
            return new UploadStream.Entry(file.name(), file.sizeBytes(), assignments);
        } catch (NyalaException e) {
            throw StorageErrors.addFileName(file.name(), e);
        }
    }

    private static List<String> listNames(InputFile file) {
        return Objects.requireNonNull(file.parquetSchema()).columns().stream()
                .map(FileColumn::name)
                .toList();
    }

    /** Returns the number of rows. */
    long sendFiles(Connection connection, ProgressBar progress) throws IOException, SQLException {
        String sql = "COPY %s FROM STDIN (FORMAT %s, EXCLUDE_COLUMNS %s, ALLOW_ROUNDING %b%s)"
                .formatted(
                        table.sqlName(),
                        UploadStream.COPY_FORMAT,
                        SqlQuoting.quoteLiteral(
                                String.join(",", table.coverage().excludedNames())),
                        table.allowsRounding(),
                        table.coverage().listsAnyColumn(table.columns())
                                ? ", " + ParquetOptions.OMIT_COLUMNS_OPTION
                                : "");
        return CopyStream.copyData(connection, sql, stream -> {
            DataOutputStream output = new DataOutputStream(stream);
            for (int index = 0; index < files.size(); index++) {
                InputFile file = files.get(index);
                if (file.format() == InputFile.Format.ORC) {
                    sendOrcFile(file, entries.get(index), output);
                    progress.addBytes(file.sizeBytes());
                    continue;
                }
                UploadStream.writeEntry(output, entries.get(index));
                try (InputStream content = progress.openFile(file.path())) {
                    if (IOUtils.copyLarge(content, output) != file.sizeBytes()) {
                        throw new NyalaException(
                                SqlState.IO_ERROR, "file \"" + file.name() + "\" changed during the load");
                    }
                }
            }
            UploadStream.writeEnd(output);
        });
    }

    private void sendOrcFile(InputFile file, UploadStream.Entry entry, DataOutputStream output) throws IOException {
        Path path = Files.createTempFile("nyala-load-", ".parquet");
        try {
            OrcConverter.convertFile(
                    file.path(),
                    new BufferedOutputStream(Files.newOutputStream(path)),
                    true,
                    table.coverage().findExcludedNames(listNames(file), table.columns()),
                    table.allowsRounding());
            UploadStream.writeEntry(output, new UploadStream.Entry(file.name(), Files.size(path), entry.assignments()));
            Files.copy(path, output);
        } catch (NyalaException e) {
            throw StorageErrors.addFileName(file.name(), e);
        } finally {
            Files.delete(path);
        }
    }
}
