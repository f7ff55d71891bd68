package io.nyala.storage.maintenance;

import io.nyala.metadata.DataFile;
import io.nyala.metadata.Manifest;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.transfer.Peers;
import io.nyala.storage.transfer.Throttle;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** Finds the replicas that this worker should hold and does not, including those that no query reads. */
final class ReplicaAuditor {
    final LongAdder scrubbedCount = new LongAdder();

    private final Peers peers;
    private final ReplicaDirectory directory;
    private final ReplicaRestorer restorer;
    private final Throttle scrubThrottle;

    ReplicaAuditor(Peers peers, ReplicaDirectory directory, ReplicaRestorer restorer, Throttle scrubThrottle) {
        this.peers = peers;
        this.directory = directory;
        this.restorer = restorer;
        this.scrubThrottle = scrubThrottle;
    }

    /** Compares the names and sizes on disk with the current metadata. */
    void takeInventory() {
        checkReplicas(file -> directory.getPath(file.fileId()).toFile().length() == file.sizeBytes());
    }

    /** Verifies the checksum of every replica, slowly. */
    void scrubReplicas() {
        checkReplicas(file -> {
            scrubbedCount.increment();
            return directory.hasIntactCopy(FileIdentity.of(file), scrubThrottle::acquireBytes);
        });
    }

    private void checkReplicas(Predicate<DataFile> isIntact) {
        MetadataSnapshot snapshot = peers.awaitCurrentSnapshot();
        IntSet setIds = FileLists.findSetIds(snapshot, peers.getLocalName());
        List<Manifest> manifests = new ArrayList<>(FileLists.listManifests(snapshot));
        // A worker that restarts before each pass ends must still reach every file.
        Collections.shuffle(manifests);
        for (Manifest manifest : manifests) {
            for (DataFile file : FileLists.findFiles(manifest, setIds, _ -> true)) {
                if (!isIntact.test(file)) {
                    restorer.reportReplica(file.fileId());
                }
            }
        }
    }
}
