package io.nyala.coordinator.modification;

import io.nyala.analyzer.context.ChangedRows;
import io.nyala.analyzer.query.TableScans;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.driver.Plan;
import io.nyala.coordinator.label.SourceQuery;
import io.nyala.coordinator.session.RowSource;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.transaction.KeySource;
import io.nyala.coordinator.write.FileLocker;
import io.nyala.coordinator.write.KeyChecker;
import io.nyala.coordinator.write.TableWriteRunner;
import io.nyala.execution.write.TableWrites;
import io.nyala.execution.write.WriteResult;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.Change;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.parser.ast.RowAction;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.runtime.attempt.QueryResult;
import io.nyala.runtime.history.AttemptProfile;
import io.nyala.runtime.spool.ResultSpool;
import io.nyala.storage.importing.ValueValidator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One DELETE, UPDATE or MERGE on one snapshot. It finds the files with changed rows, locks them, and writes their
 * deletion vectors or replacements. The changed rows are either computed once and spooled on the coordinator, or again by each step.
 */
public final class Modification implements AutoCloseable {
    /** Above this many changed rows, repeating their query on the workers beats passing them through the coordinator. */
    private static final long MAX_SPOOLED_ROW_COUNT = 250_000;

    /** The classes of data exceptions, constraint violations and cardinality violations. */
    private static final String INVALID_ROW_STATES = "2[123]...";

    /** After this many restarts the statement locks the whole table, so that a series of other commits cannot starve it. */
    private static final int MAX_UNLOCKED_RESTART_COUNT = 2;

    private enum Spooling {
        NEVER,
        IF_SMALL,
        ALWAYS
    }

    private final StatementContext context;
    private final SnapshotScope scope;
    private final Statement.ModifyRows statement;
    private final TableMetadata table;
    private final TableWriteRunner writer;
    private final Spooling spooling;
    private final Plan searchPlan;
    private final SourceQuery source;
    private final ChangedRows analyzedRows;
    private ChangedRows rows;
    private @Nullable QueryResult searchResult;
    /** Null unless searchResult has all changed rows. */
    private @Nullable ResultSpool spooledRows;

    /** All changed rows, if a write has had to spool them after the search. */
    private @Nullable QueryResult respooledResult;

    private long rowCount;

    public Modification(
            StatementContext context, SnapshotScope scope, Statement.ModifyRows statement, ChangedRows changedRows) {
        this.context = context;
        this.scope = scope;
        this.statement = statement;
        analyzedRows = changedRows;
        table = changedRows.table();
        source = new SourceQuery(
                scope,
                Plans.selectColumns(
                        changedRows.root(),
                        changedRows.listColumns().stream().distinct().toList()),
                changedRows.dependencies());
        writer = new TableWriteRunner(context, table);
        boolean mayReturnDuplicates = !statement.returning().isEmpty() && statement.hasSource() && !statement.isMerge();
        rows = mayReturnDuplicates
                ? RewritePlanner.removeDuplicates(changedRows, scope.columnAllocator())
                : changedRows;
        spooling = chooseSpooling(context, statement, rows);
        searchPlan = switch (spooling) {
            case NEVER -> planCounts();
            case IF_SMALL ->
                context.getRunner()
                        .createPlan(
                                scope,
                                new PlanNode.Limit(rows.root(), 0, MAX_SPOOLED_ROW_COUNT + 1),
                                rows.listColumns());
            case ALWAYS -> context.getRunner().createPlan(scope, rows.root(), rows.listColumns());
        };
    }

    /** Returns the plan of the first step, which finds the changed rows. */
    public Plan getSearchPlan() {
        return searchPlan;
    }

    public AttemptProfile getSearchProfile() {
        return Objects.requireNonNull(searchResult).profile();
    }

    /**
     * Adds the changes to the transaction, and returns the modification that has found them, which the caller closes.
     *
     * @param replanner plans the statement on a new snapshot, after another commit has replaced one of its files
     */
    public Modification applyWithRestarts(boolean isProfiled, Supplier<Modification> replanner) {
        Modification modification = this;
        FileLocker locker = new FileLocker(context);
        try {
            for (int restartCount = 0; !modification.tryApply(isProfiled, locker); restartCount++) {
                modification.close();
                context.getScopes().discardScope();
                if (restartCount == MAX_UNLOCKED_RESTART_COUNT) {
                    locker.lockTable(modification.table.getId());
                }
                modification = replanner.get();
            }
            return modification;
        } catch (RuntimeException | Error e) {
            modification.close();
            throw e;
        } finally {
            locker.withdrawRetainedRequest();
        }
    }

