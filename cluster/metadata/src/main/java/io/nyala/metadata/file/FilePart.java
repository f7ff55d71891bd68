package io.nyala.metadata.file;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row groups of file that start at a stored row from firstRow to endRow - 1. A very large row group counts as several.
 * Different replicas may scan the parts of one file.
 */
public record FilePart(DataFile file, long firstRow, long endRow) implements ScanFile {
    @Override
    public long fileId() {
        return file.fileId();
    }

    @Override
    public long getContentId() {
        return file.getContentId();
    }

    @Override
    public @Nullable DeletionVector deletionVector() {
        return file.deletionVector();
    }

    @Override
    public long sizeBytes() {
        return file.sizeBytes();
    }

    @Override
    public boolean isExternal() {
        return file.isExternal();
    }

    @Override
    public int columnMappingId() {
        return file.columnMappingId();
    }

    @Override
    public List<Object> partitionValues() {
        return file.partitionValues();
    }

    @Override
    public long getPhysicalRowCount() {
        return endRow - firstRow;
    }

    /** An estimate, since the deletion vector has not been read. Plans list only whole files. */
    @Override
    public long getLiveRowCount() {
        return Math.round((double) file.getLiveRowCount() * getPhysicalRowCount() / file.getPhysicalRowCount());
    }
}
