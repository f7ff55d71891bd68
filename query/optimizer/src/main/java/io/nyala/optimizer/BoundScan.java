package io.nyala.optimizer;

import io.nyala.function.expression.Expression;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FilePart;
import io.nyala.metadata.file.ScanFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.scan.FileCursor;
import io.nyala.optimizer.scan.ScanSet;
import io.nyala.optimizer.tree.DeferredConditions;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that one TableScan must read, of which there is at least one. The scan's filter omits the conditions on
 * the partition key that every one of these files satisfies.
 *
 * @param narrowing null unless DeferredConditions or join keys have selected the files
 * @param partRowCount the most rows of a file that one worker must scan, or WHOLE_FILES
 * @param areIndexesEnabled false if a security barrier has kept the planner from using the indexes of table
 */
public record BoundScan(
        TableMetadata table,
        ScanSet files,
        @Nullable Narrowing narrowing,
        long partRowCount,
        boolean areIndexesEnabled) {
    public static final long WHOLE_FILES = Long.MAX_VALUE;

    /** A file's entry in a schedule, in a start message, and among the splits of the worker that scans it. */
    private static final long BYTES_PER_FILE = 320;

    /** The variable fields are in a start message's builder, in its bytes, in a frame, and in a worker's splits. */
    private static final long VARIABLE_COPY_COUNT = 4;

    /**
     * Below a security barrier the selected files can reveal hidden rows, so the outcome of a statement may depend only on this.
     *
     * @param plannedScan the scan with its whole filter, in which DeferredConditions are still wrapped
     * @param keyConditions the results of those key queries that have no DeferredConditions themselves
     */
    public record Narrowing(TableScan plannedScan, List<Expression> keyConditions) {
        public boolean hasDeferredConditions() {
            return DeferredConditions.unwrapScan(plannedScan) != plannedScan;
        }
    }

    public BoundScan(TableMetadata table, List<? extends ScanFile> files) {
        this(table, ScanSet.ofFiles(files), null, WHOLE_FILES, true);
    }

    /** Reserves the memory that the dispatch of files will take. It may wait for it. */
    public static void reserveMemory(PlanningContext context, ScanSet files) {
        context.evaluationContext()
                .monitor()
                .reservePlanBytes(
                        BYTES_PER_FILE * files.getFileCount() + VARIABLE_COPY_COUNT * files.countVariableBytes());
    }

    public BoundScan withWholeFiles() {
        return new BoundScan(table, files, narrowing, WHOLE_FILES, areIndexesEnabled);
    }

    /** Returns files, with FileParts in place of each replicated file of more than partRowCount rows. */
    public ScanSet divideFiles() {
        if (partRowCount == WHOLE_FILES) {
            return files;
        }
        ScanSet.Builder parts = new ScanSet.Builder();
        for (FileCursor file = files.openCursor(); file.advance(); ) {
            long rowCount = file.getPhysicalRowCount();
            if (rowCount > partRowCount && !file.isExternal() && file.getFile() instanceof DataFile data) {
                for (long firstRow = 0; firstRow < rowCount; firstRow += partRowCount) {
                    parts.addFile(new FilePart(data, firstRow, Math.min(rowCount, firstRow + partRowCount)));
                }
            } else {
                parts.addFile(file);
            }
        }
        return parts.build();
    }

    /** Returns the columns of scan, and those that it omits only because of the files that DeferredConditions have selected. */
    public List<ScanColumn> getPlannedColumns(TableScan scan) {
        return narrowing != null && narrowing.hasDeferredConditions()
                ? narrowing.plannedScan.columns()
                : scan.columns();
    }

    /** @param plannedScan is ignored if the files have been narrowed before */
    public BoundScan narrowFiles(ScanSet remainingFiles, TableScan plannedScan, List<Expression> keyConditions) {
        return new BoundScan(
                table,
                remainingFiles,
                narrowing == null
                        ? new Narrowing(plannedScan, keyConditions)
                        : new Narrowing(
                                narrowing.plannedScan,
                                Stream.concat(narrowing.keyConditions.stream(), keyConditions.stream())
                                        .toList()),
                keyConditions.isEmpty() ? partRowCount : WHOLE_FILES,
                areIndexesEnabled);
    }
}
