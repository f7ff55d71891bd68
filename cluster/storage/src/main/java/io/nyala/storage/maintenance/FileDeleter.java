package io.nyala.storage.maintenance;

import io.nyala.metadata.DataFile;
import io.nyala.metadata.FileDeletion;
import io.nyala.metadata.Manifest;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.transfer.Peers;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the deletion records of the metadata log. Nothing else deletes a committed replica. */
final class FileDeleter {
    private static final Logger LOG = LoggerFactory.getLogger(FileDeleter.class);

    final LongAdder deletedCount = new LongAdder();

    private final Peers peers;
    private final ReplicaDirectory directory;
    private final Executor executor;

    FileDeleter(Peers peers, ReplicaDirectory directory, Executor executor) {
        this.peers = peers;
        this.directory = directory;
        this.executor = executor;
    }

    /** Does not block. Every worker receives every record, and most do not concern it. */
    void submitDeletion(FileDeletion deletion) {
        switch (deletion) {
            case FileDeletion.ClosedWrite write -> {
                if (directory.containsWrite(write.writeId())) {
                    executor.execute(() -> deleteUncommittedFiles(write));
                }
            }
            case FileDeletion.RemovedFiles removed -> executor.execute(() -> deleteListedFiles(removed.manifests()));
            case FileDeletion.ReleasedReplicas released -> {
                if (released.workerName().equals(peers.getLocalName())) {
                    executor.execute(() -> deleteReleasedFiles(released.replicaSetId()));
                }
            }
        }
    }

    private void deleteUncommittedFiles(FileDeletion.ClosedWrite write) {
        for (long fileId : directory.listFileIds(write.writeId())) {
            if (!write.isCommitted().test(fileId)) {
                deleteFile(fileId);
            }
        }
    }

    /** Ignores the replica sets, so that copies from an unfinished repair go too. */
    private void deleteListedFiles(List<Manifest> manifests) {
        for (Manifest manifest : manifests) {
            for (int index = 0; index < manifest.getFileCount(); index++) {
                deleteFile(manifest.getFileId(index));
            }
        }
    }

    private void deleteReleasedFiles(int setId) {
        // The record may be a replay from before a restart, since when this worker may have rejoined the set.
        MetadataSnapshot snapshot = peers.awaitCurrentSnapshot();
        for (DataFile file : FileLists.findFiles(snapshot, IntSet.of(setId), directory::containsFile)) {
            if (peers.metadata()
                    .getSnapshot()
                    .getReplicaSet(setId)
                    .workerNames()
                    .contains(peers.getLocalName())) {
                return;
            }
            deleteFile(file.fileId());
        }
    }

    private void deleteFile(long fileId) {
        try {
            if (directory.containsFile(fileId)) {
                directory.deleteFile(fileId);
                deletedCount.increment();
                FileLists.yieldCarrier();
            }
        } catch (IOException e) {
            LOG.warn("Could not delete {}: {}", directory.getPath(fileId), e.toString());
        }
    }
}
