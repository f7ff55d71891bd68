package io.nyala.metadata.statistics;

import java.util.Map;

/**
 * The three totals are exact. Column statistics are estimates that lag behind writes, so they must never prune.
 *
 * @param columnsById has no entry for a column without statistics
 */
public record TableStatistics(
        long rowCount, long sizeBytes, long fileCount, Map<Integer, ColumnStatistics> columnsById) {}
