package io.nyala.storage.importing;

import io.nyala.metadata.Change;
import java.util.List;

/** @param records what later runs of IMPORT NEW FILES have to leave out, and the record of a MOVE */
public record ImportResult(Change.AddFiles addition, List<Change.RecordImport> records) {}
