package io.nyala.metadata.file;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file in the scan of a rollup of two tables. The scan reads one stored entry for each partner, and never opens the file. */
public record JoinedFile(DataFile file, List<Partner> partners) implements ScanFile {
    /**
     * A file of the second table that may have a join key of the first.
     *
     * @param fingerprint covers all that determines its rows, since a recovered catalog may issue fileId again
     */
    public record Partner(long fileId, long fingerprint) {}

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
        return file.getPhysicalRowCount();
    }

    @Override
    public long getLiveRowCount() {
        return file.getLiveRowCount();
    }
}
