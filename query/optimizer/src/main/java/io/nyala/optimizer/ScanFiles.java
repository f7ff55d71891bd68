package io.nyala.optimizer;

import io.nyala.function.expression.Expression;
import io.nyala.metadata.file.ScanFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.plan.PlanNode.TableScan;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that one TableScan must read, of which there is at least one. The scan's filter omits the conditions on
 * the partition key that every one of these files satisfies.
 *
 * @param narrowing null unless DeferredConditions or join keys have selected the files
 */
public record ScanFiles(
        TableMetadata table, List<ScanFile> files, @Nullable Narrowing narrowing) {
    /**
     * Below a security barrier the selected files can reveal hidden rows, so the outcome of a statement may depend only on this.
     *
     * @param plannedScan the scan with its whole filter, in which DeferredConditions are still wrapped
     * @param keyConditions the results of those key queries that have no DeferredConditions themselves
     */
    public record Narrowing(TableScan plannedScan, List<Expression> keyConditions) {}

    public ScanFiles(TableMetadata table, List<ScanFile> files) {
        this(table, files, null);
    }

    /** @param plannedScan is ignored if the files have been narrowed before */
    public ScanFiles narrowFiles(List<ScanFile> remainingFiles, TableScan plannedScan, List<Expression> keyConditions) {
        return new ScanFiles(
                table,
                remainingFiles,
                narrowing == null
                        ? new Narrowing(plannedScan, keyConditions)
                        : new Narrowing(
                                narrowing.plannedScan,
                                Stream.concat(narrowing.keyConditions.stream(), keyConditions.stream())
                                        .toList()));
    }
}
