package io.nyala.plan;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a TableScan emit one row per group of a rollup and file, in place of the rows of that group. A group may be divided
 * among several rows, or merged with groups that have the same emitted keys.
 *
 * @param definition an encoded RollupDefinition
 * @param tableColumnIds the columns that definition reads
 * @param reductionLog2 the binary logarithm of the estimated number of table rows per group
 * @param isBuiltOnDemand whether the scan aggregates the files that have not been read before
 * @param joined the query's scan of the second table, which selects the partners of each JoinedFile. It is not encoded
 */
public record RollupReference(
        String name,
        ByteString definition,
        List<Integer> tableColumnIds,
        int reductionLog2,
        boolean isBuiltOnDemand,
        @Nullable JoinedScan joined) {}
