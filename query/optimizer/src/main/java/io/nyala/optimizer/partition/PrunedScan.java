package io.nyala.optimizer.partition;

import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.Expression;
import io.nyala.metadata.DataFile;
import io.nyala.metadata.Manifest;
import io.nyala.metadata.TableMetadata;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode.TableScan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The files of a table that can hold rows of a scan. The totals are exact. */
public final class PrunedScan {
    private final TableMetadata table;
    private final List<Expression> keyConjuncts;
    private final List<Selection> selections = new ArrayList<>();
    private long rowCount;
    private long sizeBytes;
    private int fileCount;

    /** @param fileIndexes null selects every file */
    private record Selection(Manifest manifest, int @Nullable [] fileIndexes, int fileCount) {}

    PrunedScan(TableMetadata table, List<Expression> keyConjuncts) {
        this.table = table;
        this.keyConjuncts = keyConjuncts;
    }

    void addManifest(Manifest manifest) {
        selections.add(new Selection(manifest, null, manifest.getFileCount()));
        rowCount += manifest.getTotalRowCount();
        sizeBytes += manifest.getTotalSizeBytes();
        fileCount += manifest.getFileCount();
    }

    void addFiles(Manifest manifest, int[] fileIndexes, int selectedCount) {
        selections.add(new Selection(manifest, fileIndexes, selectedCount));
        for (int index = 0; index < selectedCount; index++) {
            rowCount += manifest.getRowCount(fileIndexes[index]);
            sizeBytes += manifest.getSizeBytes(fileIndexes[index]);
        }
        fileCount += selectedCount;
    }

    public TableMetadata getTable() {
        return table;
    }

    /** Returns the conjuncts of the scan's filter that every row of these files satisfies. */
    public List<Expression> getKeyConjuncts() {
        return keyConjuncts;
    }

    /** Returns the conjuncts of scan's filter that must still be evaluated on rows. */
    public List<Expression> getRowConjuncts(TableScan scan) {
        return Plans.filterList(splitConjuncts(scan.filter()), conjunct -> !keyConjuncts.contains(conjunct));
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

    /** Returns the first files that together hold at least minRowCount rows, or else all. */
    public List<DataFile> listFiles(long minRowCount) {
        List<DataFile> files = new ArrayList<>();
        long listedRowCount = 0;
        for (Selection selection : selections) {
            int[] fileIndexes = selection.fileIndexes;
            for (int index = 0; index < selection.fileCount && listedRowCount < minRowCount; index++) {
                files.add(selection.manifest.getFile(fileIndexes == null ? index : fileIndexes[index]));
                listedRowCount += files.getLast().rowCount();
            }
        }
        return files;
    }
}
