package io.nyala.storage;

import io.nyala.storage.external.ColumnCoverage;

/**
 * What IMPORT FILES reads.
 *
 * @param path relative to each worker's import directory
 * @param isMove whether the import takes the sources away, so that no replica needs to be a copy
 */
public record ImportOptions(String path, boolean isMove, ColumnCoverage coverage) {}
