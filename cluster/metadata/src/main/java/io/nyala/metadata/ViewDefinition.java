package io.nyala.metadata;

import java.util.List;

/**
 * @param sqlText the query, which is analyzed again under searchPath at each use
 * @param dependencies the tables and views that sqlText names
 */
public record ViewDefinition(
        String sqlText, List<Column> columns, List<String> searchPath, List<Dependency> dependencies) {
    /** While the view exists, the relation and these columns cannot be renamed or retyped, and dropping them needs CASCADE. */
    public record Dependency(int relationId, List<Integer> columnIds) {}
}
