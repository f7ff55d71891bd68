package io.nyala.optimizer.scan;

import io.nyala.metadata.file.JoinedFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ScanFile;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the files of a ScanSet in place. It starts before the first one. The getters are as in ScanFile. Confined to one thread. */
public final class FileCursor {
    private final ScanSet files;
    private int nextSelectionIndex;
    private int nextSourceIndex;
    private @Nullable FileSelection selection;
    private int indexInSelection;

    /** Null if the current file has an object of its own. */
    private @Nullable Manifest manifest;

    private int fileIndex;
    private @Nullable ScanFile file;

    FileCursor(ScanSet files) {
        this.files = files;
    }

    /** Returns a cursor whose current file is file. */
    public static FileCursor ofFile(ScanFile file) {
        FileCursor cursor = ScanSet.ofFiles(List.of(file)).openCursor();
        cursor.advance();
        return cursor;
    }

    /** Moves to the next file, or returns false if there is none. */
    public boolean advance() {
        while (selection == null || indexInSelection == selection.fileCount()) {
            if (nextSelectionIndex == files.selections.size()) {
                return advanceInSources();
            }
            selection = files.selections.get(nextSelectionIndex++);
            manifest = selection.manifest();
            indexInSelection = 0;
        }
        fileIndex = selection.getFileIndex(indexInSelection++);
        return true;
    }

    public long getFileId() {
        return manifest == null ? getFile().fileId() : manifest.getFileId(fileIndex);
    }

    public long getContentId() {
        return manifest == null ? getFile().getContentId() : manifest.getContentId(fileIndex);
    }

    public long getSizeBytes() {
        return manifest == null ? getFile().sizeBytes() : manifest.getSizeBytes(fileIndex);
    }

    public long getFirstRow() {
        return manifest == null ? getFile().firstRow() : 0;
    }

    public long getPhysicalRowCount() {
        return manifest == null ? getFile().getPhysicalRowCount() : manifest.getRowCount(fileIndex);
    }

    public long getLiveRowCount() {
        return manifest == null ? getFile().getLiveRowCount() : manifest.getLiveRowCount(fileIndex);
    }

    /** As DataFile.replicaSetId. */
    public int getReplicaSetId() {
        return manifest == null ? getFile().getDataFile().replicaSetId() : manifest.getReplicaSetId(fileIndex);
    }

    public boolean isExternal() {
        return manifest == null ? getFile().isExternal() : manifest.isExternal();
    }

    public boolean isJoinedFile() {
        return manifest == null && file instanceof JoinedFile;
    }

    /** Decodes the whole entry, unless the file has an object of its own. */
    public ScanFile getFile() {
        return manifest == null ? Objects.requireNonNull(file) : manifest.getFile(fileIndex);
    }

    /** Whether the file is known to have no deleted rows. */
    boolean hasAllRows() {
        return manifest != null && !manifest.hasDeletionVectors();
    }

    /** Returns the entry for ScanSet.sources. */
    Object getSource() {
        return manifest == null ? getFile() : manifest;
    }

    int getFileIndex() {
        return fileIndex;
    }

    private boolean advanceInSources() {
        if (nextSourceIndex == files.sourceCount) {
            return false;
        }
        fileIndex = files.fileIndexes[nextSourceIndex];
        Object source = files.sources[nextSourceIndex++];
        file = source instanceof ScanFile ownObject ? ownObject : null;
        manifest = file == null ? (Manifest) source : null;
        return true;
    }
}
