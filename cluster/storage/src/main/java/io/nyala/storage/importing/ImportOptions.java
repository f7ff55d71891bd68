package io.nyala.storage.importing;

import io.nyala.metadata.file.ImportedFiles;
import org.jspecify.annotations.Nullable;

/**
 * What IMPORT FILES reads.
 *
 * @param path relative to each worker's import directory
 * @param isMove whether the import removes the source files, so that no replica needs to be a copy
 * @param skippedFiles for IMPORT NEW FILES the files to leave out, and otherwise null
 * @param skipsStoppedWorkers whether a dead worker causes a warning instead of an error
 * @param skipsHiddenFiles as in SourceTree.listFiles
 * @param isRecordOnly whether the files are recorded as imported without adding their rows
 * @param keepsHardLinks whether a MOVE links a source that has other hard links, through which nobody may then write
 * @param areAllFilesCurrent whether the user states that no file of a table format without a visible log is obsolete
 * @param returnsStagedSources whether the user states that no other cluster will commit an unfinished MOVE from path
 */
public record ImportOptions(
        String path,
        boolean isMove,
        ColumnCoverage coverage,
        @Nullable ImportedFiles skippedFiles,
        boolean skipsStoppedWorkers,
        boolean skipsHiddenFiles,
        boolean isRecordOnly,
        boolean keepsHardLinks,
        boolean areAllFilesCurrent,
        boolean returnsStagedSources) {}
