package io.nyala.optimizer.adaptive;

import io.nyala.optimizer.PlannedQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the small queries that planning needs, on the statement's snapshot. */
@FunctionalInterface
public interface SampleRunner {
    /** Returns the rows of query, or null if it exceeded a row limit, or an expression failed on a row that the statement may never reach. */
    @Nullable
    List<List<Object>> fetchRows(PlannedQuery query);
}