    /** Returns false, and adds no change, if a file with a changed row has left the table. */
    private boolean tryApply(boolean isProfiled, FileLocker locker) {
        context.getTransaction().getPendingChanges().checkUsedColumns(scope.committedSnapshot(), rows);
        FileChanges changes = findChanges(isProfiled);
        if (spooledRows != null) {
            validateExternalText(spooledRows, changes);
        }
        List<Long> fileIds = changes.listFileIds();
        if (changes.hasDuplicates() && statement.upsert() != null) {
            throw KeyChecker.createRepeatedRowError();
        } else if (changes.hasDuplicates() && statement.isMerge()) {
            throw new NyalaException(SqlState.CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time")
                    .withHint("Ensure that not more than one source row matches any one target row.");
        } else if (!lockFiles(locker, fileIds)) {
            return false;
        }
        List<Change> fileChanges = writeChangedFiles(changes);
        WriteResult insertion = changes.insertedRowCount() > 0 && statement.upsert() == null
                ? runWrite(createPlanner(changes).createInsertion(), changes.insertedRowCount())
                : null;
        if (!context.isFlushing()) {
            context.getTransaction().labelWrite(table);
            context.getTransaction().getLabels().recordSource(source);
        }
        if (statement.upsert() == null
                && statement.actions().stream().anyMatch(action -> action.kind() == RowAction.Kind.INSERT)) {
            context.getTransaction().getLabels().recordMerge(scope.committedSnapshot(), this::writeEmptyTableInsertion);
        }
        context.addChanges(fileChanges, findKeySource());
        // Apart from the rewritten rows, so that the transaction checks it like an INSERT.
        if (insertion != null) {
            context.addChange(new Change.AddFiles(table.getId(), insertion.files(), insertion.statistics()));
        }
        rowCount = changes.changedRowCount() + changes.insertedRowCount();
        return true;
    }

    public long getReportedRowCount() {
        return context.getTransaction().getReportedRowCount(scope.getSnapshot(), rowCount);
    }

    /** Returns the rows of RETURNING. Closing them closes this. */
    public RowSource readReturnedRows() {
        if (getReportedRowCount() == 0) {
            close();
            return RowSource.ofBatches(List.of());
        }
        return RowSource.ofSpool(
                Objects.requireNonNull(searchResult).rows(),
                rows.returnedColumns().size(),
                this::close);
    }

    @Override
    public void close() {
        if (searchResult != null) {
            searchResult.close();
        }
        if (respooledResult != null) {
            respooledResult.close();
        }
    }

    /** Whether each evaluation of root on one snapshot gives the same rows. */
    static boolean isRepeatable(PlanNode root) {
        return PlanProperties.isDeterministic(root)
                && !PlanTraversal.containsNode(root, PlanNode.VirtualScan.class::isInstance);
    }

    /** Returns rows as if its target had only the files fileIds. */
    static ChangedRows restrictTarget(ChangedRows rows, List<Long> fileIds) {
        return rows.withRoot(PlanTraversal.rewriteBottomUp(rows.root(), node -> {
            if (!(node instanceof PlanNode.TableScan scan) || !scan.outputs().contains(rows.fileId())) {
                return node;
            }
            return fileIds.isEmpty()
                    ? new PlanNode.Filter(scan, Expression.Literal.FALSE)
                    : TableScans.selectFiles(scan, rows.fileId(), fileIds);
        }));
    }

    private static Spooling chooseSpooling(StatementContext context, Statement.ModifyRows statement, ChangedRows rows) {
        if (RewritePlanner.isRowByRow(rows) && statement.returning().isEmpty()) {
            return Spooling.NEVER;
        } else if (!statement.returning().isEmpty() || !isRepeatable(rows.root())) {
            return Spooling.ALWAYS;
        }
        return context.getSession().getSettings().getDisabledRules().contains(OptionalRule.CHECK_BENEFITS)
                ? Spooling.NEVER
                : Spooling.IF_SMALL;
    }

    /**
     * A write validates text only if its own plan scans an external table, which that of spooled rows does not. The spool also has
     * the values that a row keeps, in which release 0.5 may have stored invalid text. So after an error only the others count.
     */
    private void validateExternalText(ResultSpool spool, FileChanges changes) {
        if (!scansExternalTable(analyzedRows)) {
            return;
        }
        try {
            validateText(spool, Plans.mapList(rows.valuesByColumnId().values(), rows.listColumns()::indexOf));
        } catch (NyalaException e) {
            if (e.getSqlState() != SqlState.CHARACTER_NOT_IN_REPERTOIRE
                    || changes.listFileIds().isEmpty()) {
                throw e;
            }
            Plan plan = createPlan(new RewritePlanner(scope, writer, rows).selectChangedText(changes.listFileIds()));
            try (QueryResult result =
                    context.getRunner().runPlan(plan, context.getRunner().getRunOptions(true, false))) {
                validateText(
                        result.rows(),
                        IntStream.range(0, rows.valuesByColumnId().size())
                                .boxed()
                                .toList());
            }
        }
    }

    /** @param columnIndexes the index in spool of each assigned column */
    private void validateText(ResultSpool spool, List<Integer> columnIndexes) {
        spool.readBatches().forEachRemaining(batch -> {
            Iterator<Integer> indexes = columnIndexes.iterator();
            rows.valuesByColumnId()
                    .forEach((columnId, value) -> ValueValidator.validateEncoding(
                            table.findColumn(columnId).orElseThrow().name(),
                            value.type(),
                            batch.getColumn(indexes.next())));
        });
    }

    private boolean scansExternalTable(ChangedRows changedRows) {
        return PlanTraversal.findNodes(changedRows.root(), PlanNode.TableScan.class).stream()
                .anyMatch(scan -> ScanTableIds.getTable(scope.getSnapshot(), scan.tableId())
                        .isExternal());
    }

    /** Makes all later plans read the changed rows from spool. */
    private void useSpooledRows(ResultSpool spool) {
        rows = rows.withRoot(TableWrites.createScan(
                "changed rows", rows.listColumns(), spool::readBatches, (double) spool.getRowCount()));
    }

    private FileChanges findChanges(boolean isProfiled) {
        searchResult =
                context.getRunner().runPlan(searchPlan, context.getRunner().getRunOptions(true, isProfiled));
        ResultSpool spool = searchResult.rows();
        if (spooling == Spooling.NEVER) {
            return FileChanges.decodeBatches(spool::readBatches);
        } else if (spooling == Spooling.ALWAYS || spool.getRowCount() <= MAX_SPOOLED_ROW_COUNT) {
            useSpooledRows(spool);
            spooledRows = spool;
        } else {
            spool.close();
        }
        try (QueryResult counts =
                context.getRunner().runPlan(planCounts(), context.getRunner().getRunOptions(true, false))) {
            return FileChanges.decodeBatches(counts.rows()::readBatches);
        }
    }

    private KeySource findKeySource() {
        List<Integer> keyIds = PrimaryKey.of(table).columnIds();
        boolean assignsKey = statement.actions().stream()
                .filter(action -> action.kind() == RowAction.Kind.UPDATE)
                .flatMap(action -> action.assignments().stream())
                .flatMap(assignment -> assignment.columnNames().stream())
                .anyMatch(name ->
                        keyIds.contains(table.findColumn(name).orElseThrow().id()));
        return assignsKey ? KeySource.UNKNOWN : statement.upsert() == null ? KeySource.MOVED : KeySource.UPSERTED;
    }

    /** Gives each file with a changed row either a deletion vector or a replacement. */
    private List<Change> writeChangedFiles(FileChanges changes) {
        List<DataFile> files = table.findFilesById(changes.listFileIds());
        RowDeleter deleter = new RowDeleter(context, scope, table, changes);
        List<DataFile> markedFiles = deleter.chooseFiles(files);
        List<Change> fileChanges = new ArrayList<>();
        CompletableFuture<Change.DeleteRows> deletion =
                markedFiles.isEmpty() ? null : deleter.writeVectors(markedFiles, rows, spooledRows);
        // An upsert writes all its rows at once, so that a stream of them adds one file per partition and statement.
        boolean isUpsert = statement.upsert() != null;
        Set<DataFile> updatedFiles = new HashSet<>(markedFiles);
        updatedFiles.addAll(
                Plans.filterList(files, file -> isUpsert && changes.countChangedRows(file) == file.getLiveRowCount()));
        updatedFiles.removeIf(file -> changes.countUpdatedRows(file) == 0);
        long newRowCount =
                updatedFiles.stream().mapToLong(changes::countUpdatedRows).sum()
                        + (isUpsert ? changes.insertedRowCount() : 0);
        if (newRowCount > 0) {
            WriteResult result = writeStoredValues(
                    changes,
                    planner -> planner.createUpdate(Plans.mapList(updatedFiles, DataFile::fileId), isUpsert),
                    newRowCount);
            fileChanges.add(new Change.AddFiles(table.getId(), result.files(), result.statistics()));
        }
        if (deletion != null) {
            fileChanges.add(context.awaitResult(deletion));
        }
        List<DataFile> removedFiles = Plans.filterList(files, Predicate.not(Set.copyOf(markedFiles)::contains));
        if (!removedFiles.isEmpty()) {
            fileChanges.add(new Change.DeleteFiles(table.getId(), Plans.mapList(removedFiles, DataFile::fileId)));
        }
        List<DataFile> rewrittenFiles = Plans.filterList(
                removedFiles, file -> changes.countRemainingRows(file) > 0 && !updatedFiles.contains(file));
        if (!rewrittenFiles.isEmpty()) {
            WriteResult result = writeStoredValues(
                    changes,
                    planner -> planner.createRewrite(Plans.mapList(rewrittenFiles, DataFile::fileId)),
                    rewrittenFiles.stream()
                            .mapToLong(changes::countRemainingRows)
                            .sum());
            fileChanges.add(new Change.AddFiles(
                    table.getId(), Plans.mapList(result.files(), TableWrites::removeFileKey), result.statistics()));
        }
        return fileChanges;
    }

    /** Writes the rows that the statement would insert if its table were empty. Returns nothing if it would fail. */
    private Optional<Change> writeEmptyTableInsertion() {

        try {
            Plan plan = createPlan(
                    new RewritePlanner(scope, writer, restrictTarget(analyzedRows, List.of())).createInsertion());
            WriteResult result = writer.runWrite(plan, context.getRunner().getRunOptions(true, false))
                    .files();
            return Optional.of(new Change.AddFiles(table.getId(), result.files(), result.statistics()));
        } catch (NyalaException e) {
            if (e.getSqlState().getCode().matches(INVALID_ROW_STATES)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private Plan planCounts() {
        return createPlan(FileChanges.createQuery(rows, statement.hasSource(), scope.columnAllocator()));
    }

    /** No other session sees a file that is not committed, so it needs no lock. */
    private boolean lockFiles(FileLocker locker, List<Long> fileIds) {
        Set<Long> committedIds = RowDeleter.findPresentIds(scope.committedSnapshot(), table.getId(), fileIds);
        return committedIds.isEmpty() || locker.lockRows(table.getId(), committedIds);
    }

    private RewritePlanner createPlanner(FileChanges changes) {
        return new RewritePlanner(
                scope,
                writer,
                changes.hasDuplicates() ? RewritePlanner.removeDuplicates(rows, scope.columnAllocator()) : rows);
    }

    /**
     * Runs a write that also copies stored values. If its plan scans an external table, it validates those too, and release 0.5 may
     * have stored invalid text. After that error it is repeated with spooled rows, of which only the changed values are validated.
     */
    private WriteResult writeStoredValues(
            FileChanges changes, Function<RewritePlanner, PlanNode> writeFactory, long expectedRowCount) {
        try {
            return runWrite(writeFactory.apply(createPlanner(changes)), expectedRowCount);
        } catch (NyalaException e) {
            if (e.getSqlState() != SqlState.CHARACTER_NOT_IN_REPERTOIRE || !scansExternalTable(rows)) {
                throw e;
            }
        }
        respooledResult = context.getRunner()
                .runPlan(
                        context.getRunner().createPlan(scope, rows.root(), rows.listColumns()),
                        context.getRunner().getRunOptions(true, false));
        useSpooledRows(respooledResult.rows());
        validateExternalText(respooledResult.rows(), changes);
        return runWrite(writeFactory.apply(createPlanner(changes)), expectedRowCount);
    }

    private WriteResult runWrite(PlanNode write, long expectedRowCount) {
        return writer.writeExactRowCount(createPlan(write), expectedRowCount);
    }

    private Plan createPlan(PlanNode root) {
        return context.getRunner().createPlan(scope, root, root.getOutputColumns());
    }
}
