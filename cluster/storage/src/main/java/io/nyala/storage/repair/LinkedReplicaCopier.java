package io.nyala.storage.repair;

import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.format.Feature;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.CopyMode;
import io.nyala.storage.transfer.ReplicaCopier;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An import by an earlier release may have linked a replica to a source that the user can overwrite. This replaces such
 * links with copies, until it finds none.
 */
public final class LinkedReplicaCopier {
    private static final Logger LOG = LoggerFactory.getLogger(LinkedReplicaCopier.class);
    private static final int BATCH_FILE_COUNT = 16;

    private final ClusterServices services;
    private final LocalReplicas replicas;
    private final ReplicaCopier copier;

    /** An empty file that exists once the work is done. */
    private final Path marker;

    /** Whether no link is left, and the marker has yet to be written. */
    private volatile boolean isMarkerPending;

    public LinkedReplicaCopier(ClusterServices services, LocalReplicas replicas, ReplicaCopier copier, Path marker) {
        this.marker = marker;
        this.services = services;
        this.replicas = replicas;
        this.copier = copier;
    }

    public void copyLinkedReplicas() {
        try {
            if (!isMarkerPending && !FileLookups.exists(marker)) {
                copyCommittedFiles();
                isMarkerPending = !replicas.getDisks().hasOfflineDisk()
                        && replicas.copyFileIds().longStream().noneMatch(this::mayBeHardLinked);
            }
        } catch (IOException e) {
            throw StorageErrors.createWriteError(e);
        }
    }

    /** Writes the marker once the feature level rules out a rollback, after which the earlier release could make new links. */
    public void recordCompletion() {
        if (isMarkerPending && services.metadata().getSnapshot().hasFeature(Feature.COPIED_IMPORTS)) {
            // After an error, the next call of copyLinkedReplicas starts over.
            isMarkerPending = false;
            try {
                DurableFiles.replaceFile(marker, new byte[0]);
            } catch (IOException e) {
                throw StorageErrors.createWriteError(e);
            }
        }
    }

    private void copyCommittedFiles() {
        MetadataSnapshot snapshot = services.awaitCurrentSnapshot();
        StoredFile.groupBySetId(services.fileIndex().getFiles(snapshot).findLocalFiles(this::mayBeHardLinked))
                .forEach((setId, files) -> files.stream()
                        .map(StoredFile::identity)
                        .gather(Gatherers.windowFixed(BATCH_FILE_COUNT))
                        .forEach(batch -> copyFiles(batch, snapshot.getReplicaSet(setId))));
    }

    private boolean mayBeHardLinked(long fileId) {
        try {
            return replicas.isHardLinked(fileId);
        } catch (NoSuchFileException _) {
            // The inventory restores a missing replica as a copy.
            return false;
        } catch (IOException _) {
            return true;
        }
    }

    /** A repair replaces an intact link with a copy, and fetches a changed one from another member. */
    private void copyFiles(List<FileIdentity> files, ReplicaSet set) {
        try {
            Futures.awaitResult(copier.requestSetCopies(services.getLocalName(), files, set, CopyMode.REPAIR));
        } catch (NyalaException e) {
            LOG.warn("Could not copy replicas that are hard links to the sources of an import: {}", e.getMessage());
        }
    }
}
