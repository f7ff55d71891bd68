package io.nyala.analyzer.context;

import io.nyala.plan.VirtualTable;
import org.jspecify.annotations.Nullable;

/** Finds the relations of pg_catalog, information_schema and system. Every user may read them. */
@FunctionalInterface
public interface VirtualTableLookup {
    @Nullable
    VirtualTable findTable(String schemaName, String tableName);
}
