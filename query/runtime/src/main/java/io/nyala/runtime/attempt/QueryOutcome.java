package io.nyala.runtime.attempt;

import io.nyala.common.NyalaException;
import io.nyala.execution.memory.MemoryContentionException;
import io.nyala.metadata.blob.CorruptBlobException;
import io.nyala.worker.Failures;
import io.nyala.worker.proto.Failure;

/** How the attempts of one admitted plan have ended. The caller decides whether the query runs again, and with which plan. */
public sealed interface QueryOutcome {
    /** The receiver closes result. */
    record Succeeded(QueryResult result) implements QueryOutcome {}

    /** Other queries hold the memory that the plan needs. It can succeed with a higher admission. */
    record MemoryRefused(MemoryContentionException error) implements QueryOutcome {}

    /** This worker's copy of a manifest is corrupt. The plan can succeed once the copy has been repaired. */
    record MetadataCorrupt(NyalaException error) implements QueryOutcome {}

    /** An operator has emitted far more rows than the plan assumed. limitIndex is an index in PlanChecks.rowLimits. */
    record RowLimitExceeded(int limitIndex) implements QueryOutcome {}

    /** A worker lacks an entry of a rollup of two tables. */
    record RollupEntryMissing() implements QueryOutcome {}

    /** The same plan must not run again. */
    record Failed(NyalaException error) implements QueryOutcome {}

    /** Classifies a worker's report. */
    static QueryOutcome ofFailure(Failure failure) {
        if (failure.hasRowLimitIndex()) {
            return new RowLimitExceeded(failure.getRowLimitIndex());
        }
        return failure.getIsMissingEntry() ? new RollupEntryMissing() : ofError(Failures.createException(failure));
    }

    static QueryOutcome ofError(NyalaException error) {
        return switch (error) {
            case MemoryContentionException contention -> new MemoryRefused(contention);
            case CorruptBlobException _ -> new MetadataCorrupt(error);
            default -> new Failed(error);
        };
    }
}
