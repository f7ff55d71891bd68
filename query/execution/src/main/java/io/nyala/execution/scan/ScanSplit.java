package io.nyala.execution.scan;

import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import java.util.List;

/**
 * One whole file of a scan. The scan divides a large file among its instances.
 *
 * @param mapping splits with equal mappings should share one instance
 * @param remoteWorkerNames the workers to fetch the file from, or empty if this worker holds a replica
 */
public record ScanSplit(DataFile file, ColumnMapping mapping, List<String> remoteWorkerNames) {}
