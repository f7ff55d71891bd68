package io.nyala.storage.maintenance;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.CopyMode;
import io.nyala.storage.transfer.ReplicaCopier;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An import of FeatureLevel.INITIAL may have linked every replica of a file to its source, which the user can overwrite.
 * One running member of the replica set replaces its link with a copy.
 */
record LinkedReplicaCopier(ClusterServices services, ReplicaDirectory directory, ReplicaCopier copier) {
    private static final Logger LOG = LoggerFactory.getLogger(LinkedReplicaCopier.class);
    private static final int BATCH_FILE_COUNT = 16;

    void copyLinkedReplicas() {
        MetadataSnapshot snapshot = services.awaitCurrentSnapshot();
        IntSet setIds = FileLists.findSetIds(snapshot, services.getLocalName());
        for (Manifest manifest : FileLists.listManifests(snapshot)) {
            List<DataFile> files = FileLists.findFiles(manifest, setIds, snapshot::isInitialLevelFile).stream()
                    .filter(file -> isAssignedLocally(snapshot, file) && isHardLinked(file))
                    .toList();
            FileLists.groupBySetId(files)
                    .forEach((setId, setFiles) -> setFiles.stream()
                            .gather(Gatherers.windowFixed(BATCH_FILE_COUNT))
                            .forEach(batch -> copyFiles(batch, snapshot.getReplicaSet(setId))));
        }
    }

    /** The order of the members depends on the file id, which spreads the copies over their disks. */
    private boolean isAssignedLocally(MetadataSnapshot snapshot, DataFile file) {
        List<String> names =
                new ArrayList<>(snapshot.getReplicaSet(file.replicaSetId()).workerNames());
        Collections.rotate(names, Math.floorMod(file.fileId(), names.size()));
        return names.stream()
                .takeWhile(name -> !name.equals(services.getLocalName()))
                .map(services.membership().getView()::findWorker)
                .allMatch(worker -> worker != null && worker.state() == WorkerState.DEAD);
    }

    private boolean isHardLinked(DataFile file) {
        try {
            return directory.isHardLinked(file.fileId());
        } catch (IOException _) {
            // The inventory restores a missing replica as a copy.
            return false;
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
