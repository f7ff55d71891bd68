package io.nyala.storage.write;

import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.vector.Batch;
import java.util.List;

/** Writes rows in the order of their table's SORT BY. The query engine implements it, since a sort may have to spill. */
@FunctionalInterface
public interface SortingWriter {
    /**
     * Blocks until the files are durable.
     *
     * @param batches with all columns of table in order; the iterator may block
     */
    List<NewFile> writeRows(TableMetadata table, Iterable<Batch> batches, long writeId);
}
