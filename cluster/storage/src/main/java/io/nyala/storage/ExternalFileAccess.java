package io.nyala.storage;

import io.nyala.metadata.file.DataFile;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.read.ReadAccount;
import java.util.concurrent.CompletableFuture;

/** Opens the files of external tables. Thread-safe. */
public interface ExternalFileAccess {
    /** Blocks, and so do the reads of the result. */
    OpenFile openBlocking(DataFile file);

    /** As FileReadAccess.openNonblocking. */
    CompletableFuture<OpenFile> openNonblocking(DataFile file, ReadAccount account);
}
