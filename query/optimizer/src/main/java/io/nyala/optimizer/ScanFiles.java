package io.nyala.optimizer;

import io.nyala.metadata.file.ScanFile;
import io.nyala.metadata.relation.TableMetadata;
import java.util.List;

/**
 * The files that one TableScan must read, of which there is at least one. The scan's filter omits the conditions on
 * the partition key that every one of these files satisfies.
 *
 * @param canRevealHiddenRows whether, below a security barrier, the reader's conditions or join keys may have selected files
 */
public record ScanFiles(TableMetadata table, List<ScanFile> files, boolean canRevealHiddenRows) {
    public ScanFiles(TableMetadata table, List<ScanFile> files) {
        this(table, files, false);
    }
}
