package io.nyala.optimizer.partition;

import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.Expression;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ScanFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode.TableScan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The files of a table that can hold rows of a scan. The totals are exact, and count live rows. */
public final class PrunedScan {
    private final TableMetadata table;
    private final List<Expression> keyConjuncts;
    private final List<FileSelection> selections;
    private final Set<Expression> satisfiedConjuncts;
    private final PrunedScan partitions;
    private long rowCount;
    private long sizeBytes;
    private int fileCount;

    /** @param selections all files that satisfy keyConjuncts */
    PrunedScan(TableMetadata table, List<Expression> keyConjuncts, List<FileSelection> selections) {
        this(table, keyConjuncts, selections, new HashSet<>(keyConjuncts), null);
    }

    private PrunedScan(
            TableMetadata table,
            List<Expression> keyConjuncts,
            List<FileSelection> selections,
            Set<Expression> satisfiedConjuncts,
            @Nullable PrunedScan partitions) {
        this.table = table;
        this.keyConjuncts = keyConjuncts;
        this.selections = selections;
        this.satisfiedConjuncts = satisfiedConjuncts;
        this.partitions = partitions == null ? this : partitions;
        selections.forEach(this::addTotals);
    }

    /** @param conjuncts further conditions that every row of remainingSelections satisfies */
    PrunedScan narrowFiles(List<FileSelection> remainingSelections, List<Expression> conjuncts) {
        return new PrunedScan(
                table,
                keyConjuncts,
                remainingSelections,
                new HashSet<>(Plans.concatenate(keyConjuncts, conjuncts)),
                this);
    }

    public TableMetadata getTable() {
        return table;
    }

    /** Returns the files that the partition key alone selects. */
    public PrunedScan getPartitions() {
        return partitions;
    }

    /** Returns the conditions that selected the partitions, and that all their rows therefore satisfy. */
    public List<Expression> getKeyConjuncts() {
        return keyConjuncts;
    }

    /** Returns the conjuncts of scan's filter that must still be evaluated on the rows of these files. */
    public List<Expression> getRowConjuncts(TableScan scan) {
        return Plans.filterList(splitConjuncts(scan.filter()), conjunct -> !satisfiedConjuncts.contains(conjunct));
    }

    public long getRowCount() {
        return rowCount;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public int getFileCount() {
        return fileCount;
    }

    /** Returns the sum of ScanFile.countVariableBytes over the first maxFileCount files, without listing them. */
    public long countVariableBytes(long maxFileCount) {
        long byteCount = 0;
        long remainingCount = maxFileCount;
        for (FileSelection selection : selections) {
            for (int index = 0; index < selection.fileCount() && remainingCount > 0; index++, remainingCount--) {
                byteCount += selection.manifest().countVariableBytes(selection.getFileIndex(index));
            }
        }
        return byteCount;
    }

    public boolean isExternal() {
        return !selections.isEmpty() && selections.getFirst().manifest().isExternal();
    }

    List<FileSelection> getSelections() {
        return selections;
    }

    /** Returns the file that holds the live row with rowIndex, which must be less than the row count. */
    public ScanFile findFileOfRow(long rowIndex) {
        long endRowIndex = 0;
        for (FileSelection selection : selections) {
            for (int index = 0; index < selection.fileCount(); index++) {
                endRowIndex += selection.manifest().getLiveRowCount(selection.getFileIndex(index));
                if (endRowIndex > rowIndex) {
                    return selection.manifest().getFile(selection.getFileIndex(index));
                }
            }
        }
        throw new IndexOutOfBoundsException(rowIndex);
    }

    /** Returns the first files that together hold at least minRowCount rows, or else all. */
    List<ScanFile> listFiles(long minRowCount) {
        List<ScanFile> files = new ArrayList<>();
        long listedRowCount = 0;
        for (FileSelection selection : selections) {
            for (int index = 0; index < selection.fileCount() && listedRowCount < minRowCount; index++) {
                files.add(selection.manifest().getFile(selection.getFileIndex(index)));
                listedRowCount += files.getLast().getLiveRowCount();
            }
        }
        return files;
    }

    public List<ScanFile> listFilesInSets(IntPredicate isSelectedSetId) {
        List<ScanFile> files = new ArrayList<>();
        for (FileSelection selection : selections) {
            Manifest manifest = selection.manifest();
            for (int index = 0; index < selection.fileCount() && !manifest.isExternal(); index++) {
                if (isSelectedSetId.test(manifest.getReplicaSetId(selection.getFileIndex(index)))) {
                    files.add(manifest.getFile(selection.getFileIndex(index)));
                }
            }
        }
        return files;
    }

    private void addTotals(FileSelection selection) {
        Manifest manifest = selection.manifest();
        fileCount += selection.fileCount();
        if (selection.isWholeManifest()) {
            rowCount += manifest.getTotalLiveRowCount();
            sizeBytes += manifest.getTotalSizeBytes();
            return;
        }
        for (int index = 0; index < selection.fileCount(); index++) {
            rowCount += manifest.getLiveRowCount(selection.getFileIndex(index));
            sizeBytes += manifest.getSizeBytes(selection.getFileIndex(index));
        }
    }
}
