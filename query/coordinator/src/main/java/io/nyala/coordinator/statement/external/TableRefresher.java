package io.nyala.coordinator.statement.external;

import com.google.protobuf.ByteString;
import io.nyala.coordinator.copy.ExactText;
import io.nyala.coordinator.copy.LoadWarnings;
import io.nyala.coordinator.inference.TableInference;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.definition.Definitions;
import io.nyala.coordinator.statement.definition.PolicyTypes;
import io.nyala.coordinator.write.MaintenanceTransaction;
import io.nyala.external.iceberg.IcebergCatalogs;
import io.nyala.external.iceberg.IcebergSource;
import io.nyala.external.iceberg.RestrictedTableException;
import io.nyala.external.table.AddedFile;
import io.nyala.external.table.AddedFileReservation;
import io.nyala.external.table.ColumnChanges;
import io.nyala.external.table.ExternalDefinition;
import io.nyala.external.table.ParquetTree;
import io.nyala.external.table.RefreshContext;
import io.nyala.external.table.RefreshState;
import io.nyala.external.table.SourceStatistics;
import io.nyala.external.table.TableSource;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.storage.importing.ColumnCoverage;
import io.nyala.storage.importing.TreeDescription;
import io.nyala.storage.write.DeletionVectorWriter;
import io.nyala.storage.write.FileIdRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds the changes that make an external table equal to its source to a transaction. Confined to the session's thread. */
final class TableRefresher implements AutoCloseable {
    private final StatementContext context;
    private final IcebergCatalogs catalogs;
    private final ExternalDefinition definition;
    private final LoadWarnings warnings = new LoadWarnings();
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final RefreshContext refresh;

    TableRefresher(StatementContext context, IcebergCatalogs catalogs, ExternalDefinition definition) {
        this.catalogs = catalogs;
        this.context = context;
        this.definition = definition;
        refresh = new RefreshContext(
                Objects.requireNonNull(context.getSession().getServices().externalFiles()),
                warnings::addWarning,
                () -> {
                    if (isClosed.get()) {
                        throw new CancellationException("the statement has ended");
                    }
                },
                new AddedFileReservation());
    }

    /**
     * Returns the id of the new table.
     *
     * @param declaredColumns empty if the source determines the columns. Those of a dump may be only the initial ones
     * @param declaredKey null if the source determines the partition key
     */
    int createTable(QualifiedName name, List<Column> declaredColumns, @Nullable List<String> declaredKey) {
        TableSource source = runCancellable(() -> openSource(false));
        TableSource.Shape shape = runCancellable(() -> declaredColumns.isEmpty()
                ? source.describeShape(null)
                : new TableSource.Shape(
                        declaredColumns,
                        source instanceof ParquetTree tree ? tree.findPartitionKey(declaredColumns) : List.of()));
        int tableId = Definitions.createTable(
                        context,
                        name,
                        shape.columns(),
                        declaredKey == null ? shape.partitionKey() : declaredKey,
                        List.of())
                .getId();
        context.addChange(
                new Change.SetExtension(tableId, Extension.TABLE_EXTERNAL_DEFINITION, definition.encodeDefinition()));
        if (!declaredColumns.isEmpty()) {
            refreshColumns(context.getScope().getSnapshot().findTable(tableId).orElseThrow(), source);
        }
        refreshFiles(tableId, source, true);
        return tableId;
    }

    /** Returns whether it has added any change. */
    boolean refreshTable(TableMetadata table, boolean isFull) {
        TableSource source;
        try {
            source = runCancellable(() -> openSource(isFull));
        } catch (RestrictedTableException e) {
            markRestricted(table.getId());
            throw e;
        }
        if (table.isRestrictedAtSource()) {
            context.addChange(
                    new Change.SetExtension(table.getId(), Extension.TABLE_EXTERNAL_RESTRICTION, ByteString.EMPTY));
        }
        return refreshFiles(table.getId(), source, refreshColumns(table, source) || table.isRestrictedAtSource());
    }

