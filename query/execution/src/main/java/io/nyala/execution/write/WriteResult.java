package io.nyala.execution.write;

import io.nyala.metadata.NewFile;
import io.nyala.metadata.WriteStatistics;
import io.nyala.vector.Batch;
import java.util.List;

/** The durable, uncommitted files of a write. */
@SuppressWarnings("DoNotCallSuggester")
public record WriteResult(List<NewFile> files, WriteStatistics statistics) {
    /** Merges the output rows of a TableWrite node from all workers. */
    public static WriteResult decodeBatches(Iterable<Batch> batches) {
        throw new UnsupportedOperationException();
    }

    public long getRowCount() {
        return files.stream().mapToLong(NewFile::rowCount).sum();
    }
}
