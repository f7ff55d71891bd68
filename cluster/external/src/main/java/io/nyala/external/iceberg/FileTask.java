package io.nyala.external.iceberg;

import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;

/** A data file of the current snapshot, with the delete files that may apply to it. */
record FileTask(DataFile file, PartitionSpec spec, List<DeleteFile> deletes) {}
