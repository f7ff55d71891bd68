package io.nyala.metadata.relation;

import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extensions;
import java.util.List;

/**
 * @param sqlText the query, which is analyzed at each use, under searchPath and the bindings in extensions
 * @param dependencies the tables and views that sqlText names
 */
public record ViewDefinition(
        String sqlText,
        List<Column> columns,
        List<String> searchPath,
        List<Dependency> dependencies,
        Extensions extensions) {
    /** Creates a definition without extensions. */
    public ViewDefinition(
            String sqlText, List<Column> columns, List<String> searchPath, List<Dependency> dependencies) {
        this(sqlText, columns, searchPath, dependencies, Extensions.EMPTY);
    }

    public ViewDefinition withExtensions(Extensions newExtensions) {
        return new ViewDefinition(sqlText, columns, searchPath, dependencies, newExtensions);
    }

    /** While the view exists, the relation and these columns cannot be retyped, and dropping them needs CASCADE. */
    public record Dependency(int relationId, List<Integer> columnIds) {}
}
