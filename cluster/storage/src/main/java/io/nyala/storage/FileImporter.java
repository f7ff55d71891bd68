package io.nyala.storage;

import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.importing.ImportOptions;
import io.nyala.storage.importing.ImportResult;
import io.nyala.storage.importing.PartitionPath.ValueParser;
import io.nyala.storage.importing.TreeDescription;
import java.util.concurrent.CompletableFuture;

/** Imports the Parquet trees of the workers. Thread-safe. Methods that return a future do not block. */
public interface FileImporter {
    /**
     * Links or copies a Parquet tree of each worker's import directory into the store, and adds missing
     * replicas. The caller commits the result together with writeId, or aborts writeId. Cancelling the future stops
     * the import.
     *
     * @param parser parses the values of column=value directories
     */
    CompletableFuture<ImportResult> importFiles(
            TableMetadata table, ImportOptions options, long writeId, ValueParser parser);

    /** Reads the footers of the tree that importFiles would import. */
    CompletableFuture<TreeDescription> describeTree(ImportOptions options);
}
