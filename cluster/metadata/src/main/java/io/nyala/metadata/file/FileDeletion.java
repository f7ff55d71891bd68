package io.nyala.metadata.file;

import java.util.List;
import java.util.function.LongPredicate;

/** A log record that tells workers to delete local files. It may be delivered again after a restart. */
public sealed interface FileDeletion {
    /** Files that left their table more than the grace period ago. Only getFileId and getReplicaSetId are needed. */
    record RemovedFiles(List<Manifest> manifests) implements FileDeletion {}

    /** A write was committed or aborted: its files for which isCommitted is false will never be part of a table. */
    record ClosedWrite(long writeId, LongPredicate isCommitted) implements FileDeletion {}

    /** workerName left the replica set more than the grace period ago and has not rejoined: it deletes the set's files. */
    record ReleasedReplicas(int replicaSetId, String workerName) implements FileDeletion {}
}
