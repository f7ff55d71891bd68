package io.nyala.coordinator.statement;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.copy.ExactText;
import io.nyala.coordinator.inference.TableInference;
import io.nyala.coordinator.inference.TextNotation;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.metadata.ImportedFiles;
import io.nyala.metadata.NewFile;
import io.nyala.metadata.TableMetadata;
import io.nyala.parser.ast.AlterAction;
import io.nyala.storage.FileStore;
import io.nyala.storage.ImportOptions;
import io.nyala.storage.ImportResult;
import io.nyala.storage.StorageErrors;
import io.nyala.storage.TreeDescription;
import io.nyala.storage.external.ColumnCoverage;
import io.nyala.vector.DataType;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Imports a tree of the workers' import directories. */
final class FileImport {
    private static final String SKIP_STOPPED_WORKERS = "skip_stopped_workers";

    private final StatementContext context;
    private final AlterAction.ImportFiles action;
    private final LoadWarnings warnings = new LoadWarnings();

    FileImport(StatementContext context, AlterAction.ImportFiles action) {
        this.context = context;
        this.action = action;
        // The import directory is shared by all tables, so owning one table must not give access to it.
        context.getScope().catalog().checkSuperuser("import files");
        for (String name : action.options().keySet()) {
            if (!name.equals(ColumnCoverage.OPTION_NAME) && !name.equals(SKIP_STOPPED_WORKERS)) {
                throw new NyalaException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized");
            }
        }
    }

    TableInference inferTable() {
        ImportOptions options = createOptions(null);
        TreeDescription tree = context.awaitResult(getFileStore().describeTree(options));
        TableInference inference = new TableInference(TextNotation.DEFAULT, options.coverage());
        tree.schemasByPath().forEach((path, schema) -> {
            try {
                inference.addParquetSchema(schema);
            } catch (NyalaException e) {
                throw StorageErrors.addFileName(path, e);
            }
        });
        tree.pathsInTree().forEach(inference::addDirectories);
        return inference;
    }

    void importFiles(TableMetadata table) {
        ImportOptions options = createOptions(
                action.isNewOnly() ? context.getScope().getSnapshot().getImportedFiles(table.getId()) : null);
        long writeId = context.getSession().getCatalogCalls().beginWrite();
        context.getTransaction().addWrite(writeId);
        ImportResult result =
                context.awaitResult(getFileStore().importFiles(table, options, writeId, ExactText::parseValue));
        warnings.sendWarnings(context.getSession());
        List<NewFile> files = result.addition().files();
        // A run that finds nothing new must not use up a metadata version or the load label.
        if (!action.isNewOnly() || result.sources() != null) {
            context.getTransaction().labelWrite(table);
            context.addChange(result.addition());
            Optional.ofNullable(result.sources()).ifPresent(context::addChange);
        }
        long rowCount = context.getTransaction()
                .getReportedRowCount(
                        context.getScope().getSnapshot(),
                        files.stream().mapToLong(NewFile::rowCount).sum());
        context.getSession()
                .sendNotice(Notice.ofInformation(
                        "imported %d files with %d rows".formatted(rowCount == 0 ? 0 : files.size(), rowCount)));
    }

    private ImportOptions createOptions(@Nullable ImportedFiles skippedFiles) {
        String skipsStoppedWorkers =
                action.options().getOrDefault(SKIP_STOPPED_WORKERS, Boolean.toString(action.isNewOnly()));
        return new ImportOptions(
                action.path(),
                action.isMove(),
                ColumnCoverage.parseOption(action.options().get(ColumnCoverage.OPTION_NAME), warnings::addWarning),
                skippedFiles,
                (Boolean) ExactText.parseValue(DataType.BOOLEAN, skipsStoppedWorkers));
    }

    private FileStore getFileStore() {
        return context.getSession().getServices().fileStore();
    }
}
