package io.nyala.optimizer;

import java.util.List;

/**
 * A small query that the coordinator may run before a statement, on the same snapshot. Its rows give a condition that all
 * useful rows of some large scans satisfy. That runtime filter crosses fragments, and also selects files and workers.
 */
public interface KeyQuery {
    PlannedQuery getQuery();

    /** Names the restricted columns, for EXPLAIN. */
    String describeTargets();

    /**
     * Returns statement with the condition in the filters of those scans, and without the files that it excludes. The
     * fragments and their operators stay the same.
     *
     * @param rows the result of getQuery
     */
    PlannedQuery restrictScans(PlannedQuery statement, List<List<Object>> rows);
}
