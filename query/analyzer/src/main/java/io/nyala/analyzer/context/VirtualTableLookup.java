package io.nyala.analyzer.context;

import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.VirtualTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the relations of pg_catalog, information_schema and system. Every user may read them. */
@FunctionalInterface
public interface VirtualTableLookup {
    @Nullable
    VirtualTable findTable(String schemaName, String tableName);

    /** Returns a lookup whose tables show only what the owners of the enclosing views may see too. */
    default VirtualTableLookup withViewOwners(List<Integer> ownerIds) {
        return this;
    }

    /** Returns a plan with the outputs of scan. That of a table with stored rows reads those. */
    default PlanNode planScan(PlanNode.VirtualScan scan, ColumnAllocator allocator) {
        return scan;
    }
}
