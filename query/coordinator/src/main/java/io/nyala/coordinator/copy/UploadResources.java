package io.nyala.coordinator.copy;

import io.nyala.execution.memory.MemoryQuota;
import io.nyala.runtime.spool.SpoolDirectory;
import io.nyala.storage.FileWriteAccess;

/**
 * What the reader of a Parquet upload needs from its worker.
 *
 * @param decoderBytes the memory for the pages and dictionaries of the columns that are read together
 */
public record UploadResources(
        FileWriteAccess store, SpoolDirectory spools, MemoryQuota decoderQuota, long decoderBytes) {}
