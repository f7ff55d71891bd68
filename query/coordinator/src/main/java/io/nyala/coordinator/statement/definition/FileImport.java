package io.nyala.coordinator.statement.definition;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.copy.ExactText;
import io.nyala.coordinator.copy.LoadWarnings;
import io.nyala.coordinator.inference.TableInference;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.metadata.Change;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parquet.WideLoads;
import io.nyala.parser.ast.AlterAction;
import io.nyala.storage.FileImporter;
import io.nyala.storage.importing.ColumnCoverage;
import io.nyala.storage.importing.ImportOptions;
import io.nyala.storage.importing.ImportResult;
import io.nyala.storage.importing.TreeDescription;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Imports a tree of the workers' import directories. */
final class FileImport {
    private static final String SKIP_STOPPED_WORKERS = "skip_stopped_workers";
    private static final String SKIP_HIDDEN_FILES = "skip_hidden_files";
    private static final String RECORD_ONLY = "record_only";
    private static final String ALL_RECORDED = "all_recorded";
    private static final String KEEP_HARD_LINKS = "keep_hard_links";
    private static final String ALL_FILES_CURRENT = "all_files_current";
    private static final String RETURN_STAGED_SOURCES = "return_staged_sources";
    private static final Set<String> OPTION_NAMES = Set.of(
            ColumnCoverage.OPTION_NAME,
            SKIP_STOPPED_WORKERS,
            SKIP_HIDDEN_FILES,
            RECORD_ONLY,
            ALL_RECORDED,
            KEEP_HARD_LINKS,
            ALL_FILES_CURRENT,
            RETURN_STAGED_SOURCES);

    private final StatementContext context;
    private final AlterAction.ImportFiles action;
    private final LoadWarnings warnings = new LoadWarnings();

    FileImport(StatementContext context, AlterAction.ImportFiles action) {
        this.context = context;
        this.action = action;
        // The import directory is shared by all tables, so owning one table must not give access to it.
        context.getScope().catalog().checkSuperuser("import files");
        for (String name : action.options().keySet()) {
            if (!OPTION_NAMES.contains(name)) {
                throw new NyalaException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized");
            }
        }
        if (action.isMove() && getBooleanOption(RECORD_ONLY, false)) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "option RECORD_ONLY cannot be combined with MOVE");
        } else if (!action.isMove() && getBooleanOption(KEEP_HARD_LINKS, false)) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "option KEEP_HARD_LINKS requires MOVE");
        }
    }

    TableInference inferTable() {
        ImportOptions options = createOptions(null);
        TreeDescription tree = context.awaitResult(getFileStore().describeTree(options));
        return TableInference.ofTree(tree, options.coverage());
    }

    void importFiles(TableMetadata table) {
        if (table.isTemporary() && action.isMove()) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "cannot MOVE files into a temporary table");
        }
        checkImportsAreRecorded(table);
        ImportOptions options = createOptions(
                action.isNewOnly() ? context.getScope().getSnapshot().getImportedFiles(table.getId()) : null);
        long writeId = context.getSession().getCatalogCalls().beginWrite(table.isTemporary());
        context.getTransaction().getOpenWrites().addWrite(writeId);
        ImportResult result;
        try (WideLoads.Permit _ = WideLoads.acquireImportPermit(
                WideLoads.estimateBytes(table.getColumns().stream().map(Column::type)),
                context.getSession().getCancellation()::checkNotCancelled)) {
            result = context.awaitResult(getFileStore().importFiles(table, options, writeId, ExactText::parseValue));
        }
        warnings.sendWarnings(context.getSession());
        List<NewFile> files = result.addition().files();
        context.getTransaction().labelWrite(table);
        // A run that finds nothing new must not use up a metadata version.
        if (!action.isNewOnly() || !result.records().isEmpty()) {
            context.addChange(result.addition());
            result.records().forEach(context::addChange);
        }
        long rowCount = context.getTransaction()
                .getReportedRowCount(
                        context.getScope().getSnapshot(),
                        files.stream().mapToLong(NewFile::rowCount).sum());
        context.getSession()
                .sendNotice(Notice.ofInformation(
                        "imported %d files with %d rows".formatted(rowCount == 0 ? 0 : files.size(), rowCount)));
    }

    private void checkImportsAreRecorded(TableMetadata table) {
        if (table.getExtensions().getValue(Extension.TABLE_UNRECORDED_IMPORTS).isEmpty()) {
            return;
        }
        if (getBooleanOption(ALL_RECORDED, false)) {
            context.addChange(
                    new Change.SetExtension(table.getId(), Extension.TABLE_UNRECORDED_IMPORTS, ByteString.EMPTY));
        } else if (action.isNewOnly() && !getBooleanOption(RECORD_ONLY, false)) {
            throw new NyalaException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "cannot tell which files are new: table \"%s\" was filled by a release that did not record imports"
                                    .formatted(table.getName()))
                    .withHint(
                            "Run IMPORT FILES FROM 'path' (RECORD_ONLY) for each path that was imported before the upgrade, if any. "
                                    + "Then repeat this statement once with the option ALL_RECORDED.");
        }
    }

    private boolean getBooleanOption(String name, boolean defaultValue) {
        String text = action.options().get(name);
        return text == null ? defaultValue : (Boolean) ExactText.parseValue(DataType.BOOLEAN, text);
    }

    private ImportOptions createOptions(@Nullable ImportedFiles skippedFiles) {
        return new ImportOptions(
                action.path(),
                action.isMove(),
                ColumnCoverage.parseOption(action.options().get(ColumnCoverage.OPTION_NAME), warnings::addWarning),
                skippedFiles,
                getBooleanOption(SKIP_STOPPED_WORKERS, action.isNewOnly()),
                getBooleanOption(SKIP_HIDDEN_FILES, false),
                getBooleanOption(RECORD_ONLY, false),
                getBooleanOption(KEEP_HARD_LINKS, false),
                getBooleanOption(ALL_FILES_CURRENT, false),
                getBooleanOption(RETURN_STAGED_SOURCES, false));
    }

    private FileImporter getFileStore() {
        return context.getSession().getServices().fileStore();
    }
}