    /** The rows of the last refresh are now hidden ones. The mark has its own transaction, since the statement fails. */
    private void markRestricted(int tableId) {
        MaintenanceTransaction.runStatement(context.getSession().getServices(), marking -> {
            MetadataSnapshot snapshot = marking.getScope().getSnapshot();
            snapshot.findTable(tableId)
                    .filter(table -> !table.isRestrictedAtSource() && snapshot.hasFeature(Feature.SOURCE_RESTRICTIONS))
                    .ifPresent(_ -> marking.addChange(new Change.SetExtension(
                            tableId, Extension.TABLE_EXTERNAL_RESTRICTION, ByteString.copyFrom(new byte[] {1}))));
        });
    }

    private boolean refreshColumns(TableMetadata table, TableSource source) {
        List<Change> changes = ColumnChanges.listChanges(
                table, runCancellable(() -> source.describeShape(table)).columns());
        if (!changes.isEmpty()) {
            PolicyTypes.addCheckedChanges(context, changes, context::addRefreshChanges);
        }
        return !changes.isEmpty();
    }

    boolean isInCatalog() {
        return runCancellable(() -> catalogs.hasTable(definition));
    }

    List<String> listNamespaceTables() {
        return runCancellable(() -> catalogs.listTables(definition));
    }

    @Override
    public void close() {
        isClosed.set(true);
        refresh.reservation().close();
        warnings.sendWarnings(context.getSession());
    }

    private boolean refreshFiles(int tableId, TableSource source, boolean hasOtherChanges) {
        TableMetadata table =
                context.getScope().getSnapshot().findTable(tableId).orElseThrow();
        SourceStatistics statistics = new SourceStatistics(table);
        TableSource.Difference difference = runCancellable(() -> source.compareFiles(table, statistics));
        List<Change> changes = new ArrayList<>();
        if (!difference.removedFileIds().isEmpty()) {
            changes.add(new Change.DeleteFiles(tableId, difference.removedFileIds()));
        }
        if (!difference.addedFiles().isEmpty()) {
            changes.addAll(addFiles(
                    tableId,
                    difference.addedFiles(),
                    runCancellable(() -> statistics.buildStatistics(refresh, difference.addedFiles()))));
        }
        if (changes.isEmpty()
                && !hasOtherChanges
                && difference.state().equals(RefreshState.readState(table).sourceState())) {
            return false;
        }
        changes.addFirst(RefreshState.createUpdate(table, difference.state()));
        context.addRefreshChanges(changes);
        return true;
    }

    private List<Change> addFiles(int tableId, List<AddedFile> addedFiles, WriteStatistics statistics) {
        long writeId = context.getSession().getCatalogCalls().beginWrite();
        context.getTransaction().getOpenWrites().addWrite(writeId);
        FileIdRange fileIds = new FileIdRange(writeId);
        List<NewFile> files = addedFiles.stream()
                .map(file -> file.toNewFile(fileIds.allocateFileId()))
                .toList();
        Change addition = new Change.AddFiles(tableId, files, statistics);
        if (addedFiles.stream().allMatch(file -> file.deletedRows().isEmpty())) {
            return List.of(addition);
        }
        DeletionVectorWriter writer =
                new DeletionVectorWriter(context.getSession().getServices().fileStore(), fileIds);
        for (int index = 0; index < files.size(); index++) {
            if (!addedFiles.get(index).deletedRows().isEmpty()) {
                writer.addVector(
                        files.get(index).fileId(), addedFiles.get(index).deletedRows());
            }
        }
        return List.of(addition, context.awaitResult(writer.finishWrite(tableId)));
    }

    private TableSource openSource(boolean isFull) {
        return definition.isIceberg()
                ? new IcebergSource(refresh, catalogs, definition, isFull)
                : new ParquetTree(refresh, definition, this::inferShape, ExactText::parseValue);
    }

    private TableSource.Shape inferShape(TreeDescription tree) {
        TableInference inference = TableInference.ofTree(
                tree,
                ColumnCoverage.parseOption(
                        definition.getText(ExternalDefinition.EXCLUDE_COLUMNS), warnings::addWarning));
        return new TableSource.Shape(inference.getColumns(), inference.getPartitionKey());
    }

    private <T> T runCancellable(Supplier<T> task) {
        return context.awaitResult(CompletableFuture.supplyAsync(
                task,
                runnable ->
                        Thread.ofPlatform().daemon().name("external-refresh").start(runnable)));
    }
}
