package io.nyala.runtime.attempt;

import io.nyala.execution.memory.MemoryContentionException;
import io.nyala.runtime.history.TrackedQuery;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The steps of one plan, in the order of their calls: admitQuery, runAttempts, close. Confined to the session's thread. */
public final class PlanExecution implements AutoCloseable {
    private final QueryRequest request;
    private final TrackedQuery query;
    private final CachedQuery cache;
    private final Function<QueryRequest, AdmittedQuery> admissionFactory;
    private @Nullable AdmittedQuery admitted;

    PlanExecution(
            QueryRequest request,
            TrackedQuery query,
            CachedQuery cache,
            Function<QueryRequest, AdmittedQuery> admissionFactory) {
        this.request = request;
        this.query = query;
        this.cache = cache;
        this.admissionFactory = admissionFactory;
    }

    /** Returns the result if the query cache has it. Otherwise it blocks until the query has its slots, and returns null. */
    public @Nullable QueryResult admitQuery() {
        QueryResult cachedResult = cache.findResult(request);
        if (cachedResult != null) {
            recordSuccess(cachedResult);
            return cachedResult;
        }
        admitted = admissionFactory.apply(cache.addAggregateKeys(request));
        admitted.acquireSlots();
        return null;
    }

    /** Blocks until one attempt has succeeded as a whole, or none may follow. It throws the errors of the coordinator itself. */
    public QueryOutcome runAttempts() {
        QueryOutcome outcome = Objects.requireNonNull(admitted).runAttempts();
        if (outcome instanceof QueryOutcome.Succeeded(QueryResult result)) {
            close();
            cache.recordResult(result);
            recordSuccess(result);
        }
        return outcome;
    }

    /** Prepares a further runAttempts, for which the query keeps its slots. Returns false if it may not start again. */
    public boolean raiseAdmission(MemoryContentionException refusal) {
        return admitted != null && admitted.raiseAdmission(refusal);
    }

    /** Releases the slots. */
    @Override
    public void close() {
        if (admitted != null) {
            admitted.close();
            admitted = null;
        }
    }

    private void recordSuccess(QueryResult result) {
        query.updateInfo(info -> info.setResultRowCount(result.rows().getRowCount()));
        query.recordSuccess(request.query().plan(), result.profile(), result.lateReports());
    }
}
