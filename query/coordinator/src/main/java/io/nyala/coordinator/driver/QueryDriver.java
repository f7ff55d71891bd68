package io.nyala.coordinator.driver;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.execution.memory.MemoryContentionException;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.relation.TableHistory;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.runtime.attempt.FaultDeadline;
import io.nyala.runtime.attempt.PlanExecution;
import io.nyala.runtime.attempt.QueryOutcome;
import io.nyala.runtime.attempt.QueryOutcome.Failed;
import io.nyala.runtime.attempt.QueryOutcome.MemoryRefused;
import io.nyala.runtime.attempt.QueryOutcome.MetadataCorrupt;
import io.nyala.runtime.attempt.QueryOutcome.RollupEntryMissing;
import io.nyala.runtime.attempt.QueryOutcome.RowLimitExceeded;
import io.nyala.runtime.attempt.QueryOutcome.Succeeded;
import io.nyala.runtime.attempt.QueryRequest;
import io.nyala.runtime.attempt.QueryResult;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.runtime.history.TrackedQuery;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The only loop that runs a query again on the same snapshot: it binds a plan, has it admitted, runs its attempts, and acts on
 * their QueryOutcome. Each object drives one query. Confined to the session's thread. See journal/query-driver.md.
 */
final class QueryDriver {
    private final QuerySession session;
    private final QueryServices services;
    private final TrackedQuery trackedQuery;
    private final FaultDeadline faultDeadline;
    private final Plan plan;
    private final RunOptions options;
    private final Consumer<PlannedQuery> limitCheck;

    /** Has the slots of the current plan. It is null while a plan is bound, since samples need slots of their own. */
    private @Nullable PlanExecution execution;

    /**
     * @param plan the statement's plan, also for a sample or a key query
     * @param limitCheck throws if a bound plan may not run
     */
    QueryDriver(
            QuerySession session,
            QueryServices services,
            TrackedQuery trackedQuery,
            FaultDeadline faultDeadline,
            Plan plan,
            RunOptions options,
            Consumer<PlannedQuery> limitCheck) {
        this.session = session;
        this.services = services;
        this.trackedQuery = trackedQuery;
        this.faultDeadline = faultDeadline;
        this.plan = plan;
        this.options = options;
        this.limitCheck = limitCheck;
    }

    /** Returns Succeeded, or the outcome for which binder has no further plan. That is never MemoryRefused or MetadataCorrupt. */
    QueryOutcome runQuery(PlanBinder binder) {
        try {
            while (true) {
                QueryOutcome outcome = execution == null ? bindAndRun(binder) : runStep(execution::runAttempts);
                switch (outcome) {
                    case Succeeded _ -> {
                        return outcome;
                    }
                    case MemoryRefused(MemoryContentionException error) -> {
                        if (execution != null && execution.raiseAdmission(error)) {
                            continue;
                        }
                        outcome = new Failed(error);
                    }
                    case MetadataCorrupt(NyalaException error) -> {
                        releaseExecution();
                        if (MetadataRepairWait.awaitRetry(session)) {
                            continue;
                        }
                        outcome = new Failed(explainError(error));
                    }
                    case RowLimitExceeded _, RollupEntryMissing _, Failed _ -> {}
                }
                releaseExecution();
                if (!binder.revisePlan(outcome)) {
                    return outcome;
                }
            }
        } finally {
            releaseExecution();
        }
    }

    private QueryOutcome bindAndRun(PlanBinder binder) {
        PlannedQuery query;
        try {
            query = binder.bindPlan();
            limitCheck.accept(query);
        } catch (NyalaException e) {
            return QueryOutcome.ofError(e);
        }
        session.prepareWait();
        return runStep(() -> {
            PlanExecution created =
                    services.runner().createExecution(createRequest(query), trackedQuery, faultDeadline);
            execution = created;
            QueryResult cachedResult = created.admitQuery();
            return cachedResult == null ? created.runAttempts() : new Succeeded(cachedResult);
        });
    }

    /** Runs step until it ends or the statement is cancelled. */
    private QueryOutcome runStep(Supplier<QueryOutcome> step) {
        QueryOutcome outcome;
        try {
            outcome = session.getCancellation().runCancellable(trackedQuery::cancelQuery, step);
        } catch (NyalaException e) {
            outcome = QueryOutcome.ofError(e);
        }
        return outcome instanceof Failed(NyalaException error) ? new Failed(explainError(error)) : outcome;
    }

    private void releaseExecution() {
        if (execution != null) {
            execution.close();
            execution = null;
        }
    }

    private QueryRequest createRequest(PlannedQuery query) {
        return new QueryRequest(
                query,
                plan.scope().getSnapshot(),
                services.metadata()::getSnapshot,
                services.fileStore()::getConfirmations,
                plan.scope().evaluationContext(),
                options,
                session.getCatalogCalls().createWriteOpener(this::writesTemporaryTable));
    }

    /** The snapshot of CREATE TABLE AS may lack its table. */
    private boolean writesTemporaryTable() {
        return session.getTemporarySchema().isCreated()
                && PlanTraversal.findNodes(plan.analyzedRoot(), PlanNode.TableWrite.class).stream()
                        .anyMatch(write -> plan.scope()
                                .getSnapshot()
                                .findTable((int) write.tableId())
                                .map(TableMetadata::isTemporary)
                                .orElse(true));
    }

    /** Returns the error that the client may see. */
    private NyalaException explainError(NyalaException error) {
        // A missing file is reported as an outage if another holder is down.
        if (error.hasKind(ErrorKind.CORRUPTION)
                || (error.getCause() instanceof NyalaException cause && cause.hasKind(ErrorKind.CORRUPTION))) {
            checkVersionsAreRetained();
        }
        return BarrierErrors.redactError(error, plan);
    }

    /** A file of an expired version is missing, not damaged. */
    private void checkVersionsAreRetained() {
        TableHistory history = services.metadata().getSnapshot().getHistory();
        plan.query().plan().fragments().stream()
                .flatMap(fragment -> PlanTraversal.findNodes(fragment.root(), PlanNode.TableScan.class).stream())
                .forEach(scan -> history.checkRetained(
                        ScanTableIds.getVersion(plan.scope().getSnapshot(), scan.tableId())));
    }
}
