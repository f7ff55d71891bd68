package io.nyala.optimizer.partition;

import io.nyala.metadata.bounds.ColumnBounds;
import io.nyala.optimizer.scan.FileSelection;
import io.nyala.plan.routing.KeyRange;
import io.nyala.vector.ValueBounds;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The range of one column in each file of a scan. A file without bounds may hold any value. */
public final class ScanRanges {
    /** @param index the index in getFiles */
    public record FileRange(int index, KeyRange range, long rowCount) {}

    private final List<FileRange> files = new ArrayList<>();
    private final Map<Long, KeyRange> rangesByFileId = new Long2ObjectOpenHashMap<>();
    private final List<FileRange> filesByMinimum;
    private final List<FileRange> filesByMaximum;
    private final long[] sortedMinimums;
    private final long[] sortedMaximums;
    private long rowCount;
    private long maxFileRowCount;
    private int nullableFileCount;

    /** The boxed values of the column at columnIndex must be of class Long. */
    ScanRanges(PrunedScan scan, ScanBounds scanBounds, int columnIndex) {
        for (FileSelection selection : scan.getSelections()) {
            ColumnBounds column = scanBounds.readBounds(selection.manifest(), columnIndex);
            for (int index = 0; index < selection.fileCount(); index++) {
                int fileIndex = selection.getFileIndex(index);
                addFile(
                        selection.manifest().getFileId(fileIndex),
                        selection.manifest().getLiveRowCount(fileIndex),
                        column.getFileBounds(fileIndex));
            }
        }
        filesByMinimum = new ArrayList<>(files);
        filesByMinimum.sort(Comparator.comparingLong(file -> file.range.minimum()));
        filesByMaximum = new ArrayList<>(filesByMinimum);
        filesByMaximum.sort(Comparator.comparingLong(file -> file.range.maximum()));
        sortedMinimums = new long[files.size()];
        sortedMaximums = new long[files.size()];
        for (int index = 0; index < files.size(); index++) {
            sortedMinimums[index] = filesByMinimum.get(index).range.minimum();
            sortedMaximums[index] = filesByMaximum.get(index).range.maximum();
        }
    }

    /** Returns the files that may hold a value other than NULL. */
    public List<FileRange> getFiles() {
        return files;
    }

    public Map<Long, KeyRange> getRangesByFileId() {
        return rangesByFileId;
    }

    /** Returns the row count of getFiles. */
    public long getRowCount() {
        return rowCount;
    }

    /** Returns the fraction of the rows of getFiles that file holds. */
    public double getRowFraction(FileRange file) {
        return (double) file.rowCount / (double) Math.max(1, rowCount);
    }

    public double getMaxRowFraction() {
        return (double) maxFileRowCount / (double) Math.max(1, rowCount);
    }

    /** Whether no value other than NULL can occur in two files. */
    public boolean isDisjoint() {
        for (int index = 1; index < files.size(); index++) {
            if (filesByMinimum.get(index).range.minimum()
                    <= filesByMinimum.get(index - 1).range.maximum()) {
                return false;
            }
        }
        return true;
    }

    /** Returns the number of files that may hold NULL. */
    public int getNullableFileCount() {
        return nullableFileCount;
    }

    /** Returns the number of files whose range intersects range. */
    public int countOverlaps(KeyRange range) {
        return countStartedFiles(range.maximum()) - countEndedFiles(range.minimum());
    }

    /**
     * Returns a function that adds up the weights of the files whose range intersects its argument.
     *
     * @param weights by FileRange.index
     */
    public ToDoubleFunction<KeyRange> indexWeights(double[] weights) {
        double[] startedSums = accumulateWeights(filesByMinimum, weights);
        double[] endedSums = accumulateWeights(filesByMaximum, weights);
        return range -> startedSums[countStartedFiles(range.maximum())] - endedSums[countEndedFiles(range.minimum())];
    }

    /** Returns null if bounds allow only NULL. */
    public static @Nullable KeyRange findRange(ValueBounds bounds) {
        if (!bounds.mayHaveValue()) {
            return null;
        }
        return bounds.minimum() instanceof Long minimum && bounds.maximum() instanceof Long maximum
                ? new KeyRange(minimum, maximum)
                : KeyRange.ALL;
    }

    private void addFile(long fileId, long fileRowCount, ValueBounds bounds) {
        nullableFileCount += bounds.mayHaveNull() ? 1 : 0;
        KeyRange range = findRange(bounds);
        if (range != null) {
            files.add(new FileRange(files.size(), range, fileRowCount));
            rangesByFileId.put(fileId, range);
            rowCount += fileRowCount;
            maxFileRowCount = Math.max(maxFileRowCount, fileRowCount);
        }
    }

    private int countStartedFiles(long key) {
        return key == Long.MAX_VALUE ? files.size() : countLesserKeys(sortedMinimums, key + 1);
    }

    private int countEndedFiles(long key) {
        return countLesserKeys(sortedMaximums, key);
    }

    private static int countLesserKeys(long[] sortedKeys, long key) {
        int low = 0;
        int high = sortedKeys.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sortedKeys[middle] < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static double[] accumulateWeights(List<FileRange> orderedFiles, double[] weights) {
        double[] sums = new double[orderedFiles.size() + 1];
        for (int index = 0; index < orderedFiles.size(); index++) {
            sums[index + 1] = sums[index] + weights[orderedFiles.get(index).index];
        }
        return sums;
    }
}
