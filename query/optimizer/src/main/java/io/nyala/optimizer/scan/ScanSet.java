package io.nyala.optimizer.scan;

import io.nyala.metadata.file.FilePart;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ScanFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The ordered files of a scan, or one worker's share of them. It refers to the entries of manifests, and has an object only for a
 * file that no manifest describes, such as a FilePart. A whole manifest costs one reference. Reading the files may throw
 * CorruptBlobException. Immutable. See journal/scan-sets.md.
 */
public final class ScanSet {
    public static final ScanSet EMPTY = ofSelections(List.of());

    private record Totals(long physicalRowCount, long liveRowCount, long sizeBytes) {}

    /** Collects single files in any order. Confined to one thread. */
    public static final class Builder {
        private final ObjectArrayList<Object> sources = new ObjectArrayList<>();
        private final IntArrayList fileIndexes = new IntArrayList();

        public void addFile(Manifest manifest, int fileIndex) {
            sources.add(manifest);
            fileIndexes.add(fileIndex);
        }

        public void addFile(ScanFile file) {
            sources.add(file);
            fileIndexes.add(0);
        }

        /** Adds the current file of cursor. */
        public void addFile(FileCursor cursor) {
            sources.add(cursor.getSource());
            fileIndexes.add(cursor.getFileIndex());
        }

        /** No file may be added afterwards. */
        public ScanSet build() {
            return new ScanSet(List.of(), sources.elements(), fileIndexes.elements(), sources.size());
        }
    }

    /** The files of the set, unless a Builder has created it. */
    final List<FileSelection> selections;

    /** For each file from a Builder, its Manifest or the ScanFile itself. */
    final Object[] sources;

    /** For each Manifest in sources, the index of the file in it. */
    final int[] fileIndexes;

    final int sourceCount;
    private final int fileCount;

    /** Computed at first use. Its final fields publish it safely. */
    private @Nullable Totals totals;

    private ScanSet(List<FileSelection> selections, Object[] sources, int[] fileIndexes, int sourceCount) {
        this.selections = selections;
        this.sources = sources;
        this.fileIndexes = fileIndexes;
        this.sourceCount = sourceCount;
        int count = sourceCount;
        for (FileSelection selection : selections) {
            count += selection.fileCount();
        }
        fileCount = count;
    }

    /** @param selections each has at least one file */
    public static ScanSet ofSelections(List<FileSelection> selections) {
        return new ScanSet(selections, ObjectArrays.EMPTY_ARRAY, IntArrays.EMPTY_ARRAY, 0);
    }

    public static ScanSet ofFiles(List<? extends ScanFile> files) {
        Builder builder = new Builder();
        files.forEach(builder::addFile);
        return builder.build();
    }

    public int getFileCount() {
        return fileCount;
    }

    public boolean isEmpty() {
        return fileCount == 0;
    }

    /** Returns the sum of ScanFile.getPhysicalRowCount. */
    public long getPhysicalRowCount() {
        return getTotals().physicalRowCount;
    }

    /** Returns the sum of ScanFile.getLiveRowCount. */
    public long getLiveRowCount() {
        return getTotals().liveRowCount;
    }

    public long getSizeBytes() {
        return getTotals().sizeBytes;
    }

    /** Returns the sum of ScanFile.countVariableBytes. */
    public long countVariableBytes() {
        long byteCount = 0;
        for (FileSelection selection : selections) {
            int variableFileCount = selection.manifest().hasVariableFields() ? selection.fileCount() : 0;
            for (int index = 0; index < variableFileCount; index++) {
                byteCount += selection.manifest().countVariableBytes(selection.getFileIndex(index));
            }
        }
        for (int index = 0; index < sourceCount; index++) {
            byteCount += sources[index] instanceof ScanFile file
                    ? file.countVariableBytes()
                    : ((Manifest) sources[index]).countVariableBytes(fileIndexes[index]);
        }
        return byteCount;
    }

    public boolean hasFileParts() {
        for (int index = 0; index < sourceCount; index++) {
            if (sources[index] instanceof FilePart) {
                return true;
            }
        }
        return false;
    }

    public FileCursor openCursor() {
        return new FileCursor(this);
    }

    /** Decodes every file. A loop that needs only their numbers uses openCursor. */
    public List<ScanFile> listFiles() {
        List<ScanFile> files = new ArrayList<>(fileCount);
        for (FileCursor file = openCursor(); file.advance(); ) {
            files.add(file.getFile());
        }
        return files;
    }

    public ScanSet filterFiles(Predicate<FileCursor> isKept) {
        Builder builder = new Builder();
        for (FileCursor file = openCursor(); file.advance(); ) {
            if (isKept.test(file)) {
                builder.addFile(file);
            }
        }
        return builder.build();
    }

    /** Returns the first files that together hold at least minRowCount live rows, or else all. */
    public ScanSet limitRows(long minRowCount) {
        if (minRowCount == Long.MAX_VALUE) {
            return this;
        }
        Builder builder = new Builder();
        long rowCount = 0;
        for (FileCursor file = openCursor(); rowCount < minRowCount && file.advance(); ) {
            builder.addFile(file);
            rowCount += file.getLiveRowCount();
        }
        return builder.build();
    }

    /** Returns a set of only the first file, if there is one. */
    public ScanSet keepFirstFile() {
        Builder builder = new Builder();
        FileCursor file = openCursor();
        if (file.advance()) {
            builder.addFile(file);
        }
        return builder.build();
    }

    private Totals getTotals() {
        Totals known = totals;
        if (known == null) {
            known = computeTotals();
            totals = known;
        }
        return known;
    }

    private Totals computeTotals() {
        long physicalRowCount = 0;
        long liveRowCount = 0;
        long sizeBytes = 0;
        List<FileSelection> partialSelections = new ArrayList<>();
        for (FileSelection selection : selections) {
            if (selection.isWholeManifest()) {
                physicalRowCount += selection.manifest().getTotalRowCount();
                liveRowCount += selection.manifest().getTotalLiveRowCount();
                sizeBytes += selection.manifest().getTotalSizeBytes();
            } else {
                partialSelections.add(selection);
            }
        }
        for (FileCursor file = new ScanSet(partialSelections, sources, fileIndexes, sourceCount).openCursor();
                file.advance(); ) {
            long rowCount = file.getPhysicalRowCount();
            physicalRowCount += rowCount;
            liveRowCount += file.hasAllRows() ? rowCount : file.getLiveRowCount();
            sizeBytes += file.getSizeBytes();
        }
        return new Totals(physicalRowCount, liveRowCount, sizeBytes);
    }
}
