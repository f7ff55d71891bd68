package io.nyala.runtime.attempt;

import io.nyala.runtime.history.AttemptProfile;
import io.nyala.runtime.history.ProfileCollector;
import io.nyala.runtime.spool.ResultSpool;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a successful attempt. The caller closes it after reading the rows.
 *
 * @param writeId the open write that holds the files of a TableWrite, which the caller commits or aborts; otherwise 0
 * @param lateReports null unless profile lacks statistics that may still arrive
 */
public record QueryResult(
        ResultSpool rows,
        long writeId,
        AttemptProfile profile,
        @Nullable ProfileCollector lateReports) implements AutoCloseable {
    @Override
    public void close() {
        rows.close();
    }
}
