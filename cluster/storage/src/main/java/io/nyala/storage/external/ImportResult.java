package io.nyala.storage.external;

import io.nyala.metadata.Change;
import org.jspecify.annotations.Nullable;

/** @param sources what later runs of IMPORT NEW FILES have to leave out; null if nothing */
public record ImportResult(Change.AddFiles addition, Change.@Nullable RecordImport sources) {}
