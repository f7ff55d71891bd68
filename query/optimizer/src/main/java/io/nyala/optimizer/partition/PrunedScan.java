package io.nyala.optimizer.partition;

import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.Expression;
import io.nyala.metadata.file.ScanFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.scan.FileCursor;
import io.nyala.optimizer.scan.FileSelection;
import io.nyala.optimizer.scan.ScanSet;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode.TableScan;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The files of a table that can hold rows of a scan. The totals are exact, and count live rows. */
public final class PrunedScan {
    private final TableMetadata table;
    private final List<Expression> keyConjuncts;
    private final List<FileSelection> selections;
    private final Set<Expression> satisfiedConjuncts;
    private final PrunedScan partitions;
    private final ScanSet files;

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
        files = ScanSet.ofSelections(selections);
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

    public ScanSet getFiles() {
        return files;
    }

    public long getRowCount() {
        return files.getLiveRowCount();
    }

    public long getSizeBytes() {
        return files.getSizeBytes();
    }

    public int getFileCount() {
        return files.getFileCount();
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
        for (FileCursor file = files.openCursor(); file.advance(); ) {
            endRowIndex += file.getLiveRowCount();
            if (endRowIndex > rowIndex) {
                return file.getFile();
            }
        }
        throw new IndexOutOfBoundsException(rowIndex);
    }
}
